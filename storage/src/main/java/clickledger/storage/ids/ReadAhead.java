package clickledger.storage.ids;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.Decision;
import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads of ids' clicks in segments' files: gathered on the loop, and made on another thread. A segment's rows are read in rising order, so
 * each page is read and decoded once, in whatever order the ids came.
 */
final class ReadAhead implements IdIndex.ClickReads {
    private record Asked(Segment segment, int[] places) {}

    private record Lead(int place, Match match) {}

    private final List<Segment> kept;
    private final List<String> clickIds;
    private final long[] hashes;

    /** For each id, the first segment that may have it and whose files are not asked. */
    private final long[] endSegments;

    private final List<Asked> asked = new ArrayList<>();

    ReadAhead(List<Segment> kept, List<String> clickIds, long[] hashes, long endSegment) {
        this.kept = kept;
        this.clickIds = clickIds;
        this.hashes = hashes;
        endSegments = new long[hashes.length];
        Arrays.fill(endSegments, endSegment);
    }

    /** Takes each segment that may have the ids at these places, newest first. */
    void add(Segment segment, int[] places) {
        if (segment.buffer() == null) {
            asked.add(new Asked(segment, places));
            return;
        }
        for (int place : places) {
            endSegments[place] = segment.info().number();
        }
    }

    @Override
    public boolean needFiles() {
        return !asked.isEmpty();
    }

    @Override
    public Map<String, FiledClick> make() {
        Map<String, FiledClick> found = HashMap.newHashMap(hashes.length);
        try {
            asked.forEach(each -> read(each.segment(), leadsIn(each, found), found));
        } catch (DamagedFileException | Refusal _) {
            // The loop reads them itself. If the file is still needed it meets the damage, and has it repaired.
            return Map.of();
        }
        for (int place = 0; place < hashes.length; place++) {
            found.putIfAbsent(clickIds.get(place), new FiledClick(endSegments[place], 0, null));
        }
        return found;
    }

    private List<Lead> leadsIn(Asked some, Map<String, FiledClick> inNewer) {
        List<Lead> leads = new ArrayList<>(some.places().length);
        for (int place : some.places()) {
            if (!inNewer.containsKey(clickIds.get(place))) {
                some.segment().latest(hashes[place]).forEach(match -> leads.add(new Lead(place, match)));
            }
        }
        leads.sort(Comparator.comparingInt(lead -> lead.match().row()));
        return leads;
    }

    /** Of an id's two rows, the later wins. */
    private void read(Segment segment, List<Lead> leads, Map<String, FiledClick> found) {
        if (leads.isEmpty()) {
            return;
        }
        long number = segment.info().number();
        ArchivedRows.Reader reader = segment.archived();
        for (Lead lead : leads) {
            String clickId = clickIds.get(lead.place());
            long position = segment.info().firstPosition() + lead.match().row();
            if (reader.idAt(position).equals(clickId)) {
                KnownClick click = lead.match().decision() == Decision.CLICK
                        ? reader.clickAt(position)
                        : Segments.clickOf(kept, number, hashes[lead.place()], clickId);
                long endSegment = Math.max(number + 1, endSegments[lead.place()]);
                found.put(clickId, new FiledClick(endSegment, reader.stampAt(position), click));
            }
        }
    }
}
