package clickledger.storage.ids;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ItemStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks up the attempts of one log entry after another, among themselves and in what is stored. On the loop only. */
final class EntryLookup implements IdIndex.Lookup {
    private static final Logger LOG = LoggerFactory.getLogger(EntryLookup.class);

    /** In place of the click of an id that had it before the entry. */
    private static final int STORED = -1;

    private final IdHash hash;
    private final Segments segments;
    private final IdFinder finder;

    /** Each id's latest valid attempt in the entry, by its place there. */
    private final RowTable latest = new RowTable(0);

    // For each place: where the attempt starts, and for a valid one the place of its click.
    private int[] offsets = {};
    private int[] clicks = {};

    /** For each of one probe's ids, its latest valid attempt in the open segment. */
    private int[] openRows = {};

    private final IntArrayList duplicates = new IntArrayList();
    private final IntArrayList previous = new IntArrayList();
    private final IntArrayList outlived = new IntArrayList();
    private byte[] bytes = {};
    private long stampMs;

    EntryLookup(IdHash hash, Segments segments, IdFinder finder) {
        this.hash = hash;
        this.segments = segments;
        this.finder = finder;
    }

    EntryLookup of(AttemptRows attempts, List<IdIndex.Probe> probes, long entryStampMs) {
        bytes = attempts.array();
        stampMs = entryStampMs;
        int count = 0;
        int packedBytes = 0;
        for (IdIndex.Probe probe : probes) {
            count += ((IdProbe) probe).ids.count();
            packedBytes += ((IdProbe) probe).packedBytes;
        }
        if (packedBytes != attempts.remainingBytes()) {
            throw new IllegalArgumentException("the probes are of other attempts");
        }
        // A sparse table's probes can be predicted.
        latest.clear(2 * count);
        offsets = IntArrays.grow(offsets, count, 0);
        clicks = IntArrays.grow(clicks, count, 0);
        duplicates.clear();
        previous.clear();
        outlived.clear();
        int firstPlace = 0;
        int start = attempts.end();
        for (IdIndex.Probe each : probes) {
            IdProbe probe = (IdProbe) each;
            lookUp(probe, firstPlace, start);
            firstPlace += probe.ids.count();
            start += probe.packedBytes;
        }
        return this;
    }

    @Override
    public Repeats repeats() {
        return new Repeats(duplicates.toIntArray(), previous.toIntArray(), outlived.toIntArray());
    }

    @Override
    public @Nullable KnownClick clickOf(String clickId, @Nullable FiledClick filed) {
        byte[] id = ClickIds.pack(clickId);
        long idHash = hash.of(id, 0);
        int place = latest.get(idHash, id, 0, bytes, offsets);
        if (place != RowTable.NO_ROW && clicks[place] != STORED) {
            AttemptRows click = new AttemptRows(bytes, offsets[clicks[place]], bytes.length);
            click.next();
            return KnownClick.of(click, stampMs);
        }
        return finder.clickOf(idHash, id, stampMs, filed);
    }

    /** For a probe whose attempts come at that place and offset of the entry. */
    private void lookUp(IdProbe probe, int firstPlace, int start) {
        IdBatch ids = probe.ids;
        finder.finish(probe);
        openRows = IntArrays.grow(openRows, ids.count(), 0);
        Arrays.fill(openRows, 0, ids.count(), RowTable.NO_ROW);
        segments.open().findLatest(ids, (index, row) -> openRows[index] = row);
        for (int index = 0; index < ids.count(); index++) {
            int place = firstPlace + index;
            offsets[place] = start + ids.offsets()[index] - ids.offsets()[0];
            if (ClickRules.validity(probe.eventTimesMs[index], stampMs) != ItemStatus.ACCEPTED) {
                continue;
            }
            clicks[place] = place;
            int earlier = latest.put(ids.hashes()[index], place, bytes, offsets);
            IdProbe.Found rolled = probe.latest(index);
            if (earlier != RowTable.NO_ROW) {
                addDuplicate(place, segments.open().rows() + earlier, clicks[earlier]);
            } else if (openRows[index] != RowTable.NO_ROW) {
                repeatsOpen(place, openRows[index]);
            } else if (rolled != null) {
                repeatsRolled(place, rolled);
            }
        }
    }

    private void repeatsOpen(int place, int row) {
        if (finder.isOpenRowWithinHorizon(row, stampMs)) {
            addDuplicate(place, row, STORED);
        } else {
            outlived.add(row);
        }
    }

    /** Followers can't check such a claim without reading files, so it is checked here against the bytes that are logged. */
    private void repeatsRolled(int place, IdProbe.Found rolled) {
        if (hash.of(bytes, offsets[place]) != rolled.hash()) {
            LOG.error("A lookup took a new id for one of a rolled segment, and is ignored");
        } else if (finder.isWithinHorizon(rolled, stampMs)) {
            addDuplicate(place, (int) (rolled.segment() - segments.open().number()), STORED);
        }
    }

    private void addDuplicate(int place, int previousAttempt, int click) {
        duplicates.add(place);
        previous.add(previousAttempt);
        clicks[place] = click;
    }
}
