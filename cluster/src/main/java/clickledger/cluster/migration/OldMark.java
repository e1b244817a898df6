package clickledger.cluster.migration;

import clickledger.cluster.log.Mark;
import clickledger.raft.Write;

/**
 * How far 0.2.0 knew an incarnation to have come.
 *
 * @param ballot twice the term, plus one if it had voted in that term
 * @param index an entry that it had on disk, or -1
 */
record OldMark(long incarnation, long ballot, long index) {
    /** All that 0.2.0 wrote counts as this one run. */
    private static final long RUN = -1;

    private static final int INDEX_BITS = 40;
    private static final long MAX_BALLOT = 1L << 22;

    static long ballotOf(Write.Ballot ballot) {
        return 2 * ballot.term() + (ballot.vote() == null ? 0 : 1);
    }

    /** A count that orders by ballot and then by index. So a log that had reached a mark covers its translation. */
    Mark translated() {
        return new Mark(RUN, (Math.min(ballot, MAX_BALLOT) << INDEX_BITS) + index + 1);
    }
}
