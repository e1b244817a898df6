package clickledger.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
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

    private final Path dataDir;
    private final DiskFileStore store;

    /** Both paths must be absolute and normalized. */
    public ColdFolder(Path directory, Path dataDir) throws IOException {
        this.dataDir = dataDir;
        store = ColdCalls.call(
                () -> new DiskFileStore(directory, directory.resolveSibling(directory.getFileName() + ".drafts")));
    }

    /** Whether the file has yet to move to that cold folder: it is on the data disk, or {@link #isElsewhere}. */
    public static boolean isDue(Path file, Path directory) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS)
                            .isRegularFile()
                    || isElsewhere(file, directory);
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Whether it is a link into an earlier cold folder, one that misses its target, or {@link #isUnvouched}. */
    public static boolean isElsewhere(Path file, Path directory) throws IOException {
        return Files.isSymbolicLink(file)
                && (isUnvouched(file)
                        || !directory.equals(targetOf(file).getParent())
                        || goesAstray(file, Files.readSymbolicLink(file)));
    }

    /** The system takes a relative target's {@code ..} from where the link really lies, which differs if a folder above is a link. */
    private static boolean goesAstray(Path link, Path target) throws IOException {
        Path top = link.toAbsolutePath().normalize().resolveSibling("");
        for (int i = 0;
                i < target.getNameCount() && target.getName(i).toString().equals("..");
                i++) {
            top = top.resolve("..");
        }
        return !Files.isSameFile(top, top.normalize());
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

    /**
     * Moves one file, or throws {@link DamagedFileException} if it hasn't the expected bytes. It returns false for a link whose
     * target is out of reach.
     */
    public boolean take(Path hot, FileRef expected) throws IOException {
        Path earlier = Files.isSymbolicLink(hot) ? targetOf(hot) : null;
        if (earlier != null && !ColdCalls.call(() -> Files.isRegularFile(earlier))) {
            return false;
        }
        String name = coldName(expected);
        // It takes no turn, or the data disk's large files would all wait for the cold disk.
        DraftFile.Opener opener = path -> new DraftFile.Cached(
                path,
                piece -> ColdCalls.call(() -> {
                    piece.write();
                    return path;
                }));
        try (FileStore.Sink sink = ColdCalls.call(() -> store.create(name, opener))) {
            CRC32C crc = new CRC32C();
            if (copy(earlier == null ? hot : earlier, new CheckedOutputStream(sink, crc)) != expected.sizeBytes()
                    || (int) crc.getValue() != expected.crc32c()) {
                if (isUnvouched(hot)) {
                    // It may be a sound file of another cluster, which passes every check that a reader makes.
                    Files.delete(hot);
                }
                throw new DamagedFileException(expected.name(), "it fails its checksum");
            }
            ColdCalls.call(sink::finish);
        }
        Path directory = store.directory();
        Path cold = directory.resolve(name);
        Path folder = hot.toAbsolutePath().normalize().resolveSibling("");
        Path drafts = Files.createDirectories(WorkingFiles.draftsOf(folder));
        Path link = DiskFileStore.draftOf(drafts.resolve(hot.getFileName()));
        // Links within the data folder are relative, so that a copy of that is whole by itself.
        Path relative = folder.relativize(cold);
        Files.createSymbolicLink(link, directory.startsWith(dataDir) && !goesAstray(hot, relative) ? relative : cold);
        if (!isDue(hot, directory)) {
            // The replica has merged the file into another meanwhile.
            Files.delete(link);
            store.delete(name);
            return true;
        }
        Durable.move(link, hot);
        // A copy of the node may still need a folder outside, and two paths may lead to one folder.
        if (earlier != null && isOwn(earlier) && !Files.isSameFile(earlier, cold)) {
            Files.delete(earlier);
        }
        return true;
    }

    private boolean isOwn(Path coldFile) {
        return coldFile.startsWith(dataDir)
                && COLD_NAME.matcher(coldFile.toString()).matches();
    }

    private static Path targetOf(Path link) throws IOException {
        return link.toAbsolutePath()
                .resolveSibling(Files.readSymbolicLink(link))
                .normalize();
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
