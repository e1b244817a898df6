package clickledger.recount.audit;

import static java.util.stream.Collectors.joining;

import clickledger.recount.Database;
import clickledger.recount.Hashing;
import clickledger.recount.Limits;
import clickledger.recount.Scratch;
import clickledger.recount.SegmentFiles;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * Writes the folder that {@link Verifier} reads. The list of checksums comes last, so an export that was cut short
 * never verifies. Different files may be written by different threads.
 */
public final class ExportWriter implements AutoCloseable {
    private static final int ROWS_A_FILE = 2_000_000;
    private static final Limits CONVERSION = new Limits(1, 1L << 30, 4L << 30);

    private final Path folder;
    private final Scratch scratch;
    private final SortedMap<String, String> hashes = new ConcurrentSkipListMap<>();

    /** The folder must be new or empty. */
    public ExportWriter(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        try (Stream<Path> present = Files.list(folder)) {
            if (present.findAny().isPresent()) {
                throw new IOException(folder + " is not empty");
            }
        }
        this.scratch = new Scratch(folder);
    }

    public void addSeal(byte[] document) throws IOException {
        add(Export.SEAL, document);
    }

    public void addArchiveFile(int clickShard, String name, byte[] content) throws IOException {
        add(Export.clickFolder(clickShard) + name, content);
    }

    /** Writes rows of text, in the order of the table's columns, as one or more Parquet files. */
    public void addTable(int ledgerShard, Table table, Iterator<List<String>> rows) throws IOException {
        String stem = table.label() + "-" + ledgerShard;
        Path text = scratch.resolve(stem + ".csv");
        for (int part = 0; part == 0 || rows.hasNext(); part++) {
            try (Writer out = Files.newBufferedWriter(text)) {
                out.write(String.join(",", table.columns()) + "\n");
                for (int written = 0; written < ROWS_A_FILE && rows.hasNext(); written++) {
                    out.write(rows.next().stream()
                            .map(value -> '"' + value.replace("\"", "\"\"") + '"')
                            .collect(joining(",", "", "\n")));
                }
            }
            try (Database database = new Database(CONVERSION, scratch.resolve(stem))) {
                database.set("text", Database.pattern(text));
                database.execute("SET preserve_insertion_order = true; CREATE TABLE part (" + table.definition() + ")");
                database.execute(
                        "COPY part FROM ${text} (FORMAT csv, HEADER, AUTO_DETECT false, ALLOW_QUOTED_NULLS false)");
                save(
                        database,
                        "part",
                        Export.tablePrefix(ledgerShard, table) + String.format(Locale.ROOT, "%05d.parquet", part));
            }
        }
    }

    /** Completes the export, and returns how many files it has. */
    public int finish() throws IOException {
        // SQL that names files by a pattern fails if none matches, so there is always one of each kind.
        try (Database database = new Database(CONVERSION, scratch.resolve("spill"))) {
            for (SegmentFiles.Kind kind : SegmentFiles.Kind.values()) {
                save(database, kind.noRows(), Export.emptyFile(kind));
            }
        }
        Files.writeString(folder.resolve(Export.CHECKSUMS), Hashing.list(hashes));
        return hashes.size() + 1;
    }

    @Override
    public void close() {
        scratch.close();
    }

    private void add(String name, byte[] content) throws IOException {
        Files.write(create(name), content);
        hashes.put(name, Hashing.of(content));
    }

    private void save(Database database, String rows, String name) throws IOException {
        Path file = create(name);
        database.set("file", Database.literal(file));
        database.execute("COPY " + rows + " TO ${file} (FORMAT parquet, COMPRESSION zstd, WRITE_BLOOM_FILTER false)");
        hashes.put(name, Hashing.of(file));
    }

    private Path create(String name) throws IOException {
        if (!Export.NAME.matcher(name).matches()) {
            throw new IOException("not a name for an exported file: " + name);
        }
        Files.createDirectories(folder.resolve(name).getParent());
        return folder.resolve(name);
    }
}
