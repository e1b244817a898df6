package clickledger.cluster.host;

import clickledger.core.replica.Derived;

/** Why one run of a replica ends, which decides how the next begins. */
sealed interface Ending {
    /** The node is stopping. */
    record Closed() implements Ending {}

    record Failed(Throwable cause) implements Ending {}

    /** Its state is wrong or can't be decoded, so it must not start from its own checkpoint again. */
    record Disowned(Derived kind, String reason) implements Ending {}

    /** It needs another replica's checkpoint. */
    record Behind() implements Ending {}

    /** The shard no longer wants a replica on this node. */
    record Removed() implements Ending {}
}
