package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The old rows of one kind that a period's passes have looked up. With them, the period can be recounted from its recent files alone. */
public final class CarriedRows {
    /** A Parquet file, in order of position. It lasts until its recount is closed. */
    public record File(Kind kind, Path path, String sha256, long rows) {}

    /** A group is held in memory, and one of the longest rows must fit in the least that a recount may have. */
    private static final int ROWS_A_GROUP = 32_768;

    private final Kind kind;
    private final Path path;
    private final Path sortingFolder;
    private final SavedRows parts;

    CarriedRows(Kind kind, Scratch scratch) {
        this.kind = kind;
        this.path = scratch.resolve("carried-" + kind.label());
        this.sortingFolder = scratch.resolve("sorting");
        String version = kind == Kind.VERDICTS ? "REPLACE (coalesce(rules_version, 1) AS rules_version)" : "";
        this.parts = new SavedRows(
                scratch.resolve("old-" + kind.label()),
                "(SELECT * EXCLUDE (batch) " + version + " FROM old_" + kind.label() + ")",
                0);
    }

    void add(Database pass) {
        parts.add(pass, Long.MAX_VALUE);
    }

    boolean isEmpty() {
        return parts.isWhole() && parts.files().isEmpty();
    }

    /** Empty if there are no rows. */
    Optional<File> write(Database database) {
        if (!parts.isWhole()) {
            throw new IllegalStateException(
                    "the disk has no room for the old " + kind.label() + " that the period needs");
        }
        List<Path> files = parts.files();
        if (files.isEmpty()) {
            return Optional.empty();
        }
        database.set("parts", Database.parquet(files));
        boolean withBackfill = kind == Kind.ATTEMPTS && database.number("SELECT count(backfill) FROM ${parts}") > 0;
        database.set("columns", kind.carriedColumns(true, withBackfill));
        try (Scratch sorted = new Scratch(sortingFolder)) {
            List<Path> ranges = sort(
                    database,
                    sorted,
                    database.number("SELECT min(position) FROM ${parts}"),
                    database.number("SELECT max(position) FROM ${parts}"));
            database.inOrder(() -> copy(database, "FROM " + Database.parquet(ranges), path));
        }
        long rows = database.number("SELECT count(*) FROM " + Database.parquet(List.of(path)));
        return Optional.of(new File(kind, path, Hashing.of(path), rows));
    }

    /** Writes the rows of a range of positions in order, to as many files as it takes for each sort to have room. */
    private static List<Path> sort(Database database, Scratch into, long first, long last) {
        Path file = into.resolve(Long.toString(first));
        database.set("first", first);
        database.set("last", last);
        try {
            copy(
                    database,
                    "SELECT DISTINCT ${columns} FROM ${parts} WHERE position BETWEEN ${first} AND ${last} ORDER BY position",
                    file);
            return List.of(file);
        } catch (Database.OutOfRoomException e) {
            if (first == last) {
                throw e;
            }
        }
        long middle = first + (last - first) / 2;
        return Stream.concat(
                        sort(database, into, first, middle).stream(), sort(database, into, middle + 1, last).stream())
                .toList();
    }

    private static void copy(Database database, String query, Path file) {
        database.execute("COPY (" + query + ") TO " + Database.literal(file)
                + " (FORMAT parquet, COMPRESSION zstd, ROW_GROUP_SIZE " + ROWS_A_GROUP + ")");
    }
}
