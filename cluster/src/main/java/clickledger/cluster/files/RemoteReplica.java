package clickledger.cluster.files;

import clickledger.core.io.FileRef;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.concurrent.CompletableFuture;

/** Reads one node's stored checkpoint and files of a shard, as a replica that catches up does. */
public record RemoteReplica(Shards shards, ShardId shard, int node) {
    /** Part of the HTTP API, where pieces are numbered. */
    public static final int PIECE_BYTES = 1 << 20;

    private static final long TIMEOUT_MS = 4000;

    /** Fails with {@code NOT_FOUND} if there is none yet. */
    public CompletableFuture<Checkpoint> checkpoint() {
        return shards.callNode(node, new FileSource.ReadCheckpoint(shard), TIMEOUT_MS)
                .thenApply(StoredCheckpoint::checkpoint);
    }

    /** The same, if there is none after that index. */
    public CompletableFuture<Checkpoint> checkpointAfter(long index) {
        return shards.callNode(node, new FileSource.ReadNewerCheckpoint(shard, index), TIMEOUT_MS)
                .thenApply(StoredCheckpoint::checkpoint);
    }

    /** Has it keep that checkpoint's files for so long from now. Fails with {@code CONFLICT} if it has stored a later one first. */
    public CompletableFuture<Done> lease(long index, long forMs) {
        return shards.callNode(node, new FileSource.Lease(shard, index, forMs), TIMEOUT_MS);
    }

    /** Unchecked. Fails with {@code NOT_FOUND} if the node has no file of that name and size. */
    public CompletableFuture<byte[]> piece(String name, long sizeBytes, long offset) {
        return shards.callNode(
                        node,
                        new FileSource.ReadChunk(shard, new FileRef(name, sizeBytes, 0), offset, PIECE_BYTES),
                        TIMEOUT_MS)
                .thenApply(FileSource.Chunk::bytes);
    }
}
