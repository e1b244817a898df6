package clickledger.cluster.files.offload;

import clickledger.cluster.blob.S3BlobStore;
import clickledger.cluster.config.Settings;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The two buckets that each hold every offloaded file, or none on a node that has no {@code offload.url}. Its calls wait. */
public record OffloadStores(List<OffloadStore> each) {
    private static final Logger LOG = LoggerFactory.getLogger(OffloadStores.class);

    /** It doesn't reach for them yet. */
    public static OffloadStores of(Settings settings) {
        return new OffloadStores(settings.offloadUrls().stream()
                .map(url -> new OffloadStore(url.address(), () -> new S3BlobStore(url)))
                .toList());
    }

    /** Sorted, since nodes may differ in which they read first. */
    public List<String> addresses() {
        return each.stream().map(OffloadStore::address).sorted().toList();
    }

    /** A call to one that hangs takes a minute to fail. It doesn't wait. */
    List<OffloadStore> soundestFirst() {
        return !each.isEmpty() && each.getFirst().isAiling() ? each.reversed() : each;
    }

    /** The addresses of those that don't show the file, though asked twice. It reads no object. */
    public List<String> lacking(ShardId shard, FileRef file) throws IOException {
        List<String> lacking = new ArrayList<>();
        for (OffloadStore store : each) {
            boolean showsAtOnce = store.shows(shard, file);
            if (!showsAtOnce && !store.shows(shard, file)) {
                lacking.add(store.address());
            }
        }
        return lacking;
    }

    /** Those archive files that a bucket doesn't list. It takes a request for each thousand. */
    public List<FileRef> unlisted(List<FileRef> files) throws IOException {
        Map<String, List<FileRef>> groups = files.stream()
                .collect(Collectors.groupingBy(
                        file -> ArchiveNames.startOfItsThousand(file.name()), TreeMap::new, Collectors.toList()));
        Set<FileRef> unlisted = new LinkedHashSet<>();
        for (Map.Entry<String, List<FileRef>> group : groups.entrySet()) {
            for (OffloadStore store : each) {
                Set<String> names = Set.copyOf(store.listArchive(group.getKey()));
                group.getValue().stream()
                        .filter(file -> !names.contains(file.name()))
                        .forEach(unlisted::add);
            }
        }
        return List.copyOf(unlisted);
    }

    /** Reads both copies through, and replaces a bad one by the other. It says no if neither is sound. */
    public boolean mend(ShardId shard, FileRef file) throws IOException {
        Optional<Receipt> receipt = Optional.empty();
        for (OffloadStore store : each) {
            receipt = receipt.isPresent() ? receipt : store.receipt(shard, file);
        }
        // A copy that an operator puts back from a backup has no receipt.
        for (OffloadStore store : each) {
            receipt = receipt.isPresent() ? receipt : store.receiptFromObject(shard, file);
        }
        return receipt.isPresent()
                && mend(shard, receipt.get(), each.getFirst(), each.getLast())
                && mend(shard, receipt.get(), each.getLast(), each.getFirst());
    }

    private static boolean mend(ShardId shard, Receipt receipt, OffloadStore store, OffloadStore other)
            throws IOException {
        try {
            if (store.secure(shard, receipt, out -> other.download(shard, receipt, out))) {
                LOG.info(
                        "{} had no sound copy of {}, and now has",
                        store.address(),
                        receipt.file().name());
            }
            return true;
        } catch (DamagedFileException _) {
            return false;
        }
    }
}
