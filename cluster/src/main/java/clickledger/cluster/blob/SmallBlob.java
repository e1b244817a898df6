package clickledger.cluster.blob;

import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.DamagedFileException;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One record in an object of its own, as {@link Durable#write} stores it. */
public final class SmallBlob {
    private static final Logger LOG = LoggerFactory.getLogger(SmallBlob.class);

    private SmallBlob() {}

    public static void write(BlobStore store, String key, int version, Object value) throws IOException {
        store.put(key, Durable.encode(version, value));
    }

    /** Empty if there is none. */
    public static <T> Optional<T> read(BlobStore store, String key, int version, Class<T> type) throws IOException {
        return Rereading.untilSound(() -> {
            byte[] content = store.get(key).orElse(null);
            return content == null
                    ? Optional.empty()
                    : Optional.of(Durable.decode(store.describe(key), content, version, type));
        });
    }

    /** For a record that can be made anew. A damaged one is logged, and counts as missing. */
    public static <T> Optional<T> readUnlessDamaged(BlobStore store, String key, int version, Class<T> type)
            throws IOException {
        try {
            return read(store, key, version, type);
        } catch (DamagedFileException | UnreadableException e) {
            LOG.warn("{}; it counts as missing", e.getMessage());
            return Optional.empty();
        }
    }
}
