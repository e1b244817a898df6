package clickledger.recount;

import clickledger.recount.SegmentFiles.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The old rows of one kind that a period's passes have looked up. With them, the period can be recounted from its recent files alone. */
public final class CarriedRows {
    /** A Parquet file, in order of position. It lasts until its recount is closed. */
    public record File(Kind kind, Path path, String sha256, long rows) {}

    private final Kind kind;
    private final Path path;
    private final SavedRows parts;

    CarriedRows(Kind kind, Scratch scratch) {
        this.kind = kind;
        this.path = scratch.resolve("carried-" + kind.label());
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
    Optional<File> write(Database database, boolean withSources) {
        if (!parts.isWhole()) {
            throw new IllegalStateException(
                    "the disk has no room for the old " + kind.label() + " that the period needs");
        }
        List<Path> files = parts.files();
        if (files.isEmpty()) {
            return Optional.empty();
        }
        database.set("parts", Database.parquet(files));
        database.set("file", Database.literal(path));
        boolean withBackfill = kind == Kind.ATTEMPTS && database.number("SELECT count(backfill) FROM ${parts}") > 0;
        database.set("columns", kind.carriedColumns(withSources, withBackfill));
        database.execute(
                "COPY (SELECT DISTINCT ${columns} FROM ${parts} ORDER BY position) TO ${file} (FORMAT parquet, COMPRESSION zstd)");
        long rows = database.number("SELECT count(*) FROM " + Database.parquet(List.of(path)));
        return Optional.of(new File(kind, path, Hashing.of(path), rows));
    }
}
