package clickledger.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Takes one replica's old files onto another disk, and leaves a symbolic link in each one's place. So every reader, the
 * scrubber and repair go on finding them by name. A crash leaves the file in one place or in both, never in neither.
 */
public final class ColdFolder implements AutoCloseable {
    private final DiskFileStore store;
    private final boolean relativeLinks;

    /** Links within {@code dataDir} are relative, so that a copy of that folder is whole by itself. */
    public ColdFolder(Path directory, Path dataDir) {
        store = new DiskFileStore(directory);
        relativeLinks = directory.startsWith(dataDir);
    }

    public static boolean isHot(Path file) {
        return Files.isRegularFile(file, NOFOLLOW_LINKS);
    }

    /** Moves one file, or leaves it and throws {@link DamagedFileException} if it hasn't the expected bytes. */
    public void take(Path hot, FileRef expected) throws IOException {
        try (FileStore.Sink sink = store.create(expected.name())) {
            Files.copy(hot, sink);
            if (!sink.finish().equals(expected)) {
                store.delete(expected.name());
                throw new DamagedFileException(expected.name(), "it fails its checksum");
            }
        }
        Path cold = store.directory().resolve(expected.name());
        Path link = hot.resolveSibling(expected.name() + ".link" + DiskFileStore.DRAFT_SUFFIX);
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, relativeLinks ? hot.resolveSibling("").relativize(cold) : cold);
        if (isHot(hot)) {
            Durable.move(link, hot);
        } else {
            // The replica has merged the file into another meanwhile.
            Files.delete(link);
            store.delete(expected.name());
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
