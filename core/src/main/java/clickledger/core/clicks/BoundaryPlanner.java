package clickledger.core.clicks;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.ReplicaContext;
import java.util.stream.IntStream;

/** The leader's choice of each entry's {@link Boundaries}. Only the choice is logged, so any release may tune it. */
final class BoundaryPlanner {
    private static final long MAX_SEGMENT_AGE_MS = 600_000;
    private static final long MAX_OPEN_VERDICT_BYTES = 32 << 20;

    /** Ten minutes of ticks, so that an idle shard's log is trimmed, and so is one whose manual clock stands still. */
    private static final int MAX_TICKS = 1200;

    /** The changes of this many rows fit on top of a batch that is not full. */
    private static final int MAX_ROWS_UNCHECKED = 16 * Boundaries.STEP;

    private final ClickMachine machine;
    private final IdIndex ids;
    private final VerdictStore verdicts;
    private final int maxTicks;
    private final int maxRows;
    private final double byteShare;

    BoundaryPlanner(ReplicaContext context, ClickMachine machine, IdIndex ids, VerdictStore verdicts) {
        this.machine = machine;
        this.ids = ids;
        this.verdicts = verdicts;
        int segmentRows = context.spec().segmentRows();
        maxTicks = Math.min(MAX_TICKS, segmentRows);
        double twentieths = twentiethsOff(context.shard().index());
        maxRows = segmentRows - (int) (Math.floorDiv(segmentRows, 20) * twentieths);
        byteShare = 1 - twentieths / 20;
    }

    /**
     * By how much a shard's segments stay below every bound. Shards fill at the same rate, so with segments of one size they
     * would all write their files in the same moment, and take every core and the disk from the clicks.
     */
    static double twentiethsOff(int shard) {
        return shard % 5 + Math.floorDiv(shard, 5) % 13 / 13.0;
    }

    /** Whether such an entry can be planned and looked up before those in flight are applied. They must not roll the segment. */
    boolean mayFollow(InFlight ahead, int rows, int bytes, long stampMs) {
        return ahead.comesNext()
                && !machine.rollIsInDoubt()
                && !machine.batchIsFull()
                && ahead.rows() + rows <= MAX_ROWS_UNCHECKED
                && ahead.bytes() + bytes <= ids.maxJoinedBytes()
                && stampMs - machine.stampMs() <= ClickRules.HORIZON_MS
                && !machine.isCutBy(stampMs);
    }

    /** For the entry that comes after those in flight, with so many attempts and verdicts, and bytes of them. */
    Boundaries plan(InFlight ahead, int rows, int bytes, long stampMs, boolean tick) {
        int[] batchEnds = IntStream.iterate(
                        machine.batchIsFull() ? 0 : MAX_ROWS_UNCHECKED,
                        row -> row < rows,
                        row -> row + MAX_ROWS_UNCHECKED)
                .toArray();
        int rowsAhead = ahead.rows();
        boolean rolls = ids.openRows() + rowsAhead + rows >= maxRows
                || ids.openIsFullWith(rowsAhead + rows, ahead.bytes() + bytes, byteShare)
                || (ids.openRows() + rowsAhead > 0 && stampMs - machine.rolledThroughMs() >= MAX_SEGMENT_AGE_MS)
                || verdicts.openBytes() >= MAX_OPEN_VERDICT_BYTES
                || machine.ticksSinceCheckpoint() + ahead.ticks() + (tick ? 1 : 0) >= maxTicks;
        return new Boundaries(batchEnds, rolls, false);
    }
}
