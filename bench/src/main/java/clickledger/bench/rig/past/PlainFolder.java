package clickledger.bench.rig.past;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A replica's folder, for small files that need not be durable: syncing each would take most of an hour. */
record PlainFolder(Path directory) implements FileStore {
    @Override
    public Sink create(String name) {
        MemoryFileStore memory = new MemoryFileStore();
        Sink buffer = memory.create(name);
        return new Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                buffer.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                FileRef file = buffer.finish();
                try {
                    Files.write(directory.resolve(name), memory.bytes(name));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                return file;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void read(String name, long position, byte[] into, int offset, int length) {
        try (RandomAccessFile file =
                new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
            file.seek(position);
            file.readFully(into, offset, length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<String> list() {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            Files.deleteIfExists(directory.resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
