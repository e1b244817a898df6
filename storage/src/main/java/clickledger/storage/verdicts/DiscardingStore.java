package clickledger.storage.verdicts;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.zip.CRC32C;

/** Tells the size and checksum of what is written to it, and keeps nothing. */
final class DiscardingStore implements FileStore {
    @Override
    public Sink create(String name) {
        return new Sink() {
            private final CRC32C crc = new CRC32C();
            private long sizeBytes;

            @Override
            public void write(byte[] bytes, int offset, int length) {
                crc.update(bytes, offset, length);
                sizeBytes += length;
            }

            @Override
            public FileRef finish() {
                return new FileRef(name, sizeBytes, (int) crc.getValue());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        throw new DamagedFileException(name, "it is missing");
    }

    @Override
    public List<String> list() {
        return List.of();
    }

    @Override
    public void delete(String name) {}
}
