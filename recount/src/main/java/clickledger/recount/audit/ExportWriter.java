package clickledger.recount.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import clickledger.recount.Database;
import clickledger.recount.Limits;
import clickledger.recount.SegmentFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;

/** Encodes the files of an export that the cluster doesn't store as files. Different threads may add different tables. */
public record ExportWriter(ExportFolder folder) {
    private static final int FORMAT_WITH_BACKFILLS = 3;

    /** Of its rows as text. One row group may be the whole file, and must fit in the memory of whoever writes or reads it. */
    private static final long BYTES_A_FILE = 128 << 20;

    private static final Limits CONVERSION = new Limits(1, 1L << 30, 4L << 30);

    /** Writes rows of text, in the order of the table's columns, as one or more Parquet files. */
    public void addTable(int ledgerShard, Table table, Iterator<List<String>> rows) throws IOException {
        addFiles(Export.tablePrefix(ledgerShard, table), table.definition(), rows);
    }

    /** The same for any columns, given as {@code CREATE TABLE} takes them. */
    public void addFiles(String prefix, String definition, Iterator<List<String>> rows) throws IOException {
        Path text = folder.draft();
        for (int part = 0; part == 0 || rows.hasNext(); part++) {
            try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(text))) {
                out.write((String.join(",", Table.columnsOf(definition)) + "\n").getBytes(UTF_8));
                for (long bytes = 0; bytes < BYTES_A_FILE && rows.hasNext(); ) {
                    byte[] row = rows.next().stream()
                            .map(value -> '"' + value.replace("\"", "\"\"") + '"')
                            .collect(joining(",", "", "\n"))
                            .getBytes(UTF_8);
                    out.write(row);
                    bytes += row.length;
                }
            }
            try (Database database = new Database(CONVERSION, folder.draft())) {
                database.set("text", Database.pattern(text));
                database.execute("SET preserve_insertion_order = true; CREATE TABLE part (" + definition + ")");
                database.execute(
                        "COPY part FROM ${text} (FORMAT csv, HEADER, AUTO_DETECT false, ALLOW_QUOTED_NULLS false)");
                save(database, "part", prefix + String.format(Locale.ROOT, "%05d.parquet", part));
            }
        }
    }

    /** Completes the export, and returns how many files it has. */
    public int finish(SealedPeriod seal) throws IOException {
        // SQL that names files by a pattern fails if none matches, so there is always one of each kind.
        try (Database database = new Database(CONVERSION, folder.draft())) {
            for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
                save(database, noRows(kind, seal), Export.emptyFile(kind));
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

    private void save(Database database, String rows, String name) throws IOException {
        Path file = folder.draft();
        database.set("file", Database.literal(file));
        database.execute("COPY " + rows + " TO ${file} (FORMAT parquet, COMPRESSION zstd, WRITE_BLOOM_FILTER false)");
        folder.add(name, file);
    }
}
