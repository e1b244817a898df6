package clickledger.cluster.files;

import clickledger.cluster.files.offload.OffloadTier;
import clickledger.core.io.FileRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
        Optional<FileRef> file = NamedFile.find(folder::namedByIfSound, covered, name)
                .filter(this::contains)
                .map(NamedFile::file);
        if (found.size() >= MAX_REMEMBERED) {
            found.clear();
        }
        file.ifPresent(offloaded -> found.put(name, offloaded));
        return file;
    }

    /** One that a reader has asked for before. It doesn't wait. */
    @Nullable
    FileRef found(String name) {
        return found.get(name);
    }

    void forgetFound() {
        found.clear();
    }
}
