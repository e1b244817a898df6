package clickledger.core.replica;

import clickledger.core.io.Format;

/**
 * Has a replica compute for the next ten seconds at least, so that it can lead, confirm results or break a tie. One that only
 * stores the log begins to warm.
 */
@Format(value = "replica.compute", since = 3)
public record Compute() implements Request<Done> {
    private static final long TIMEOUT_MS = 2000;

    /** It may be lost, so ask again for as long as the replica is needed. */
    public static void ask(Shards shards, ShardId shard, int node) {
        Futures.mayBeRefused(shards.callReplica(node, shard, new Compute(), TIMEOUT_MS));
    }

    /** For a result on which those that compute don't agree. */
    public static void askAllThatStore(Shards shards, ShardId shard) {
        shards.storingNodes(shard).forEach(node -> ask(shards, shard, node));
    }

    @Override
    public Lane lane() {
        return Lane.URGENT;
    }
}
