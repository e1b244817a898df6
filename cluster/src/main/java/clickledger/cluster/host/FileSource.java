package clickledger.cluster.host;

import clickledger.core.io.FileRef;
import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives other nodes this node's checkpoints and files. It needs no running replica, and no quorum. */
final class FileSource {
    /** Under half of the smallest heap region, or the collector would give each chunk a region of its own. */
    static final int CHUNK_BYTES = 480 << 10;

    private final Function<ShardId, @Nullable ReplicaKeeper> keepers;

    @Format("files.read-manifest")
    record ReadManifest(ShardId shard) implements Request<Manifest> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("files.read-chunk")
    record ReadChunk(ShardId shard, FileRef file, long offset, int maxBytes) implements Request<Chunk> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("files.chunk")
    record Chunk(byte[] bytes) {}

    /** Tells a node that a file which it sent failed its checksum. */
    @Format("files.suspect")
    record Suspect(ShardId shard, String file) implements Request<Done> {}

    private FileSource(Function<ShardId, @Nullable ReplicaKeeper> keepers) {
        this.keepers = keepers;
    }

    static void serve(HostServices services, Function<ShardId, @Nullable ReplicaKeeper> keepers) {
        FileSource source = new FileSource(keepers);
        Executor readers = services.workers().copies();
        services.transport()
                .serve(
                        ReadManifest.class,
                        (_, read) -> CompletableFuture.supplyAsync(() -> source.manifest(read), readers));
        services.transport()
                .serve(ReadChunk.class, (_, read) -> CompletableFuture.supplyAsync(() -> source.chunk(read), readers));
        services.transport().serve(Suspect.class, (_, suspect) -> {
            source.keeper(suspect.shard()).suspects.add(suspect.file());
            return CompletableFuture.completedFuture(Done.DONE);
        });
    }

    private Manifest manifest(ReadManifest read) {
        Manifest manifest = keeper(read.shard()).folder.manifest();
        if (manifest == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, read.shard() + " has no checkpoint here");
        }
        return manifest;
    }

    private Chunk chunk(ReadChunk read) {
        Path folder = keeper(read.shard()).folder.files();
        Path path = folder.resolve(read.file().name()).normalize();
        if (!folder.equals(path.getParent())) {
            throw new Refusal(
                    Refusal.Code.INVALID, "not a file name: " + read.file().name());
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            if (file.length() != read.file().sizeBytes()) {
                throw new IOException("it has " + file.length() + " bytes");
            }
            byte[] bytes = new byte[Math.clamp(file.length() - read.offset(), 0, read.maxBytes())];
            file.seek(read.offset());
            file.readFully(bytes);
            return new Chunk(bytes);
        } catch (IOException e) {
            throw new Refusal(Refusal.Code.NOT_FOUND, "no copy of " + read.file() + " here: " + e.getMessage());
        }
    }

    private ReplicaKeeper keeper(ShardId shard) {
        ReplicaKeeper keeper = keepers.apply(shard);
        if (keeper == null) {
            throw new Refusal(Refusal.Code.NOT_FOUND, shard + " has no replica here");
        }
        return keeper;
    }
}
