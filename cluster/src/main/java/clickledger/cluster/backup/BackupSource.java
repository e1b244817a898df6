package clickledger.cluster.backup;

import clickledger.cluster.files.RemoteReplica;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** All that a backup knows of the running cluster and of time, so that the seeded simulation runs the same code. Its calls block. */
public interface BackupSource {
    ClusterSpec spec();

    /** Nothing unless the period is sealed. */
    Optional<String> sealHash(int period);

    /** Those that serve the shard now. */
    List<Integer> nodes(ShardId shard);

    /** Those that must all lack a file for it to count as lost, be they up or not. With none, no file does. */
    List<Integer> witnesses(ShardId shard);

    /** Nothing if the node has none, or doesn't answer. */
    Optional<Checkpoint> checkpoint(ShardId shard, int node);

    /** Has the shard's replicas take a checkpoint, and returns the index that it will have at least. */
    long askForCheckpoint(ShardId shard);

    /**
     * Unchecked. The offset is a multiple of {@link RemoteReplica#PIECE_BYTES}.
     *
     * @throws java.io.FileNotFoundException if the node says that it has no such file
     */
    byte[] piece(ShardId shard, int node, FileRef file, long offset) throws IOException;

    /** All its pieces. */
    static void download(BackupSource source, ShardId shard, int node, FileRef file, OutputStream out)
            throws IOException {
        download(source, shard, node, file, out, () -> {});
    }

    static void download(
            BackupSource source, ShardId shard, int node, FileRef file, OutputStream out, Runnable beforeEach)
            throws IOException {
        for (long offset = 0; offset < file.sizeBytes(); offset += RemoteReplica.PIECE_BYTES) {
            beforeEach.run();
            out.write(source.piece(shard, node, file, offset));
        }
    }

    /** Has the node keep that checkpoint's files for so long from now, and says whether it does. */
    boolean lease(ShardId shard, int node, long index, Duration time);

    /** A clock that never goes back. */
    default long elapsedMs() {
        return Duration.ofNanos(System.nanoTime()).toMillis();
    }

    /** Makes the click shards keep the batches that they deliver. It replaces any earlier hold. */
    void hold(Duration time);

    /** The sum of all forward leaps of the cluster time. */
    long leaptMs();

    /** The earliest of the cluster time, the nodes' wall clock and the caller's, since any of them may be ahead. */
    long earliestNowMs();

    /** Whether the condition came true in time. */
    boolean await(Duration limit, BooleanSupplier condition);

    /** Works on as many shards at once as the cluster should bear. The results come in the shards' order. */
    <R> List<R> forEach(List<ShardId> shards, Function<ShardId, R> work);
}
