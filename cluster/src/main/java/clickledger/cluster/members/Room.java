package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.cluster.files.DiskUse;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What the nodes have told of their disks. One that hasn't is taken to have room, as a new machine has. */
record Room(Map<Integer, DiskUse> byNode) {
    static final Room UNKNOWN = new Room(Map.of());

    private static final long TIMEOUT_MS = 1000;

    static CompletableFuture<Room> ask(Shards shards, Roster roster) {
        Map<Integer, DiskUse> told = new HashMap<>();
        List<Integer> asked =
                roster.members().stream().map(Member::id).filter(shards::isUp).toList();
        return Futures.each(
                        asked,
                        node -> shards.callNode(node, new DiskUse.Read(), TIMEOUT_MS)
                                .thenAccept(use -> told.put(node, use))
                                .handle((_, _) -> Done.DONE))
                .thenApply(_ -> new Room(told));
    }

    /** What the node could hold if it had no replica. */
    long capacityBytes(int node) {
        DiskUse use = byNode.get(node);
        return use == null
                ? Long.MAX_VALUE
                : use.spareBytes()
                        + use.replicas().stream()
                                .mapToLong(DiskUse.OfReplica::bytes)
                                .sum();
    }

    long bytesOf(ShardId shard) {
        return byNode.values().stream()
                .flatMap(use -> use.replicas().stream())
                .filter(replica -> replica.shard().equals(shard))
                .mapToLong(DiskUse.OfReplica::bytes)
                .max()
                .orElse(0);
    }
}
