package clickledger.storage.ids;

import clickledger.blocks.ClickIds;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.OptionalInt;

/** The ids of a log entry that is in flight, for the lookups of the entries that follow it. */
final class UnstoredEntry implements IdIndex.Unstored {
    private final IdHash hash;
    private final AttemptRows attempts;
    private final int rows;
    private final long stampMs;
    private final int[] offsets;

    /** By place, each id's latest valid attempt. */
    private final RowTable latest;

    private final BitSet valid = new BitSet();

    /** For each valid attempt, the place of the first one here that it repeats, or else its own. */
    private final int[] firsts;

    /** By place, each duplicate's previous attempt, as in {@link Repeats#previous}. */
    private final Int2IntOpenHashMap claims = new Int2IntOpenHashMap();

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
        firsts = new int[count];
        blocks.add(attempts, 0, 0);

        for (int claim = 0; claim < Math.min(repeats.duplicates().length, repeats.previous().length); claim++) {
            claims.putIfAbsent(repeats.duplicates()[claim], repeats.previous()[claim]);
        }
        for (int place = 0; place < count; place++) {
            long idHash = probe.ids.hashes()[place];
            if (RowMarks.isValidAttempt(RowMarks.ofAttempt(idHash, probe.eventTimesMs[place], false, stampMs))) {
                int previous = latest.put(idHash, place, attempts.array(), offsets);
                firsts[place] = previous != RowTable.NO_ROW && claims.containsKey(place) ? firsts[previous] : place;
                valid.set(place);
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

    boolean isValidAttemptOf(int place, byte[] id) {
        return valid.get(place) && RowTable.isSameId(id, 0, attempts.array(), offsets[place]);
    }

    /** What the valid attempt at that place is said to repeat from before this entry, as in {@link Repeats#previous}. Nobody has checked it yet. */
    OptionalInt claimAt(int place) {
        return claims.containsKey(firsts[place]) ? OptionalInt.of(claims.get(firsts[place])) : OptionalInt.empty();
    }

    /** The click of the valid attempt at that place, if it repeats nothing from before this entry. */
    KnownClick clickAt(int place) {
        return KnownClick.of(blocks.view().moveTo(firsts[place], attempts.again()), stampMs);
    }
}
