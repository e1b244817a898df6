package clickledger.cluster.files;

import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * Puts off a replica's deletions of the files that its stored checkpoint, a held one or a leased one still needs.
 * A crash forgets them, and the replica then deletes those files again. For any thread.
 */
public final class HeldFiles {
    private final FileStore files;
    private final ShardFolder folder;
    private final FileLeases leases;
    private final Set<String> putOff = new ConcurrentSkipListSet<>();
    private volatile List<List<FileRef>> held = List.of();

    public HeldFiles(FileStore files, FileSet set) {
        this.files = files;
        folder = set.folder();
        leases = set.leases;
    }

    /** Takes what each held checkpoint lists. It doesn't wait. */
    public void hold(List<List<FileRef>> lists) {
        held = lists;
    }

    /** It doesn't wait. */
    public boolean hasPutOff() {
        return !putOff.isEmpty();
    }

    synchronized void delete(String name) {
        if (putOff.contains(name)) {
            return;
        }
        // Listed first, so that a store which ends meanwhile either finds it or is seen below.
        putOff.add(name);
        deleteUnlessNeeded(name);
    }

    /**
     * Before a written file takes its name. A replica whose state is wrong may choose a name again, and would destroy what its
     * replay starts from.
     */
    void requireNoOverwrite(String name, long sizeBytes, int crc32c) {
        for (FileRef stored : folder.listedFiles()) {
            if (stored.name().equals(name) && (stored.sizeBytes() != sizeBytes || stored.crc32c() != crc32c)) {
                throw new IllegalStateException(name + " was written with other bytes than its checkpoint lists");
            }
        }
    }

    /** Before a file of that name is written again. */
    void keep(String name) {
        if (putOff.contains(name)) {
            synchronized (this) {
                putOff.remove(name);
            }
        }
    }

    public synchronized void deleteReleased() {
        putOff.forEach(this::deleteUnlessNeeded);
    }

    private void deleteUnlessNeeded(String name) {
        List<List<FileRef>> lists = held;
        boolean needed = Stream.concat(lists.stream(), Stream.of(folder.listedFiles()))
                .flatMap(List::stream)
                .anyMatch(file -> file.name().equals(name));
        if (!needed && !leases.keeps(name)) {
            try {
                files.delete(name);
            } finally {
                putOff.remove(name);
            }
        }
    }
}
