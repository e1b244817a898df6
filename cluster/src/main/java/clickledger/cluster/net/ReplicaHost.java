package clickledger.cluster.net;

import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The replicas that run on this node, as the rest of the node sees them. Safe for any thread; nothing blocks. */
public interface ReplicaHost {
    /** Hands a request to the shard's replica on its loop. Fails with {@code UNAVAILABLE} if none serves here. */
    CompletableFuture<?> handle(ShardId shard, Request<?> request);

    List<ReplicaReport> reports();

    /** Where the shard's replica on this node keeps a file, for readers that need a path. */
    Path file(ShardId shard, String name);

    /** Has a file checked, and repaired if need be, that a reader outside the replica found damaged. */
    void reportDamage(ShardId shard, String name);

    /** Passes on the leadership of every shard that this node leads, before a planned stop. */
    CompletableFuture<?> handOverLeadership();

    /** Completes once nothing touches the disks any more. It saves nothing that a crash would not. */
    CompletableFuture<?> stop();
}
