package clickledger.recount;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows that a recount's passes leave in one table, as a folder of Parquet files. They can be found again, so when
 * the disk has no room for more, all are dropped and the recount goes on. Each file is named by its SHA-256, since DuckDB checks no checksum.
 */
final class SavedRows {
    private final Path folder;
    private final String rows;
    private final int bytesPerRow;
    private boolean whole = true;
    private int saved;

    /** @param rows SQL for them */
    SavedRows(Path folder, String rows, int bytesPerRow) {
        try {
            this.folder = Files.createDirectory(folder);
        } catch (IOException e) {
            throw new UncheckedIOException("can't make " + folder, e);
        }
        this.rows = rows;
        this.bytesPerRow = bytesPerRow;
    }

    /** Fails with a {@link BrokenArchiveException} if one has changed. */
    static List<Path> filesIn(Path folder) {
        List<Path> files = list(folder);
        files.forEach(file -> Hashing.check(file, file.getFileName().toString().replaceFirst(".*-", "")));
        return files;
    }

    private static List<Path> list(Path folder) {
        try (Stream<Path> files = Files.list(folder)) {
            return files.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException("can't list " + folder, e);
        }
    }

    static long sizeBytes(Path folder) {
        return list(folder).stream().mapToLong(file -> file.toFile().length()).sum();
    }

    /** @param roomBytes what all the files together may take */
    void add(Database database, long roomBytes) {
        database.set("rows", rows);
        long count = whole ? database.number("SELECT count(*) FROM ${rows}") : 0;
        if (count == 0) {
            return;
        }
        if (sizeBytes(folder) + count * bytesPerRow > roomBytes) {
            drop();
            return;
        }
        Path draft = folder.resolve("draft");
        database.set("file", Database.literal(draft));
        try {
            database.execute("COPY ${rows} TO ${file} (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1)");
            Files.move(draft, folder.resolve(saved++ + "-" + Hashing.of(draft)));
        } catch (IOException e) {
            throw new UncheckedIOException("can't rename " + draft, e);
        } catch (Database.OutOfRoomException _) {
            drop();
        }
    }

    boolean isWhole() {
        return whole;
    }

    /** None once they are dropped. */
    List<Path> files() {
        return whole ? filesIn(folder) : List.of();
    }

    /** Does nothing, and says so, if they were dropped. */
    boolean moveTo(Path target) {
        if (!whole) {
            return false;
        }
        try {
            Files.createDirectories(target.getParent());
            Files.move(folder, target);
        } catch (IOException e) {
            throw new UncheckedIOException("can't move " + folder + " to " + target, e);
        }
        whole = false;
        return true;
    }

    private void drop() {
        whole = false;
        Scratch.delete(folder);
    }
}
