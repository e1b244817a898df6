package clickledger.cluster.files;

import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Those files of one replica's checkpoint that are in the buckets. The replica needn't have them, so nothing copies, repairs or scrubs
 * them here. Safe for any thread.
 */
public final class OffloadedFiles {
    private static final int MAX_REMEMBERED = 4096;

    private final ShardFolder folder;
    private final @Nullable OffloadTier tier;

    /** Those that readers have asked for, since finding one reads some parts. */
    private final Map<String, FileRef> found = new ConcurrentHashMap<>();

    OffloadedFiles(ShardFolder folder, @Nullable OffloadTier tier) {
        this.folder = folder;
        this.tier = tier;
    }

    boolean contains(NamedFile named) {
        return tier != null && named.isIn(tier.known(), folder.shard());
    }

    /** As {@link clickledger.core.offload.Offloaded#covers}. */
    public boolean covers(FileRef listed) {
        return tier != null && tier.known().covers(folder.shard(), listed);
    }

    /** Whether this node has buckets, and so may come to delete files. */
    boolean isInUse() {
        return tier != null && !tier.stores().each().isEmpty();
    }

    /** Only once something is covered. */
    OffloadTier tier() {
        return Objects.requireNonNull(tier);
    }

    /** Nothing unless the file is offloaded. It waits for the data disk. */
    public Optional<FileRef> find(String name) {
        FileRef known = found.get(name);
        if (known != null || tier == null || tier.known().isEmpty()) {
            return Optional.ofNullable(known);
        }
        List<FileRef> covered =
                folder.listedFiles().stream().filter(this::covers).toList();
        Optional<FileRef> file = NamedFile.find(this::namedBy, covered, name)
                .filter(this::contains)
                .map(NamedFile::file);
        if (found.size() >= MAX_REMEMBERED) {
            found.clear();
        }
        file.ifPresent(offloaded -> found.put(name, offloaded));
        return file;
    }

    /** The replica's store, which reads from the buckets what it no longer has. */
    Disk.Store over(Disk.Store local) {
        found.clear();
        return tier == null || (!isInUse() && tier.known().isEmpty()) ? local : new TieredStore(local);
    }

    private List<FileRef> namedBy(FileRef part) {
        try {
            return folder.disk()
                    .read(folder.pathOf(part.name()))
                    .map(content -> CheckpointPart.namedIn(part.name(), content))
                    .orElse(List.of());
        } catch (DamagedFileException | UnreadableException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private final class TieredStore implements Disk.Store {
        private final Disk.Store local;

        TieredStore(Disk.Store local) {
            this.local = local;
        }

        @Override
        public void read(String name, long position, byte[] into, int offset, int length) {
            FileRef file = found.get(name);
            if (file == null) {
                try {
                    local.read(name, position, into, offset, length);
                    return;
                } catch (DamagedFileException | Refusal absence) {
                    file = find(name).orElseThrow(() -> absence);
                }
            }
            tier().reader().read(folder.shard(), file, position, into, offset, length);
        }

        @Override
        public FileRef measure(String name) {
            return local.measure(name);
        }

        @Override
        public boolean exists(String name) {
            return local.exists(name) || find(name).isPresent();
        }

        @Override
        public Sink create(String name) {
            return local.create(name);
        }

        @Override
        public Sink createUncached(String name) {
            return local.createUncached(name);
        }

        @Override
        public boolean link(String name, String path) {
            return local.link(name, path);
        }

        @Override
        public List<String> list() {
            return local.list();
        }

        @Override
        public List<String> listWorkingFiles(String prefix) {
            return local.listWorkingFiles(prefix);
        }

        @Override
        public void keepForEver(String name) {
            local.keepForEver(name);
        }

        @Override
        public void delete(String name) {
            local.delete(name);
        }

        @Override
        public void forget(String name) {
            local.forget(name);
        }

        @Override
        public OptionalLong oldestRead() {
            return local.oldestRead();
        }

        @Override
        public void close() {
            local.close();
        }
    }
}
