package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Refusal;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/** A folder of a {@link SimulatedDisk}. An unfinished file is nowhere on the disk, so it vanishes with a crash. */
final class SimulatedStore implements Disk.Store {
    private final SimulatedDisk disk;
    private final String folder;
    private final Set<String> deleted = new HashSet<>();

    SimulatedStore(SimulatedDisk disk, String folder) {
        this.disk = disk;
        this.folder = folder;
    }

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
                try {
                    disk.replace(path(name), bytes);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                deleted.remove(name);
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
        try {
            disk.read(path(name), position, into, offset, length);
        } catch (NoSuchFileException _) {
            throw deleted.contains(name)
                    ? new Refusal(Refusal.Code.UNAVAILABLE, name + " was retired while it was being read")
                    : new DamagedFileException(name, "it is missing");
        } catch (UnreadableException e) {
            throw new DamagedFileException(name, e.problem());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public List<String> list() {
        try {
            return disk.list(folder);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void delete(String name) {
        try {
            deleted.add(name);
            disk.delete(path(name));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void forget(String name) {}

    @Override
    public void close() {}

    private String path(String name) {
        return folder + "/" + name;
    }
}
