package clickledger.cluster.host;

/** Why one run of a replica ends, which decides how the next begins. */
sealed interface Ending {
    /** The node is stopping. */
    record Closed() implements Ending {}

    record Failed(Throwable cause) implements Ending {}

    /** It needs another replica's checkpoint. */
    record Behind() implements Ending {}

    /** The shard no longer wants a replica on this node. */
    record Removed() implements Ending {}
}
