package clickledger.cluster.host;

import clickledger.cluster.aside.Quarantine;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ShardId;
import java.util.Optional;
import java.util.function.Function;

/** This node's replicas, as its {@link Quarantine} sees them. */
record HostedReplicas(Function<ShardId, Replica.Factory> factories, MendHistory mends) implements Quarantine.Replicas {
    @Override
    public Optional<OrphanScanner> orphanScanner(ShardId shard) {
        return factories.apply(shard).orphanScanner();
    }

    @Override
    public void historyWasLost(ShardId shard, String detail) {
        mends.add(shard, MendHistory.FORKED_HISTORY, detail);
    }

    @Override
    public long historyLostAtMs() {
        return mends.historyLostAtMs();
    }
}
