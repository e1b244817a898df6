package clickledger.cluster.identity;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A restored cluster's logs begin behind its first checkpoints. Founded without those, a shard could never serve. */
final class RestoredShards {
    private static final long TIMEOUT_MS = 1000;

    @Format(value = "disks.read-restored", since = 4)
    record Read() implements Request<Restored> {}

    /** The shards of which a founder had a checkpoint when it started. */
    @Format(value = "disks.restored", since = 4)
    record Restored(List<ShardId> shards) {}

    private final ClusterDefinition definition;
    private final Transport transport;
    private final Restored own;

    /** It waits for the disk. */
    RestoredShards(ClusterDefinition definition, Disk data, Transport transport) {
        this.definition = definition;
        this.transport = transport;
        own = new Restored(definition.spec().initialMap().allShards().stream()
                .filter(shard -> definition.origin() != null && data.exists(shard + "/checkpoint"))
                .toList());
    }

    void serve() {
        transport.serve(Read.class, (_, _) -> CompletableFuture.completedFuture(own));
    }

    /** Refuses unless most replicas of each shard were restored, or the cluster needs no restore. */
    CompletableFuture<Done> requireMost() {
        if (definition.origin() == null) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        List<Integer> founders = definition.founders().stream().map(Member::id).toList();
        return Futures.each(founders, node -> transport.call(node, new Read(), TIMEOUT_MS))
                .thenApply(answers -> requireMost(founders, answers));
    }

    private Done requireMost(List<Integer> founders, List<Restored> answers) {
        for (ShardId shard : definition.spec().initialMap().allShards()) {
            List<Integer> replicas = definition.placement().nodes(shard);
            List<String> without = replicas.stream()
                    .filter(node ->
                            !answers.get(founders.indexOf(node)).shards().contains(shard))
                    .sorted()
                    .map(node -> "node " + node)
                    .toList();
            if (2 * without.size() >= replicas.size()) {
                throw new Refusal(
                        Refusal.Code.CONFLICT,
                        shard + " is not restored on " + String.join(", ", without)
                                + "; stop each, run restore for it until that ends well, and start it again");
            }
        }
        return Done.DONE;
    }
}
