package clickledger.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.core.clicks.archive.ArchiveNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Knows which files of a replica's folder may yet have to be deleted, so that nobody need list the millions that stay for
 * ever. Each has an empty marker, in a folder for its kind, which is its name up to the first digit. Markers are not synced: a lost
 * one leaves a needless file, and harms nothing.
 */
public final class WorkingFiles {
    private static final String FOLDER = ".work";

    /** Far more than can wait to be listed. */
    private static final int NEWEST_SEGMENTS = 256;

    private final Path directory;
    private final Path markers;

    /** A folder that has no markers yet, as after a restore, is read once. */
    public WorkingFiles(Path directory) {
        this.directory = directory;
        markers = directory.resolve(FOLDER).resolve("markers");
        Path whole = markers.resolveSibling("whole");
        try {
            if (!Files.exists(whole)) {
                Durable.createDirectories(markers);
                markPresentFiles();
                Files.write(whole, new byte[0]);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + directory, e);
        }
    }

    /** Where the folder's unfinished files belong. */
    public static Path draftsOf(Path directory) {
        return directory.resolve(FOLDER).resolve("drafts");
    }

    /** Before the file appears. */
    public void add(String name) {
        try {
            Path kind = folderOf(name);
            if (!Files.isDirectory(kind)) {
                Files.createDirectories(kind);
            }
            Files.write(kind.resolve(name), new byte[0]);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write to " + markers, e);
        }
    }

    public void remove(String name) {
        try {
            Files.deleteIfExists(folderOf(name).resolve(name));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete from " + markers, e);
        }
    }

    /** Sorted. It reads the markers of all kinds that may begin so. */
    public List<String> list(String prefix) {
        String kind = folderOf(prefix).getFileName().toString();
        return namesIn(markers).stream()
                .filter(folder -> folder.startsWith(kind))
                .flatMap(folder -> namesIn(markers.resolve(folder)).stream())
                .filter(name -> name.startsWith(prefix) && Files.exists(directory.resolve(name), NOFOLLOW_LINKS))
                .sorted()
                .toList();
    }

    private static List<String> namesIn(Path folder) {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + folder, e);
        }
    }

    private Path folderOf(String name) {
        return markers.resolve("_" + name.replaceFirst("\\d.*", ""));
    }

    private void markPresentFiles() throws IOException {
        TreeMap<Long, List<String>> newest = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                String name = file.getFileName().toString();
                OptionalLong segment = ArchiveNames.segmentOf(name);
                if (segment.isPresent()) {
                    newest.computeIfAbsent(segment.getAsLong(), _ -> new ArrayList<>())
                            .add(name);
                    if (newest.size() > NEWEST_SEGMENTS) {
                        newest.pollFirstEntry();
                    }
                } else if (DiskFileStore.isDraft(name)) {
                    Files.deleteIfExists(file);
                } else if (DiskFileStore.isFinished(name)) {
                    add(name);
                }
            }
        }
        newest.values().forEach(names -> names.forEach(this::add));
    }
}
