package clickledger.faults.rig;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What can happen to a node's files. */
public final class Disks {
    private Disks() {}

    public static void empty(Path folder) throws IOException {
        for (Path path : walk(folder).reversed()) {
            if (!path.equals(folder)) {
                Files.delete(path);
            }
        }
    }

    /** Makes {@code target} hold exactly what {@code source} does. */
    public static void mirror(Path source, Path target) throws IOException {
        empty(Files.createDirectories(target));
        for (Path path : walk(source)) {
            if (!path.equals(source)) {
                Files.copy(path, target.resolve(source.relativize(path)), LinkOption.NOFOLLOW_LINKS);
            }
        }
    }

    /** The files that have some content, and whose paths within the folder match. */
    public static List<Path> find(Path folder, String pattern) throws IOException {
        return walk(folder).stream()
                .filter(path -> folder.relativize(path).toString().matches(pattern))
                .filter(path -> path.toFile().isFile() && path.toFile().length() > 0)
                .toList();
    }

    /** Flips one bit before the zeros with which a log file is padded, and says which. */
    public static String flipBit(Path file, Random random) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int used = bytes.length;
        while (used > 1 && bytes[used - 1] == 0) {
            used--;
        }
        int offset = (int) (random.nextDouble() * used);
        int bit = random.nextInt(8);
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(offset);
            open.write(bytes[offset] ^ (1 << bit));
        }
        return "bit %d of byte %d of %d in %s".formatted(bit, offset, used, file);
    }

    /** Starts again if a running node deletes a file meanwhile. */
    private static List<Path> walk(Path folder) throws IOException {
        while (true) {
            try (Stream<Path> paths = Files.walk(folder)) {
                return paths.sorted().toList();
            } catch (UncheckedIOException e) {
                if (!(e.getCause() instanceof NoSuchFileException)) {
                    throw e.getCause();
                }
            }
        }
    }
}
