package clickledger.storage.archive;

import clickledger.core.clicks.archive.*;
import clickledger.core.clicks.ids.*;
import clickledger.core.io.*;
import clickledger.core.io.FileStore;
import clickledger.core.model.*;
import clickledger.core.replica.ShardId;
import clickledger.storage.disk.DiskFileStore;
import java.io.ByteArrayOutputStream;
import java.nio.*;
import java.nio.file.*;
import java.sql.*;
import java.util.*;
import org.apache.parquet.format.*;
import org.duckdb.*;

/**
 * Stores the rows of one real segment in each form, and times its readers. All reads are from the page cache, on one thread.
 * Times are the whole process's CPU, three times after two rounds of warming. readers.sh runs it.
 */
public class Readers {
    /** Every column is read, and the answer must be the same for each form. */
    static final String SCAN = "SELECT count(*) || ' ' || bit_xor(hash(position, click_id, advertiser_id, ad_id, event_time_ms, cost_micros, source)) FROM ";

    static final long STAMP_MS = 1_800_000_000_000L;
    static final ParquetArchive FORMAT = new ParquetArchive();
    static final List<Attempt> ROWS = new ArrayList<>();
    static DiskFileStore store;
    static String answer;

    interface Work {
        void run() throws Exception;
    }

    public static void main(String[] args) throws Exception {
        Path source = Path.of(args[0]);
        store = new DiskFileStore(Path.of(args[1]));
        FORMAT.open(new DiskFileStore(source.getParent()), segmentOf(new FileRef(source.getFileName().toString(), Files.size(source), 1)))
                .scan(new RawSegment.Visitor() {
                    public void attempt(long position, long stampMs, AttemptRows row) {
                        ROWS.add(row.toAttempt());
                    }

                    public void verdict(long position, long stampMs, Verdict verdict) {}
                });
        Properties settings = new Properties();
        settings.setProperty("threads", "1");
        DuckDBConnection duck = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", settings);
        ArchivedSegment today = FORMAT.write(store, ShardId.click(0), inEntries(20_000), null, true);
        report("today", today);
        scan(duck, today.attempts().ref().name());
        for (int entryRows : new int[] {20_000, 830, 83}) {
            ArchivedSegment once = writeOnce(entryRows);
            report(Once.MODE + " in entries of " + entryRows, once);
            if (Once.PAGES) {
                scan(duck, withOneFooter(once.attempts()));
            } else if (entryRows == 20_000) {
                convert(duck, once);
            }
        }
    }

    static ArchivedSegment segmentOf(FileRef file) {
        return new ArchivedSegment(0, 0, 0, 0, new ArchiveFile(file, "", ROWS.size(), 0, 0), null);
    }

    /** Three gateways each bring a third of an entry. */
    static byte[] entry(int first, int rows) {
        ByteArrayOutputStream blocks = new ByteArrayOutputStream();
        int end = Math.min(ROWS.size(), first + rows);
        for (int at = first, third = Math.ceilDiv(rows, 3); at < end; at += third) {
            blocks.writeBytes(AttemptRows.pack(ROWS.subList(at, Math.min(end, at + third))));
        }
        return blocks.toByteArray();
    }

    static RawSegment inEntries(int rows) {
        return rawSegment(visitor -> {
            for (int first = 0; first < ROWS.size(); first += rows) {
                visitor.attempts(first, STAMP_MS + first / rows * 10, new AttemptRows(entry(first, rows)));
            }
        });
    }

    static RawSegment rawSegment(java.util.function.Consumer<RawSegment.Visitor> scan) {
        return new RawSegment() {
            public SegmentInfo info() {
                return new SegmentInfo(0, 0, ROWS.size(), 0, STAMP_MS, STAMP_MS);
            }

            public void scan(Visitor visitor) {
                scan.accept(visitor);
            }
        };
    }

    static ArchivedSegment writeOnce(int rows) {
        Once.OpenFile open = new Once.OpenFile();
        try (FileStore.Sink sink = store.create("once-" + rows)) {
            for (int first = 0; first < ROWS.size(); first += rows) {
                byte[] blocks = entry(first, rows);
                EntryDigest digest = new BlockDigest().of(new AttemptRows(blocks));
                ByteWriter out = new ByteWriter(0);
                out.write(blocks, 0, blocks.length);
                long stampMs = STAMP_MS + first / rows * 10;
                open.wrap(out, 0, first, stampMs, digest, first + rows >= ROWS.size());
                byte[] entry = out.toArray();
                open.applied(entry, Once.Trailer.of(entry, entry.length), true, 0, first, stampMs, digest);
                sink.write(entry, 0, entry.length - Once.Trailer.BYTES);
            }
            return segmentOf(sink.finish());
        }
    }

    /** The file that pages would really make: the entries' row groups without their own footers, and one footer for all. */
    static String withOneFooter(ArchiveFile file) throws Exception {
        PieceFile pieces = PieceFile.of(store, file);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(ParquetLayout.magic());
        FileMetaData all = null;
        List<RowGroup> groups = new ArrayList<>();
        for (int piece = 0; piece < pieces.count(); piece++) {
            int length = pieces.length(piece);
            byte[] bytes = new StoredFile(store, file.ref()).read(pieces.starts.getInt(piece), length).array();
            int footerAt = length - 8 - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(length - 8);
            all = Util.readFileMetaData(new java.io.ByteArrayInputStream(bytes, footerAt, length - footerAt));
            long shift = out.size() - 4;
            for (RowGroup group : all.getRow_groups()) {
                for (ColumnChunk chunk : group.getColumns()) {
                    ColumnMetaData column = chunk.getMeta_data();
                    column.setData_page_offset(column.getData_page_offset() + shift);
                    if (column.isSetDictionary_page_offset()) {
                        column.setDictionary_page_offset(column.getDictionary_page_offset() + shift);
                    }
                    // The offset index stays for its size, but its offsets are the entry's own.
                    chunk.unsetOffset_index_offset();
                    chunk.unsetOffset_index_length();
                }
                groups.add(group);
            }
            out.write(bytes, 4, footerAt - 4);
        }
        int footerAt = out.size();
        Util.writeFileMetaData(all.setRow_groups(groups).setNum_rows(ROWS.size()), out);
        out.writeBytes(ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(out.size() - footerAt).array());
        out.writeBytes(ParquetLayout.magic());
        String name = file.ref().name() + ".parquet";
        Files.write(store.directory().resolve(name), out.toByteArray());
        System.out.printf("  with one footer: %.1f bytes a row%n", out.size() / (double) ROWS.size());
        return name;
    }

    static void report(String form, ArchivedSegment segment) throws Exception {
        System.out.printf("%s: %.1f bytes a row%n", form, segment.attempts().ref().sizeBytes() / (double) ROWS.size());
        int[] rows = new SplittableRandom(1).ints(30_000, 0, ROWS.size()).toArray();
        time("a retry's id, us", rows.length * 1000L, () -> {
            for (int row : rows) {
                require(FORMAT.open(store, segment).idAt(row).equals(ROWS.get(row).clickId()));
            }
        });
        time("a void's id and click, us", rows.length * 1000L, () -> {
            for (int row : rows) {
                ArchivedRows.Reader reader = FORMAT.open(store, segment);
                require(reader.idAt(row).equals(ROWS.get(row).clickId()) && reader.clickAt(row).costMicros() == ROWS.get(row).costMicros());
            }
        });
    }

    static void scan(Connection duck, String name) throws Exception {
        time("DuckDB scans it, ns a row", ROWS.size(), () -> query(duck, "'" + store.directory().resolve(name) + "'"));
    }

    static void convert(DuckDBConnection duck, ArchivedSegment blocks) throws Exception {
        RawSegment rows = rawSegment(visitor -> FORMAT.open(store, blocks).scan(visitor));
        ArchivedSegment[] made = new ArchivedSegment[1];
        time("to Parquet on disk by the fast path's writer, ns a row", ROWS.size(), () -> made[0] = FORMAT.write(store, ShardId.click(0), rows, null, true));
        time("checking that, ns a row", ROWS.size(), () -> FORMAT.digest(store, made[0]));
        time("checking the blocks, ns a row", ROWS.size(), () -> {
            try {
                FORMAT.digest(store, blocks);
            } catch (DamagedFileException _) {
                // Its last step compares the hash, which this segment's line lacks.
            }
        });
        time("into DuckDB by its appender, ns a row", ROWS.size(), () -> {
            try (Statement sql = duck.createStatement()) {
                sql.execute("CREATE OR REPLACE TABLE attempts(position BIGINT, stamp_ms BIGINT, click_id VARCHAR, advertiser_id BIGINT,"
                        + " ad_id BIGINT, event_time_ms BIGINT, cost_micros BIGINT, source VARCHAR)");
            }
            try (DuckDBAppender out = duck.createAppender("attempts")) {
                rows.scan(new RawSegment.Visitor() {
                    public void attempt(long position, long stampMs, AttemptRows row) {
                        try {
                            out.beginRow().append(position).append(stampMs).append(ClickIds.unpack(row.array(), row.start()))
                                    .append(row.advertiserId()).append(row.adId()).append(row.eventTimeMs())
                                    .append(row.costMicros()).append(row.source()).endRow();
                        } catch (SQLException e) {
                            throw new IllegalStateException(e);
                        }
                    }

                    public void verdict(long position, long stampMs, Verdict verdict) {}
                });
            }
        });
        query(duck, "attempts");
        time("DuckDB writes that as Parquet, ns a row", ROWS.size(), () -> {
            try (Statement sql = duck.createStatement()) {
                sql.execute("COPY attempts TO '" + store.directory().resolve("duck.parquet") + "' (COMPRESSION zstd, COMPRESSION_LEVEL 1)");
            }
        });
    }

    static void query(Connection duck, String table) throws SQLException {
        try (Statement sql = duck.createStatement();
                ResultSet result = sql.executeQuery(SCAN + table)) {
            result.next();
            answer = answer == null ? result.getString(1) : answer;
            require(answer.equals(result.getString(1)));
        }
    }

    static void time(String what, long divisor, Work work) throws Exception {
        var system = (com.sun.management.OperatingSystemMXBean) java.lang.management.ManagementFactory.getOperatingSystemMXBean();
        List<String> times = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            long before = system.getProcessCpuTime();
            work.run();
            times.add("%.1f".formatted((system.getProcessCpuTime() - before) / (double) divisor));
        }
        System.out.println("  " + what + ": " + String.join(", ", times.subList(2, 5)));
    }

    static void require(boolean holds) {
        if (!holds) {
            throw new AssertionError();
        }
    }
}
