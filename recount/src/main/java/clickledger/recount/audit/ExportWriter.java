package clickledger.recount.audit;

import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.SegmentFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Locale;

/** Encodes the files of an export that the cluster doesn't store as files. Different threads may add different tables. */
public record ExportWriter(ExportFolder folder) {
    private static final int FORMAT_WITH_BACKFILLS = 3;

    private static final Limits CONVERSION = new Limits(1, 1L << 30, 4L << 30);

    /** Writes a table as one or more Parquet files. */
    public void addTable(int ledgerShard, Table table, Iterator<TablePage> pages) throws IOException {
        addFiles(Export.tablePrefix(ledgerShard, table), table.definition(), pages);
    }

    /** The same for any columns, given as {@code CREATE TABLE} takes them. */
    public void addFiles(String prefix, String definition, Iterator<TablePage> pages) throws IOException {
        PageScan scan = new PageScan(Column.allOf(definition), pages);
        try (Database database = new Database(CONVERSION, folder.draft())) {
            database.execute("SET preserve_insertion_order = true");
            database.define("pages", scan);
            for (int part = 0; part == 0 || scan.hasRows(); part++) {
                // Only of a table does DuckDB know that it has no null, and mark the columns as required.
                scan.run(() -> database.execute("CREATE TABLE part AS FROM pages()"));
                Path file = folder.draft();
                copy(database, "part", file);
                database.execute("DROP TABLE part");
                folder.add(prefix + String.format(Locale.ROOT, "%05d.parquet", part), file);
            }
        }
    }

    /** Completes the export, and returns how many files it has. */
    public int finish(SealedPeriod seal) throws IOException {
        // SQL that names files by a pattern fails if none matches, so there is always one of each kind.
        try (Database database = new Database(CONVERSION, folder.draft())) {
            for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
                Path file = folder.draft();
                copy(database, noRows(kind, seal), file);
                folder.add(Export.emptyFile(kind), file);
            }
        }
        return folder.finish();
    }

    /** The release that made a seal refuses columns that it didn't know. */
    private static String noRows(SegmentFiles.Kind kind, SealedPeriod seal) {
        return seal.format() >= FORMAT_WITH_BACKFILLS
                ? kind.noRows()
                : "(SELECT COLUMNS(lambda name: name != 'backfill') FROM " + kind.noRows() + ")";
    }

    private static void copy(Database database, String rows, Path file) {
        database.set("file", Database.literal(file));
        database.execute("COPY " + rows
                + " TO ${file} (FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1, WRITE_BLOOM_FILTER false)");
    }
}
