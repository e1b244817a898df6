package clickledger.cluster.files;

import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FileRef;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What the files of all a node's replicas share.
 *
 * @param copyPace holds repairs and copies of checkpoints to {@code copy.rate}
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
        Pacer scrubPace,
        Map<FileRef, CompletableFuture<ShardFolder>> inheriting) {
    int self() {
        return transport.self();
    }
}
