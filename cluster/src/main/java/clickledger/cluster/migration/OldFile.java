package clickledger.cluster.migration;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.UnreadableException;
import clickledger.core.io.DamagedFileException;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** One of 0.2.0's small files: a CRC-32C, the format, and a record. */
final class OldFile {
    static final int VERSION = 1;

    private OldFile() {}

    /** Nothing if it is missing, damaged or of another format. Today's reader of that file says which. */
    static <T> Optional<T> readIfOld(Disk disk, String path, Class<T> type) throws IOException {
        try {
            byte[] content = disk.read(path).orElse(new byte[0]);
            return content.length > 2 * Integer.BYTES
                            && ByteBuffer.wrap(content).getInt(Integer.BYTES) == VERSION
                    ? Optional.of(Durable.decode(path, content, VERSION, type))
                    : Optional.empty();
        } catch (DamagedFileException | UnreadableException _) {
            return Optional.empty();
        }
    }
}
