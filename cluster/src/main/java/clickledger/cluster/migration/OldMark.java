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
    static long ballotOf(Write.Ballot ballot) {
        return 2 * ballot.term() + (ballot.vote() == null ? 0 : 1);
    }

    OldMark raisedTo(OldMark other) {
        return new OldMark(incarnation, Math.max(ballot, other.ballot), Math.max(index, other.index));
    }

    /** A log that had reached a mark covers its translation. */
    Mark translated() {
        return Mark.translated(ballot, index);
    }
}
