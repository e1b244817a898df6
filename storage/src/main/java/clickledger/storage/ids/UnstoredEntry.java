package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The ids of a log entry that is in flight, for the lookups of the entries that follow it. */
final class UnstoredEntry implements IdIndex.Unstored {
    private static final int EARLIER = -1;

    private final IdHash hash;
    private final AttemptRows attempts;
    private final int rows;
    private final long stampMs;
    private final int[] offsets;

    /** By place, each id's latest valid attempt. */
    private final RowTable latest;

    /** For each valid attempt, the place of its click, or {@link #EARLIER}. */
    private final int[] clicks;

    private final BlockIndex blocks = new BlockIndex();

    UnstoredEntry(IdHash hash, AttemptRows attempts, int verdicts, long stampMs, Repeats repeats) {
        this.hash = hash;
        this.attempts = attempts;
        this.stampMs = stampMs;
        IdProbe probe = IdProbe.of(attempts.again(), hash);
        int count = probe.ids.count();
        rows = count + verdicts;
        offsets = probe.ids.offsets();
        latest = new RowTable(2 * count);
        clicks = new int[count];
        blocks.add(attempts, 0, 0);

        BitSet duplicates = new BitSet(count);
        for (int place : repeats.duplicates()) {
            if (place >= 0 && place < count) {
                duplicates.set(place);
            }
        }
        for (int place = 0; place < count; place++) {
            long idHash = probe.ids.hashes()[place];
            if (RowMarks.isValidAttempt(RowMarks.ofAttempt(idHash, probe.eventTimesMs[place], false, stampMs))) {
                int previous = latest.put(idHash, place, attempts.array(), offsets);
                int repeated = previous == RowTable.NO_ROW ? EARLIER : clicks[previous];
                clicks[place] = duplicates.get(place) ? repeated : place;
            }
        }
    }

    @Override
    public boolean has(String clickId) {
        byte[] id = ClickIds.pack(clickId);
        return placeOf(hash.of(id, 0), id, 0) != RowTable.NO_ROW;
    }

    /** With its verdicts. */
    int rows() {
        return rows;
    }

    long stampMs() {
        return stampMs;
    }

    /** Of the id's latest valid attempt, or {@link RowTable#NO_ROW}. */
    int placeOf(long idHash, byte[] id, int idOffset) {
        return latest.get(idHash, id, idOffset, attempts.array(), offsets);
    }

    /** The click of the valid attempt at that place, or null if it came before this entry. */
    @Nullable
    KnownClick clickAt(int place) {
        return clicks[place] == EARLIER
                ? null
                : KnownClick.of(blocks.view().moveTo(clicks[place], attempts.again()), stampMs);
    }
}
