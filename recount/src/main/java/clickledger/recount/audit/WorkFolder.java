package clickledger.recount.audit;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import clickledger.recount.Scratch;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.atomic.AtomicLong;

/** Where one export at a time makes its files before they take their names. It is gone once closed. For any thread. */
public final class WorkFolder implements AutoCloseable {
    /** An export's folders hold every advertiser's clicks. */
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path folder;
    private final FileChannel lock;
    private final Scratch scratch;
    private final AtomicLong drafts = new AtomicLong();

    /** Deletes what a stopped export has left there. */
    public WorkFolder(Path folder, Path export) throws IOException {
        this.folder = Files.createDirectories(folder, OWNER_ONLY);
        lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
        if (!tryLock()) {
            lock.close();
            throw new IOException("another export is being written to " + export);
        }
        Scratch.deleteLeftovers(folder);
        scratch = new Scratch(folder);
    }

    /** Gives a finished draft its name. */
    public static void install(Path draft, Path target) throws IOException {
        sync(draft);
        Files.createDirectories(target.toAbsolutePath().getParent(), OWNER_ONLY);
        Files.move(draft, target, ATOMIC_MOVE);
    }

    public static void sync(Path fileOrFolder) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrFolder)) {
            channel.force(true);
        }
    }

    /** A new name for a working file or folder. */
    public Path draft() {
        return scratch.resolve("draft-" + drafts.incrementAndGet());
    }

    public Path newFolder() throws IOException {
        return Files.createDirectory(draft(), OWNER_ONLY);
    }

    @Override
    public void close() throws IOException {
        try (lock) {
            Scratch.delete(folder);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }
}
