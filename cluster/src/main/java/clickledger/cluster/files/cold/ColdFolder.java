package clickledger.cluster.files.cold;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.blob.FolderBlobStore;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.storage.disk.ColdCalls;
import clickledger.storage.disk.ColdLinks;
import clickledger.storage.disk.DiskFileStore;
import clickledger.storage.disk.Durable;
import clickledger.storage.disk.FileNames;
import clickledger.storage.disk.WorkingFiles;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;

/**
 * Takes one replica's old files onto another disk, and leaves a symbolic link in each one's place. So every reader, the
 * scrubber and repair go on finding them by name. A crash leaves the file in one place or in both, never in neither.
 */
public final class ColdFolder {

    private final Path dataDir;
    private final Path directory;
    private final BlobStore store;

    /** Both paths must be absolute and normalized. */
    public ColdFolder(Path directory, Path dataDir) {
        this(
                directory,
                dataDir,
                new FolderBlobStore(new LocalDisk(directory.resolveSibling("")), folder -> folder + ".drafts"));
    }

    /** The store holds what lies in the directory's parent. */
    ColdFolder(Path directory, Path dataDir, BlobStore store) {
        this.directory = directory;
        this.dataDir = dataDir;
        this.store = store;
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

    /** Whether it is a link into an earlier cold folder, one that misses its target, or {@link ColdLinks#isUnvouched}. */
    public static boolean isElsewhere(Path file, Path directory) throws IOException {
        return Files.isSymbolicLink(file)
                && (ColdLinks.isUnvouched(file)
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
     * Moves one file, or throws {@link DamagedFileException} if it hasn't the expected bytes. It returns false for a link whose
     * target is out of reach.
     */
    public boolean take(Path hot, FileRef expected) throws IOException {
        List<Object> identity = identityOf(hot);
        Path earlier = Files.isSymbolicLink(hot) ? targetOf(hot) : null;
        if (earlier != null && !ColdCalls.call(() -> Files.isRegularFile(earlier))) {
            return false;
        }
        String name = ColdLinks.coldName(expected);
        String key = directory.getFileName() + "/" + name;
        try {
            store.upload(key, expected, out -> Files.copy(earlier == null ? hot : earlier, out));
        } catch (DamagedFileException _) {
            if (ColdLinks.isUnvouched(hot)) {
                // It may be a sound file of another cluster, which passes every check that a reader makes.
                Files.delete(hot);
            }
            throw new DamagedFileException(expected.name(), "it fails its checksum");
        } catch (AccessDeniedException e) {
            // A file that can never be opened needs a repair too, and must not hold up the others.
            throw new DamagedFileException(expected.name(), e.toString());
        }
        Path cold = directory.resolve(name);
        Path folder = hot.toAbsolutePath().normalize().resolveSibling("");
        Path drafts = Files.createDirectories(WorkingFiles.draftsOf(folder));
        Path link = DiskFileStore.draftOf(drafts.resolve(hot.getFileName()));
        // Links within the data folder are relative, so that a copy of that is whole by itself.
        Path relative = folder.relativize(cold);
        Files.createSymbolicLink(link, directory.startsWith(dataDir) && !goesAstray(hot, relative) ? relative : cold);
        if (!replaceIfStill(identity, hot, link)) {
            // The replica has deleted the file meanwhile, or a copy has set it aside or taken its place.
            Files.delete(link);
            // A link that was set aside may come back, and may lead to this very file.
            if (earlier == null || !Files.exists(earlier) || !Files.isSameFile(earlier, cold)) {
                store.delete(key);
            }
            return true;
        }
        // A copy of the node may still need a folder outside, and two paths may lead to one folder.
        if (earlier != null && isOwn(earlier) && !Files.isSameFile(earlier, cold)) {
            Files.delete(earlier);
        }
        return true;
    }

    private static boolean replaceIfStill(List<Object> identity, Path hot, Path link) throws IOException {
        return FileNames.alone(hot, () -> {
            boolean isSame = !identity.isEmpty() && identity.equals(identityOf(hot));
            if (isSame) {
                Durable.move(link, hot);
            }
            return isSame;
        });
    }

    /** Empty if there is no such file. A new file may get the key of a deleted one, so the time is part of it. */
    private static List<Object> identityOf(Path file) throws IOException {
        try {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
            return List.of(attributes.fileKey(), attributes.lastModifiedTime());
        } catch (NoSuchFileException _) {
            return List.of();
        }
    }

    private boolean isOwn(Path coldFile) {
        return coldFile.startsWith(dataDir) && ColdLinks.hasChecksum(coldFile);
    }

    private static Path targetOf(Path link) throws IOException {
        return link.toAbsolutePath()
                .resolveSibling(Files.readSymbolicLink(link))
                .normalize();
    }
}
