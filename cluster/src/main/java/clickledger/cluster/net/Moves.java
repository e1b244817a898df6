package clickledger.cluster.net;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.growth.WritePart;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.concurrent.CompletableFuture;

/** What a node does when a click shard answers {@code MOVED}: it learns of the new shard, and sends a write's items to their owners. */
record Moves(Shards shards, Directory directory, NodeLoop loop, long deadlineMs) {
    private static final long PAUSE_MS = 50;

    /** Any other request fails as it was refused, and its sender then finds the newer map. */
    @SuppressWarnings("unchecked") // Only a write has parts.
    <R> CompletableFuture<R> follow(ShardId shard, Request<R> request, Refusal moved) {
        return shards.callLeader(shard, new HandOver.ReadBirths(), leftMs())
                .handle((told, failure) -> {
                    if (failure != null) {
                        throw moved;
                    }
                    directory.hearOf(told.births());
                    return WritePart.cut(request, directory.shardMap().orElseThrow(() -> moved));
                })
                .thenCompose(parts -> {
                    if (parts.isEmpty() || leftMs() <= PAUSE_MS) {
                        throw moved;
                    }
                    // If nothing has moved as far as this node knows, it may have missed an earlier birth.
                    CompletableFuture<Done> ready =
                            parts.stream().allMatch(part -> part.shard().equals(shard))
                                    ? loop.after(PAUSE_MS)
                                    : Steps.done();
                    return (CompletableFuture<R>) ready.thenCompose(_ -> WritePart.sendAll(parts, shards, leftMs()));
                });
    }

    private long leftMs() {
        return deadlineMs - loop.elapsedMs();
    }
}
