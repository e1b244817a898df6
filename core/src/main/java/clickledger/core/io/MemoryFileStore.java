package clickledger.core.io;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;

/** A file store on the heap, on which tests and the simulation run the real storage code. */
public final class MemoryFileStore implements FileStore {
    private final ConcurrentSkipListMap<String, byte[]> files = new ConcurrentSkipListMap<>();

    @Override
    public Sink create(String name) {
        return new Sink() {
            private final ByteArrayOutputStream content = new ByteArrayOutputStream();

            @Override
            public void write(byte[] bytes, int offset, int length) {
                content.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                byte[] bytes = content.toByteArray();
                files.put(name, bytes);
                CRC32C crc = new CRC32C();
                crc.update(bytes);
                return new FileRef(name, bytes.length, (int) crc.getValue());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        byte[] bytes = bytes(name);
        if (position + length > bytes.length) {
            throw new DamagedFileException(name, "it is too short");
        }
        System.arraycopy(bytes, (int) position, into, offset, length);
    }

    /** The stored array itself, so that a test can damage it. */
    public byte[] bytes(String name) {
        byte[] bytes = files.get(name);
        if (bytes == null) {
            throw new DamagedFileException(name, "it is missing");
        }
        return bytes;
    }

    @Override
    public boolean exists(String name) {
        return files.containsKey(name);
    }

    @Override
    public List<String> list() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void delete(String name) {
        files.remove(name);
    }
}
