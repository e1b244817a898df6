package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One record in a file of its own on a {@link Disk}, as {@link Durable#write} stores it. */
public final class SmallFile {
    private static final Logger LOG = LoggerFactory.getLogger(SmallFile.class);

    private SmallFile() {}

    public static void write(Disk disk, String path, int version, Object value) throws IOException {
        disk.replace(path, Durable.encode(version, value));
    }

    /**
     * Nothing if there is no such file.
     *
     * @throws DamagedFileException if it is unreadable or fails its checksum
     * @throws IOException if its format is newer than {@code version}, or on a passing error
     */
    public static <T> Optional<T> read(Disk disk, String path, int version, Class<T> type) throws IOException {
        byte[] content;
        try {
            content = disk.read(path).orElse(null);
        } catch (UnreadableException e) {
            throw new DamagedFileException(disk.describe(path), e.problem());
        }
        return content == null
                ? Optional.empty()
                : Optional.of(Durable.decode(disk.describe(path), content, version, type));
    }

    /** For a file that can be made anew. A damaged one is logged, and counts as missing. */
    public static <T> Optional<T> readUnlessDamaged(Disk disk, String path, int version, Class<T> type)
            throws IOException {
        try {
            return read(disk, path, version, type);
        } catch (DamagedFileException e) {
            LOG.warn("{}; it counts as missing", e.getMessage());
            return Optional.empty();
        }
    }
}
