package clickledger.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * Takes one replica's old files onto another disk, and leaves a symbolic link in each one's place. So every reader, the
 * scrubber and repair go on finding them by name. A crash leaves the file in one place or in both, never in neither.
 *
 * <p>A cold file's name holds its checksum. So even a copy of the node that shares the folder can't put other bytes
 * behind a link.
 */
public final class ColdFolder implements AutoCloseable {
    private static final Pattern COLD_NAME = Pattern.compile(".*\\.crc-\\p{XDigit}{8}(\\.[\\w-]*)?");

    private final DiskFileStore store;
    private final boolean relativeLinks;

    /** Links within {@code dataDir} are relative, so that a copy of that folder is whole by itself. */
    public ColdFolder(Path directory, Path dataDir) {
        store = new DiskFileStore(directory, directory.resolveSibling(directory.getFileName() + ".drafts"));
        relativeLinks = directory.startsWith(dataDir);
    }

    /** Whether the file has yet to move: it is on the data disk, or {@link #isUnvouched}. */
    public static boolean isDue(Path file) {
        return Files.isRegularFile(file, NOFOLLOW_LINKS) || isUnvouched(file);
    }

    /**
     * Whether it is a link to a name without a checksum. Anyone who shares the folder may have written that file, or
     * need it. So it must be read through before it is believed, and is never deleted.
     */
    public static boolean isUnvouched(Path file) {
        try {
            return Files.isSymbolicLink(file)
                    && !COLD_NAME
                            .matcher(Files.readSymbolicLink(file).toString())
                            .matches();
        } catch (IOException _) {
            return true;
        }
    }

    /** Moves one file, or throws {@link DamagedFileException} if it hasn't the expected bytes. */
    public void take(Path hot, FileRef expected) throws IOException {
        String name = coldName(expected);
        try (FileStore.Sink sink = store.create(name)) {
            CRC32C crc = new CRC32C();
            if (copy(hot, new CheckedOutputStream(sink, crc)) != expected.sizeBytes()
                    || (int) crc.getValue() != expected.crc32c()) {
                if (isUnvouched(hot)) {
                    // It may be a sound file of another cluster, which passes every check that a reader makes.
                    Files.delete(hot);
                }
                throw new DamagedFileException(expected.name(), "it fails its checksum");
            }
            sink.finish();
        }
        Path cold = store.directory().resolve(name);
        Path drafts = Files.createDirectories(WorkingFiles.draftsOf(hot.resolveSibling("")));
        Path link = DiskFileStore.draftOf(drafts.resolve(hot.getFileName()));
        Files.createSymbolicLink(link, relativeLinks ? hot.resolveSibling("").relativize(cold) : cold);
        if (isDue(hot)) {
            Durable.move(link, hot);
        } else {
            // The replica has merged the file into another meanwhile.
            Files.delete(link);
            store.delete(name);
        }
    }

    /** A file that can never be opened needs a repair too, and must not hold up the others. */
    private static long copy(Path hot, OutputStream out) throws IOException {
        try {
            return Files.copy(hot, out);
        } catch (AccessDeniedException e) {
            throw new DamagedFileException(hot.getFileName().toString(), e.toString());
        }
    }

    /** The checksum goes before the extension, so that patterns such as {@code attempts-*.parquet} still match. */
    public static String coldName(FileRef file) {
        int dot = file.name().lastIndexOf('.');
        return new StringBuilder(file.name())
                .insert(
                        dot < 0 ? file.name().length() : dot,
                        ".crc-" + HexFormat.of().toHexDigits(file.crc32c()))
                .toString();
    }

    @Override
    public void close() {
        store.close();
    }
}
