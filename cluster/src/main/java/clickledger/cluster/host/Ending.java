package clickledger.cluster.host;

/** Why one run of a replica ends, which decides how the next begins. */
sealed interface Ending {
    /** The node is stopping. */
    record Closed() implements Ending {}

    record Failed(Throwable cause) implements Ending {}

    /** It needs another replica's checkpoint, at or past {@code index}. */
    record Behind(long index) implements Ending {}

    /** Its identity must never vote again. */
    record Retired(String why) implements Ending {}

    /** Ratis has closed it for being no voter. It starts again as a bystander, and asks the leader where it stands. */
    record Unseated() implements Ending {}

    /** The shard no longer wants a replica on this node. */
    record Removed() implements Ending {}
}
