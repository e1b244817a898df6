package clickledger.cluster.identity;

/**
 * How far one incarnation of a replica is known to have come. Its disk must hold at least this much.
 *
 * @param ballot twice the Raft term, plus one if it has voted in that term
 * @param index a log entry that it has on disk, or -1
 */
public record Mark(long incarnation, long ballot, long index) {
    public static long ballot(long term, boolean voted) {
        return 2 * term + (voted ? 1 : 0);
    }

    public boolean isAheadOf(Mark other) {
        return ballot > other.ballot || index > other.index;
    }

    Mark raisedTo(long newBallot, long newIndex) {
        return new Mark(incarnation, Math.max(ballot, newBallot), Math.max(index, newIndex));
    }
}
