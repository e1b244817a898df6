package clickledger.recount;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A new folder for working files, deleted with all that it holds on closing. */
public final class Scratch implements AutoCloseable {
    private static final String PREFIX = "recount-";

    private final Path folder;

    public Scratch(Path parent) {
        try {
            folder = Files.createTempDirectory(Files.createDirectories(parent), PREFIX);
        } catch (IOException e) {
            throw new UncheckedIOException("can't make a working folder in " + parent, e);
        }
    }

    /** Deletes the working folders that an ended process left in a folder, and nothing else there. */
    public static void deleteLeftovers(Path parent) {
        if (!Files.isDirectory(parent)) {
            return;
        }
        try (Stream<Path> entries = Files.list(parent)) {
            entries.filter(entry -> entry.getFileName().toString().matches(PREFIX + "\\d+"))
                    .forEach(Scratch::delete);
        } catch (IOException e) {
            throw new UncheckedIOException("can't list " + parent, e);
        }
    }

    /** Deletes a folder and all that is in it, if it exists. */
    public static void delete(Path tree) {
        if (!Files.exists(tree)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(tree)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't delete " + tree, e);
        }
    }

    public Path resolve(String name) {
        return folder.resolve(name);
    }

    public long freeBytes() {
        try {
            return Files.getFileStore(folder).getUsableSpace();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the free space of " + folder, e);
        }
    }

    @Override
    public void close() {
        delete(folder);
    }
}
