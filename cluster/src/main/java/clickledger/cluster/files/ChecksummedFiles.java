package clickledger.cluster.files;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Takes a second checksum of each file that a replica writes, by another polynomial than a {@link FileRef}'s. The CRC-32C
 * after each block of a {@link CheckedFile} cancels 16 bits of what that block does to the whole file's CRC-32C.
 *
 * @param held takes the deletions
 * @param written gets the name and the checksum of each finished file, on the thread that wrote it
 */
public record ChecksummedFiles(FileStore files, HeldFiles held, ObjLongConsumer<String> written) implements FileStore {
    @Override
    public Sink create(String name) {
        held.keep(name);
        return checksummed(name, files.create(name));
    }

    @Override
    public Sink createUncached(String name) {
        held.keep(name);
        return checksummed(name, files.createUncached(name));
    }

    private Sink checksummed(String name, Sink sink) {
        if (name.endsWith(ARCHIVE_SUFFIX)) {
            return sink;
        }
        CRC32 crc = new CRC32();
        CRC32C crc32c = new CRC32C();
        return new Sink() {
            private long sizeBytes;

            @Override
            public void write(byte[] bytes, int offset, int length) {
                crc.update(bytes, offset, length);
                crc32c.update(bytes, offset, length);
                sizeBytes += length;
                sink.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                held.requireNoOverwrite(name, sizeBytes, (int) crc32c.getValue());
                FileRef file = sink.finish();
                written.accept(name, crc.getValue());
                return file;
            }

            @Override
            public void close() {
                sink.close();
            }
        };
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        files.read(name, position, into, offset, length);
    }

    @Override
    public boolean holds(FileRef file) {
        return files.holds(file);
    }

    @Override
    public List<String> list() {
        return files.list();
    }

    @Override
    public boolean exists(String name) {
        return files.exists(name);
    }

    @Override
    public List<String> listWorkingFiles(String prefix) {
        return files.listWorkingFiles(prefix);
    }

    @Override
    public void keepForEver(String name) {
        files.keepForEver(name);
    }

    @Override
    public void delete(String name) {
        held.delete(name);
    }
}
