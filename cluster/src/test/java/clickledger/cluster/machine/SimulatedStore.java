package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Refusal;
import clickledger.storage.disk.DiskFileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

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
        MemoryFileStore drafts = new MemoryFileStore();
        Sink draft = drafts.create(name);
        return new Sink() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                draft.write(bytes, offset, length);
            }

            @Override
            public FileRef finish() {
                FileRef file = draft.finish();
                try {
                    disk.replace(path(name), drafts.bytes(name));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
                deleted.remove(name);
                return file;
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
            return disk.list(folder).stream()
                    .filter(name -> !name.startsWith("."))
                    .toList();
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
    public OptionalLong oldestRead() {
        return OptionalLong.empty();
    }

    @Override
    public void close() {}

    private String path(String name) {
        return folder + "/" + DiskFileStore.requireFileName(name);
    }
}
