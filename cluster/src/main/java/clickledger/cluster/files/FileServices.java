package clickledger.cluster.files;

import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FileRef;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the files of all a node's replicas share.
 *
 * @param copyPace holds repairs and copies of checkpoints to what is free, within {@code copy.rate}
 * @param lanes for those
 * @param onCopyFrom is told the source of each piece of those
 * @param scrubPace holds the scrubbers to {@code scrub.rate}
 * @param inheriting the files that new click shards are fetching, each with the folder that it goes to. Only for the node's loop
 */
public record FileServices(
        NodeLoop loop,
        Transport transport,
        Peers peers,
        DiskSpace space,
        @Nullable OffloadTier offload,
        Pacer copyPace,
        CopyLanes lanes,
        IntConsumer onCopyFrom,
        Pacer scrubPace,
        Map<FileRef, CompletableFuture<ShardFolder>> inheriting) {
    int self() {
        return transport.self();
    }
}
