package clickledger.cluster.host;

import clickledger.cluster.identity.PeerId;
import clickledger.cluster.raft.LogFolder;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.Durable;
import clickledger.storage.disk.FileChecksum;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** Where one replica keeps its identity, log, checkpoint and files. */
final class ShardFolder {
    private static final int FORMAT = 1;

    private final ShardId shard;
    private final Path root;
    private volatile @Nullable Manifest manifest;

    ShardFolder(Path dataDir, ShardId shard) {
        this.shard = shard;
        root = dataDir.resolve(shard.toString());
    }

    boolean exists() {
        return Files.isDirectory(root);
    }

    boolean hasLog() {
        return Files.isDirectory(root.resolve("log"));
    }

    Path files() {
        return root.resolve("files");
    }

    LogFolder log() {
        return new LogFolder(root.resolve("log"), shard);
    }

    /** @throws DamagedFileException if it is there but unreadable */
    Optional<PeerId> readIdentity() throws IOException {
        return Durable.read(root.resolve("identity"), FORMAT, PeerId.class);
    }

    /**
     * Starts an empty log. The checkpoint stays, because it holds only committed entries. The old log is set aside until
     * the replica serves again, since it may turn out to be the last copy of some.
     */
    void assume(PeerId identity) throws IOException {
        Durable.createDirectories(root);
        remove("identity");
        if (hasLog()) {
            if (Files.exists(retiredLog())) {
                FileUtils.deleteFully(root.resolve("log"));
            } else {
                Files.move(root.resolve("log"), retiredLog());
            }
            Durable.syncDirectory(root);
        }
        Durable.write(root.resolve("identity"), FORMAT, identity);
    }

    void dropRetiredLog() throws IOException {
        if (Files.exists(retiredLog())) {
            FileUtils.deleteFully(retiredLog());
        }
    }

    /** The checkpoint last read or written, unless a copy is replacing its files. */
    @Nullable
    Manifest manifest() {
        return manifest;
    }

    /** @throws DamagedFileException if it is there but unreadable */
    @Nullable
    Manifest readManifest() throws IOException {
        manifest = null;
        Manifest stored =
                Durable.read(root.resolve("checkpoint"), FORMAT, Manifest.class).orElse(null);
        manifest = isCopying() ? null : stored;
        return stored;
    }

    /** Writes the manifest again if the stored one is not sound, and says whether it had to. */
    synchronized boolean restoreManifest() throws IOException {
        Manifest known = manifest;
        boolean lost;
        try {
            lost = known != null
                    && Durable.read(root.resolve("checkpoint"), FORMAT, Manifest.class)
                            .isEmpty();
        } catch (DamagedFileException _) {
            lost = true;
        }
        if (lost && known != null) {
            writeManifest(known);
        }
        return lost;
    }

    synchronized void writeManifest(Manifest next) throws IOException {
        Durable.write(root.resolve("checkpoint"), FORMAT, next);
        remove("copying");
        manifest = next;
    }

    synchronized void dropManifest() throws IOException {
        manifest = null;
        remove("checkpoint");
        remove("copying");
    }

    /** From now until the next manifest, a file may hold another replica's bytes under a name that ours uses. */
    synchronized void beginCopy() throws IOException {
        manifest = null;
        Durable.replace(root.resolve("copying"), new byte[0]);
    }

    boolean isCopying() {
        return Files.exists(root.resolve("copying"));
    }

    boolean hasSizeOf(FileRef file) {
        Path path = files().resolve(file.name());
        return Files.isRegularFile(path) && path.toFile().length() == file.sizeBytes();
    }

    /** Reads the whole file, telling {@code pace} of each piece. */
    boolean holdsIntact(FileRef file, IntConsumer pace) {
        try {
            return hasSizeOf(file) && FileChecksum.of(files().resolve(file.name()), pace) == file.crc32c();
        } catch (IOException _) {
            return false;
        }
    }

    void delete() throws IOException {
        if (exists()) {
            remove("identity");
            dropManifest();
            FileUtils.deleteFully(root);
        }
    }

    private Path retiredLog() {
        return root.resolve("log.retired");
    }

    private void remove(String name) throws IOException {
        if (Files.deleteIfExists(root.resolve(name))) {
            Durable.syncDirectory(root);
        }
    }
}
