package clickledger.recount.audit;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import clickledger.recount.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The folder of an export that is being written. The seal comes first and marks the folder as this export's, so a
 * later run can finish or mend it. The list of checksums comes last, so an export that was cut short never verifies.
 * A file takes its name only when it is whole, and is never changed in place, since other exports may link to it.
 * Different files may be added by different threads.
 */
public final class ExportFolder implements AutoCloseable {
    private static final String WORK = ".unfinished";

    private final Path folder;
    private final List<Path> neighbours;
    private final WorkFolder work;
    private final SortedMap<String, String> hashes = new ConcurrentSkipListMap<>();
    private final Map<String, String> namesByHash = new ConcurrentHashMap<>();

    /**
     * Takes a folder that is new or empty, or that has this seal already.
     *
     * @param neighbours other exports, whose files it may take
     */
    public ExportFolder(Path folder, byte[] seal, List<Path> neighbours) throws IOException {
        this.folder = folder;
        this.neighbours = neighbours;
        requireOwn(Hashing.of(seal));
        work = new WorkFolder(folder.resolve(WORK), folder);
        add(Export.SEAL, seal, Hashing.of(seal));
    }

    /** Takes a sound copy of a file from an earlier run, another shard's folder or a neighbour, and says whether there was one. */
    public boolean reuse(String name, String sha256) throws IOException {
        if (isSound(path(name), sha256)) {
            note(name, sha256);
            return true;
        }
        String twin = namesByHash.get(sha256);
        if (twin != null && path(twin).endsWith(Path.of(name).getFileName())) {
            install(link(path(twin)), name, sha256);
            return true;
        }
        for (Path neighbour : neighbours) {
            Path copy = neighbour.resolve(name);
            if (isSound(copy, sha256)) {
                install(link(copy), name, sha256);
                return true;
            }
        }
        return false;
    }

    /** The caller has found the content to have that hash. */
    public void add(String name, byte[] content, String sha256) throws IOException {
        install(Files.write(draft(), content), name, sha256);
    }

    /** Gives a finished {@link #draft} its name. */
    void add(String name, Path draft) throws IOException {
        install(draft, name, Hashing.of(draft));
    }

    /** A new name for a working file or folder. */
    Path draft() {
        return work.draft();
    }

    /** Deletes the numbered files of a table that an earlier run wrote, and this one has not. */
    public void dropOtherParts(String prefix) throws IOException {
        Pattern part = Pattern.compile(Pattern.quote(prefix) + "[0-9-]+\\.parquet");
        try (Stream<Path> files = Files.list(folder.resolve(prefix).getParent())) {
            for (Path file : files.toList()) {
                String name = folder.relativize(file).toString();
                if (part.matcher(name).matches() && !hashes.containsKey(name)) {
                    Files.delete(file);
                }
            }
        }
    }

    /** Completes the export, and returns how many files it has. */
    public int finish() throws IOException {
        Optional<String> foreign =
                Export.firstFile(folder, name -> !hashes.containsKey(name) && !name.startsWith(WORK + "/"));
        if (foreign.isPresent()) {
            throw new IOException(
                    folder.resolve(foreign.get()) + " is no part of the export; move it away, and export again");
        }
        add(Export.CHECKSUMS, Files.writeString(draft(), Hashing.list(hashes)));
        return hashes.size();
    }

    @Override
    public void close() throws IOException {
        work.close();
    }

    private void requireOwn(String sealHash) throws IOException {
        Path seal = folder.resolve(Export.SEAL);
        if (Files.exists(seal)) {
            if (!Hashing.of(seal).equals(sealHash)) {
                throw new IOException(seal + " is not this period's seal. Each export needs a folder of its own, "
                        + "and --into makes one inside a folder that exports share");
            }
        } else if (Files.exists(folder)) {
            try (Stream<Path> present = Files.list(folder)) {
                if (present.anyMatch(entry -> !entry.endsWith(WORK))) {
                    throw new IOException(folder + " is not empty, and holds no export of this period");
                }
            }
        }
    }

    /** A copy that can't be read is as good as none, since the cluster has another. */
    private static boolean isSound(Path file, String sha256) {
        try {
            return Files.isRegularFile(file, NOFOLLOW_LINKS) && Hashing.of(file).equals(sha256);
        } catch (UncheckedIOException _) {
            return false;
        }
    }

    /** Some file systems have no hard links, and Linux makes none to another user's file. A copy still saves the fetch. */
    private Path link(Path file) throws IOException {
        try {
            return Files.createLink(draft(), file);
        } catch (FileSystemException _) {
            return Files.copy(file, draft());
        }
    }

    private void install(Path draft, String name, String sha256) throws IOException {
        WorkFolder.install(draft, path(name));
        note(name, sha256);
    }

    private void note(String name, String sha256) {
        hashes.put(name, sha256);
        namesByHash.putIfAbsent(sha256, name);
    }

    private Path path(String name) throws IOException {
        if (!Export.NAME.matcher(name).matches() && !name.equals(Export.CHECKSUMS)) {
            throw new IOException("not a name for an exported file: " + name);
        }
        return folder.resolve(name);
    }
}
