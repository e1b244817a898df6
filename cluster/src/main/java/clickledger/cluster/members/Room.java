package clickledger.cluster.members;

import clickledger.cluster.files.DiskUse;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What the nodes have told of their disks. One that hasn't is taken to have room, as a new machine has. */
record Room(Map<Integer, DiskUse> byNode) {
    static final Room UNKNOWN = new Room(Map.of());

    static CompletableFuture<Room> ask(Shards shards, Roster roster) {
        return NodePoll.ofThoseUp(shards, roster, new DiskUse.Read()).thenApply(Room::new);
    }

    /** With a tenth of each disk kept free, or the clicks that follow a move would soon fill it. */
    Room withSlack() {
        Map<Integer, DiskUse> smaller = new HashMap<>();
        byNode.forEach((node, use) -> smaller.put(
                node, new DiskUse(use.spareBytes() - Math.max(0, capacityBytes(node)) / 10, use.replicas())));
        return new Room(smaller);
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
