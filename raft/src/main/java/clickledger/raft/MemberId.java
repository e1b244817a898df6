package clickledger.raft;

/**
 * A node, and one unbroken life of a log on its disk. Raft is safe only if a member never forgets, so a replica that may
 * have forgotten a vote or an entry must take a new incarnation.
 */
public record MemberId(int node, long incarnation) {
    @Override
    public String toString() {
        return "n" + node + "-" + Long.toHexString(incarnation);
    }
}
