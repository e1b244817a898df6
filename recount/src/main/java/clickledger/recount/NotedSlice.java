package clickledger.recount;

import clickledger.recount.GatheredRows.Field;
import clickledger.recount.SegmentFiles.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * All of one slice's quick recount that is done in Java. It searches the notes, reads the slice's own files once for their proofs and
 * gross sums, gathers the rows that were found, and judges the {@link PlainIds}. It adds nothing to a recount, so it may fail anywhere.
 */
final class NotedSlice {
    /** Its ids have more rows than the memory holds. */
    static final class TooLargeException extends RuntimeException {
        TooLargeException() {
            super("the ids of one segment have more rows than recount.memory holds");
        }
    }

    /** Each search opens every note, and has filters of 8 bytes a key. */
    private static final int KEYS_A_SEARCH = 1 << 20;

    private static final int EARLIER_KEYS_A_KEY = 128;

    /** With a wanted row in so many, most pages are read. */
    private static final int ROWS_TO_READ_AHEAD = 500;

    private final SliceRules rules;
    private final List<NotedFile> files;
    private final ProvenArchive archive;
    private final RecountWorkers workers;
    private final long maxBytes;
    private final GrossSources sources;
    private final Map<SegmentFiles.File, FileContents> contents = new ConcurrentHashMap<>();
    private final RecountedSums gross = new RecountedSums();
    private final Map<Kind, Path> left = new EnumMap<>(Kind.class);
    private long rowsLeft;

    /** @param maxBytes for the gathered rows */
    NotedSlice(
            SliceRules rules,
            List<NotedFile> files,
            ProvenArchive archive,
            RecountWorkers workers,
            long maxBytes,
            GrossSources sources) {
        this.rules = rules;
        this.files = files;
        this.archive = archive;
        this.workers = workers;
        this.maxBytes = maxBytes;
        this.sources = sources;
    }

    /** Fills the tables {@code corrections}, {@code matches} and {@code gross}, and writes the rows of the other ids to the scratch. */
    void judge(Database database, OldRowFinder old, Scratch scratch) {
        try (GatheredRows rows = new GatheredRows(files, search(), maxBytes)) {
            // The slice's own files are last, and take longest.
            workers.run(files.size(), number -> read(files.size() - 1 - number, rows));
            PlainIds plain = new PlainIds(rows, rules, old);
            plain.load(database);
            for (Kind kind : Kind.values()) {
                writeLeft(kind, rows, plain, database, scratch.resolve("left-" + kind.label()));
            }
        }
        database.execute(
                "CREATE TABLE gross (source VARCHAR, event_time_ms BIGINT, clicks BIGINT, cost_micros BIGINT)");
        sources.load(database);
    }

    long toMs() {
        return rules.toMs();
    }

    List<SegmentFiles.File> filesRead() {
        return files.stream().map(NotedFile::file).toList();
    }

    /** Of the slice's own files. */
    Map<SegmentFiles.File, FileContents> contents() {
        return contents;
    }

    RecountedSums gross() {
        return gross;
    }

    boolean hasAllSources() {
        return sources.hasAll();
    }

    /** A Parquet file for each kind that has rows for the SQL, with their segments' numbers. */
    Map<Kind, Path> left() {
        return left;
    }

    long rowsLeft() {
        return rowsLeft;
    }

    private List<RepeatSearch.Found> search() {
        long ownRows = files.stream()
                .filter(file -> file.role() != NotedFile.Role.EARLIER)
                .mapToLong(file -> file.note().size())
                .sum();
        if (ownRows > maxBytes / Long.BYTES) {
            throw new TooLargeException();
        }
        // The more earlier keys pass a filter, the emptier it must be.
        long allRows = files.stream().mapToLong(file -> file.note().size()).sum();
        long keys = Math.max(ownRows, allRows / EARLIER_KEYS_A_KEY);
        int ranges = Math.clamp(
                Math.ceilDiv(keys, (long) KEYS_A_SEARCH * workers.threads()) * workers.threads(), 1, Note.PARTS);
        // Beside those that count, some pass the filter by chance, and a file with a backfill is taken whole.
        int maxCandidates = Math.toIntExact(maxBytes / GatheredRows.BYTES_A_ROW + keys / ranges);
        RepeatSearch.Found[] found = new RepeatSearch.Found[ranges];
        AtomicLong bytes = new AtomicLong();
        workers.run(ranges, range -> {
            found[range] = new RepeatSearch(
                            files, range * Note.PARTS / ranges, (range + 1) * Note.PARTS / ranges, keys, maxCandidates)
                    .find();
            if (bytes.addAndGet((long) found[range].keys().length * GatheredRows.BYTES_A_ROW) > maxBytes) {
                throw new TooLargeException();
            }
        });
        return List.of(found);
    }

    private void read(int number, GatheredRows rows) throws IOException {
        NotedFile file = files.get(number);
        if (file.segment().overlaps(rules.fromMs(), rules.toMs() - 1)) {
            try (FileCursor cursor = new FileCursor(archive.checked(file.file()), true)) {
                readWhole(number, cursor, rows.new Reader(number, cursor));
            }
        } else if (rows.wantedOf(number) > 0) {
            boolean readsAhead = rows.wantedOf(number) > file.note().size() / ROWS_TO_READ_AHEAD;
            try (FileCursor cursor = new FileCursor(archive.unchecked(file.file()), readsAhead)) {
                rows.new Reader(number, cursor).readAll();
            }
        }
    }

    private void readWhole(int number, FileCursor cursor, GatheredRows.Reader gathering) throws IOException {
        NotedFile file = files.get(number);
        FileProof proof = new FileProof(cursor, archive.shard());
        GrossSums sums = file.kind() == Kind.ATTEMPTS ? new GrossSums(cursor, rules, sources) : null;
        for (int first = 0, end; first < cursor.rows(); first = end) {
            end = cursor.rows();
            for (ColumnCursor column : cursor.columns()) {
                var _ = column.seek(first, cursor.rows());
                end = Math.min(end, column.endRow);
            }
            proof.add(first, end - first);
            if (sums != null) {
                sums.add(first, end - first);
            }
            gathering.readUpTo(end);
        }
        if (proof.noteSum() != file.note().sum()) {
            throw new Note.WrongException(file.note().path(), "has other ids than its file");
        }
        contents.put(file.file(), proof.contents());
        if (sums != null) {
            sums.addTo(gross);
        }
    }

    private void writeLeft(Kind kind, GatheredRows rows, PlainIds plain, Database database, Path path) {
        List<Field> fields = kind.judgedColumns().stream()
                .map(column -> Field.of(kind, column))
                .toList();
        database.execute("CREATE OR REPLACE TABLE left_rows AS SELECT %s, 0::BIGINT AS segment FROM %s"
                .formatted(String.join(", ", kind.judgedColumns()), kind.noRows()));
        database.append(
                "left_rows",
                into -> plain.forEachLeft(row -> {
                    if (rows.file(row).kind() == kind) {
                        @Nullable Object[] values = new Object[fields.size() + 1];
                        Arrays.setAll(
                                values,
                                i -> i < fields.size()
                                        ? rows.value(row, fields.get(i))
                                        : rows.file(row).segment().number());
                        into.accept(values);
                    }
                }));
        long count = database.number("SELECT count(*) FROM left_rows");
        rowsLeft += count;
        if (count > 0) {
            database.execute("COPY left_rows TO " + Database.literal(path) + " (FORMAT parquet)");
            left.put(kind, path);
        }
        database.execute("DROP TABLE left_rows");
    }
}
