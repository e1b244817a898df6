package clickledger.storage.archive;

import static clickledger.storage.archive.ReleasedBytesTest.listedAs;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import clickledger.blocks.Digests;
import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ArchivedRows.Row;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ParquetArchiveTest {
    private static final long START_MS = 1_799_150_400_000L;

    private final ParquetArchive format = new ParquetArchive();
    private final MemoryFileStore store = new MemoryFileStore();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 256, 257, 1023, 1024, 1025, 131_072, 140_000})
    void ourReaderAndDuckDbBothReadBackEveryField(int attempts) throws Exception {
        SampleSegment rows = awkwardRows(attempts, attempts);
        ArchivedSegment segment = write(rows);

        for (SampleSegment read : List.of(scan(segment), readWithDuckDb(segment))) {
            assertThat(read.attempts).isEqualTo(rows.attempts);
            assertThat(read.verdicts).isEqualTo(rows.verdicts);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 70_000})
    void pagesOfEveryShapeAreReadInOrderAndSingly(int attempts) throws Exception {
        SampleSegment rows = ChangingRows.of(attempts, attempts);

        ArchivedSegment segment = write(rows);

        for (SampleSegment read : List.of(scan(segment), readWithDuckDb(segment))) {
            assertThat(read.attempts).isEqualTo(rows.attempts);
            assertThat(read.verdicts).isEqualTo(rows.verdicts);
        }
        ArchivedRows.Reader shared = format.open(store, segment);
        SplittableRandom random = new SplittableRandom(attempts);
        for (int i = 0; i < attempts; i += 13) {
            Row row = rows.attempts.get(Math.max(0, i - random.nextInt(600)));
            assertThat(shared.attemptAt(row.position())).isEqualTo(row);
            assertThat(format.open(store, segment).idAt(row.position()))
                    .isEqualTo(row.attempt().clickId());
        }
    }

    @Test
    void onlyRandomUuidsGetTheFixedCode() throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < 40_000; i++) {
            UUID id = new UUID(i < 16_384 ? 7 : random.nextLong(), random.nextLong());
            rows.add(START_MS, new Attempt(id.toString(), 1, 1, START_MS, 1, null));
        }
        rows.add(START_MS, new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, ""));

        ArchivedSegment segment = write(rows);

        byte[] bytes = store.bytes(segment.attempts().ref().name());
        assertThat(IntStream.range(0, bytes.length).filter(at -> UuidPage.is(bytes, at, bytes.length)))
                .hasSize((40_000 - 16_384) / UuidPage.ROWS);
        assertThat(readWithDuckDb(segment).attempts).isEqualTo(rows.attempts);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5000, 140_000})
    void theFilesDigestIsThatOfTheLoggedRows(int attempts) {
        SampleSegment rows = ChangingRows.of(attempts, attempts);
        SplittableRandom random = new SplittableRandom(attempts);
        long logged = 0;
        for (int from = 0, to; from < attempts; from = to) {
            // An entry's attempts have consecutive positions.
            to = from + 1;
            while (to < attempts
                    && rows.attempts.get(to).position()
                            == rows.attempts.get(to - 1).position() + 1
                    && random.nextInt(1000) > 0) {
                to++;
            }
            logged += digestAsLogged(rows.attempts.subList(from, to));
        }

        assertThat(format.digest(store, write(rows)).attempts()).isEqualTo(logged);
    }

    private static long digestAsLogged(List<Row> rows) {
        EntryDigest entry = EntryDigest.of(
                new AttemptRows(AttemptRows.pack(rows.stream().map(Row::attempt).toList())));
        long stamps = rows.stream()
                .mapToLong(row ->
                        Digests.ofValue(Digests.code("stamp_ms"), row.stampMs()) * Digests.weight(row.position()))
                .sum();
        return stamps + entry.sum() * Digests.weight(rows.getFirst().position()) + 2 * entry.indexedSum();
    }

    @Test
    void theCheckNoticesDamageToAnyByte() {
        ArchivedSegment segment = write(ChangingRows.of(4, 40));
        RowsDigest sound = format.digest(store, segment);
        byte[] bytes = store.bytes(segment.attempts().ref().name());

        for (int at = 0; at < bytes.length; at++) {
            bytes[at] ^= (byte) (1 << (at % 8));
            assertThatThrownBy(() -> format.digest(store, segment)).isInstanceOf(DamagedFileException.class);
            bytes[at] ^= (byte) (1 << (at % 8));
        }
        assertThat(format.digest(store, segment)).isEqualTo(sound);
    }

    /** A bit flipped after the writer took the hash, and the checker has written the right file over its copy meanwhile. */
    @Test
    void theCheckRefusesTheRightBytesUnderTheChecksumOfWrongOnes() {
        ArchivedSegment right = write(ChangingRows.of(4, 40));
        ArchiveFile file = right.attempts();
        FileRef ref = new FileRef(
                file.ref().name(), file.ref().sizeBytes(), file.ref().crc32c() ^ 1);
        ArchivedSegment wrong = new ArchivedSegment(
                right.number(),
                right.firstPosition(),
                right.firstStampMs(),
                right.lastStampMs(),
                new ArchiveFile(ref, file.sha256(), file.rows(), file.minEventTimeMs(), file.maxEventTimeMs()),
                right.verdicts());

        assertThatThrownBy(() -> format.digest(store, wrong)).hasMessageContaining("another CRC-32C");
    }

    @Test
    void columnsThatAreAllNullOrAllEmptyAreReadable() throws Exception {
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < 2500; i++) {
            rows.add(START_MS, new Attempt("c" + i, 1, 1, START_MS, 0, i < 1024 ? "" : null));
            rows.add(START_MS, new FraudVerdict("v", "c" + i, FraudVerdict.Action.VOID, null, null, ""));
        }
        ArchivedSegment segment = write(rows);

        for (SampleSegment read : List.of(scan(segment), readWithDuckDb(segment))) {
            assertThat(read.attempts).isEqualTo(rows.attempts);
            assertThat(read.verdicts).isEqualTo(rows.verdicts);
        }
    }

    @Test
    void sourcesThatOutgrowTheirDictionaryAreReadable() throws Exception {
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < 140_000; i++) {
            String source = i < 1024 || i % 7 == 0 ? null : "https://example.org/" + (i < 135_000 ? i : i % 3);
            rows.add(START_MS, new Attempt("c" + i, 1, 1, START_MS, 0, source));
        }
        rows.add(START_MS, new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, ""));
        ArchivedSegment segment = write(rows);

        for (SampleSegment read : List.of(scan(segment), readWithDuckDb(segment))) {
            assertThat(read.attempts).isEqualTo(rows.attempts);
        }
    }

    @Test
    void wideIdsThatRepeatGetADictionary() throws Exception {
        SampleSegment rows = wideIds(140_000, 20_000);
        ArchivedSegment old =
                new ParquetArchive().write(store, ShardId.click(3), rows, null, Set.of(ParquetLayout.FORMAT_3));
        ArchivedSegment segment = write(rows);

        assertThat(old.attempts().ref().sizeBytes() - segment.attempts().ref().sizeBytes())
                .isGreaterThan(9L * 140_000);
        assertThat(format.digest(store, segment)).isEqualTo(format.digest(store, old));
        assertThat(format.write(store, ShardId.click(3), rows, old)).isEqualTo(old);
        assertThat(format.write(store, ShardId.click(3), rows, segment)).isEqualTo(segment);
        for (SampleSegment read : List.of(scan(segment), readWithDuckDb(segment))) {
            assertThat(read.attempts).isEqualTo(rows.attempts);
        }
        for (int i = 0; i < rows.attempts.size(); i += 37) {
            Row row = rows.attempts.get(i);
            assertThat(format.open(store, segment).attemptAt(row.position())).isEqualTo(row);
        }
    }

    @Test
    void noDamageMakesADictionaryGiveAnotherId() {
        SampleSegment rows = wideIds(1000, 150);
        ArchivedSegment segment = write(rows);
        byte[] bytes = store.bytes(segment.attempts().ref().name());
        Row row = rows.attempts.getLast();

        for (int bit = 0; bit < Byte.SIZE * bytes.length; bit += 5) {
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThatThrownBy(() -> format.digest(store, segment)).isInstanceOf(DamagedFileException.class);
            Row read;
            try {
                read = new ParquetArchive().open(store, segment).attemptAt(row.position());
            } catch (DamagedFileException _) {
                read = row;
            }
            assertThat(read).as("bit %d", bit).isEqualTo(row);
            bytes[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        }
    }

    private static SampleSegment wideIds(int attempts, int ads) {
        SplittableRandom random = new SplittableRandom(1);
        long[] ids = random.longs(ads, 1, Long.MAX_VALUE).toArray();
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < attempts; i++) {
            int ad = random.nextInt(ads);
            rows.add(START_MS, new Attempt("c" + i, ids[ad / 7], ids[ad], START_MS, 1, null));
        }
        rows.add(START_MS, new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, ""));
        return rows;
    }

    @Test
    void theManifestLineDescribesTheFiles() throws Exception {
        SampleSegment rows = new SampleSegment();
        rows.add(START_MS, new Attempt("a", 1, 2, START_MS - 9, 3, null));
        rows.add(START_MS + 5, new Attempt("b", 1, 2, START_MS + 4, 3, null));
        ArchivedSegment segment = write(rows);

        String name = store.list().getFirst();
        String sha256 =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(store.bytes(name)));
        assertThat(store.list()).containsExactly("attempts-click-3-0000000007-" + sha256.substring(0, 16) + ".parquet");
        assertThat(ArchiveNames.segmentOf(name)).hasValue(7);
        ArchiveFile file = new ArchiveFile(segment.attempts().ref(), sha256, 2, START_MS - 9, START_MS + 4);
        assertThat(segment)
                .isEqualTo(new ArchivedSegment(7, SampleSegment.FIRST_POSITION, START_MS, START_MS + 5, file, null));
    }

    @Test
    void equalRowsGiveEqualFiles() {
        assertThat(write(awkwardRows(1, 5000))).isEqualTo(write(awkwardRows(1, 5000)));
        assertThat(store.list()).hasSize(2);
    }

    /** Formats 1 and 2. Replicas of different releases can repair each other's files from raw rows only while this holds. */
    @ParameterizedTest
    @CsvSource({
        "dfc960f36c864fc5f80e739cae44567b6bb16e9f0abd3cf1f91c1f893620d5b1,"
                + "9f9aa1cd41a6ed816370a81db4be26e0b6d0c50d61f15447924dd8f4912c97a5",
        "11e6396c1963b2bcb9e5fb24f7e12ebd3be281bb6caeaf40519dcf392c40fa98,"
                + "3f0118099679a65d3ff38529f5bdf62b82d33668d3c3e28793f4931e375b28a2"
    })
    void aFileThatAnyReleaseListedIsMadeAgainAndRead(String attemptsHash, String verdictsHash) {
        SampleSegment rows = awkwardRows(1, 5000);
        ArchivedSegment listed = new ArchivedSegment(7, 0, 0, 0, listedAs(attemptsHash), listedAs(verdictsHash));

        ArchivedSegment made = format.write(store, ShardId.click(3), rows, listed);

        assertThat(store.list())
                .containsExactly(
                        "attempts-click-3-0000000007-" + attemptsHash.substring(0, 16) + ".parquet",
                        "verdicts-click-3-0000000007-" + verdictsHash.substring(0, 16) + ".parquet");
        assertThat(scan(made).attempts).isEqualTo(rows.attempts);
    }

    @Test
    void scatteredPositionsAreFoundAmongBurstsOfVerdicts() {
        SampleSegment rows = awkwardRows(2, 140_000);
        for (int i = 0; i < 50_000; i++) {
            rows.add(2 * START_MS, new FraudVerdict("v" + i, "c", FraudVerdict.Action.VOID, null, null, "rule"));
        }
        rows.add(2 * START_MS, new Attempt("last", 1, 1, START_MS, 1, null));
        ArchivedSegment segment = write(rows);
        SplittableRandom random = new SplittableRandom(2);
        List<Row> wanted = rows.attempts.stream()
                .filter(row -> random.nextInt(500) == 0 || row.stampMs() == 2 * START_MS)
                .toList();

        long[] positions = wanted.stream().mapToLong(Row::position).toArray();
        assertThat(attemptsAt(segment, positions)).isEqualTo(wanted);
        long[] verdict = {rows.verdicts.getFirst().position()};
        assertThatThrownBy(() -> attemptsAt(segment, verdict)).hasMessageContaining("has no attempt at");
    }

    @Test
    void singleFieldsAreThoseOfTheRow() {
        SampleSegment rows = awkwardRows(4, 3000);
        ArchivedRows.Reader reader = format.open(store, write(rows));

        for (Row row : rows.attempts.reversed()) {
            Attempt sent = row.attempt();
            long stampMs = row.stampMs();
            assertThat(reader.idAt(row.position())).isEqualTo(sent.clickId());
            assertThat(reader.stampAt(row.position())).isEqualTo(stampMs);
            assertThat(reader.clickAt(row.position()))
                    .isEqualTo(new KnownClick(
                            sent.advertiserId(), sent.adId(), sent.eventTimeMs(), sent.costMicros(), stampMs));
        }
    }

    @Test
    void aSearchMayBeginAndEndAtAnyPosition() {
        SampleSegment rows = new SampleSegment();
        List<Long> attempts = new ArrayList<>();
        List<Long> verdicts = new ArrayList<>();
        for (char kind : "vvaavavvvaaav".toCharArray()) {
            if (kind == 'a') {
                rows.add(START_MS, new Attempt("c", 1, 1, START_MS, 1, "s"));
                attempts.add(rows.attempts.getLast().position());
            } else {
                rows.add(START_MS, new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, "rule"));
                verdicts.add(rows.verdicts.getLast().position());
            }
        }
        ArchivedRows.Reader reader = format.open(store, write(rows));
        ClickFilter filter = new ClickFilter(null, null, "s", 0, Long.MAX_VALUE);
        long[] borders = LongStream.rangeClosed(
                        SampleSegment.FIRST_POSITION, rows.info().endPosition())
                .toArray();

        for (long from : borders) {
            for (long end : borders) {
                Predicate<Long> within = position -> position >= from && position < end;
                assertThat(reader.attempts(filter, from, end, 99).rows().stream()
                                .map(Row::position))
                        .containsExactlyElementsOf(
                                attempts.stream().filter(within).toList());
                assertThat(reader.verdicts(from, end, 99).rows().stream().map(row -> row.position()))
                        .containsExactlyElementsOf(
                                verdicts.stream().filter(within).toList());
            }
        }
    }

    @Test
    void metadataThatWasReadDamagedIsReadAgainAfterTheRepair() {
        SampleSegment rows = awkwardRows(5, 10);
        ArchivedSegment segment = write(rows);
        Row first = rows.attempts.getFirst();
        byte[] bytes = store.bytes(segment.attempts().ref().name());

        for (int at = 0; at < bytes.length; at++) {
            ParquetArchive caching = new ParquetArchive();
            bytes[at] ^= 4;
            var _ = catchThrowableOfType(
                    DamagedFileException.class,
                    () -> caching.open(store, segment).attemptAt(first.position()));
            bytes[at] ^= 4;
            assertThat(caching.open(store, segment).attemptAt(first.position())).isEqualTo(first);
        }
    }

    @Test
    void alsoIfTheFirstReaderMetNoDamageInItsOwnColumn() {
        SampleSegment rows = awkwardRows(5, 10);
        ArchivedSegment segment = write(rows);
        Row first = rows.attempts.getFirst();
        byte[] bytes = store.bytes(segment.attempts().ref().name());

        for (int at = 0; at < bytes.length; at++) {
            ParquetArchive caching = new ParquetArchive();
            bytes[at] ^= 4;
            var _ = catchThrowableOfType(
                    DamagedFileException.class,
                    () -> caching.open(store, segment).stampAt(first.position()));
            bytes[at] ^= 4;
            assertThat(caching.open(store, segment).attemptAt(first.position())).isEqualTo(first);
        }
    }

    @Test
    void noFlippedBitGivesAWrongRow() {
        SampleSegment rows = new SampleSegment();
        for (int i = 0; i < 1030; i++) {
            rows.add(START_MS + i, new Attempt("c" + i % 10, 1 + i % 2, 2, START_MS, 3, i % 2 == 0 ? "s" : null));
        }
        ArchivedSegment segment = write(rows);
        List<Row> wanted = List.of(rows.attempts.getFirst(), rows.attempts.getLast());
        long[] positions = wanted.stream().mapToLong(Row::position).toArray();
        byte[] bytes = store.bytes(segment.attempts().ref().name());
        int noticed = 0;

        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
            try {
                assertThat(attemptsAt(segment, positions)).isEqualTo(wanted);
            } catch (DamagedFileException expected) {
                noticed++;
            }
            bytes[bit / 8] ^= (byte) (1 << bit % 8);
        }

        assertThat(noticed).isGreaterThan(4 * bytes.length);
    }

    @Test
    void aNewerFormatIsRefusedByName() {
        ArchivedSegment segment = write(awkwardRows(3, 10));
        byte[] bytes = store.bytes(segment.attempts().ref().name());
        int key = new String(bytes, ISO_8859_1).indexOf(ParquetLayout.FORMAT_KEY);
        bytes[new String(bytes, ISO_8859_1).indexOf('4', key)] = '9';

        assertThatThrownBy(() -> scan(segment)).hasMessageContaining("archive format 9");
    }

    private ArchivedSegment write(SampleSegment rows) {
        return format.write(store, ShardId.click(3), rows, null);
    }

    /** With nothing cached. */
    private List<Row> attemptsAt(ArchivedSegment segment, long[] positions) {
        return Arrays.stream(positions)
                .mapToObj(new ParquetArchive().open(store, segment)::attemptAt)
                .toList();
    }

    private SampleSegment scan(ArchivedSegment segment) {
        SampleSegment read = new SampleSegment();
        format.open(store, segment).scan(read);
        return read;
    }

    private static SampleSegment awkwardRows(long seed, int attempts) {
        SplittableRandom random = new SplittableRandom(seed);
        SampleSegment rows = new SampleSegment();
        long stampMs = START_MS;
        String[] texts = {null, "", "pub-88", "=1+1", "é€😀".repeat(40)};
        for (int i = 0; i < attempts; i++) {
            stampMs += random.nextInt(3);
            String id = switch (random.nextInt(4)) {
                case 0 -> " ~\"".repeat(42) + "ab";
                case 1 -> Integer.toString(i);
                default -> new UUID(random.nextLong(), random.nextLong()).toString();
            };
            long advertiser = random.nextBoolean() ? 1 : Long.MAX_VALUE - random.nextInt(9);
            long eventTimeMs = random.nextInt(9) == 0 ? random.nextLong() : stampMs - random.nextInt(86_400_000);
            long cost = random.nextLong(1_000_000_000_001L);
            String text = texts[random.nextInt(texts.length)];
            rows.add(stampMs, new Attempt(id, advertiser, random.nextLong(1, Long.MAX_VALUE), eventTimeMs, cost, text));
            if (i % 50 == 0) {
                FraudVerdict.Action action =
                        random.nextBoolean() ? FraudVerdict.Action.VOID : FraudVerdict.Action.RETRACT;
                rows.add(
                        stampMs,
                        new FraudVerdict(
                                "v" + i,
                                id,
                                action,
                                text,
                                i % 3 == 0 ? null : eventTimeMs,
                                "admin",
                                i % 7 == 0 ? null : advertiser,
                                texts[i / 50 % texts.length],
                                1 + i / 50 % 2));
            }
        }
        return rows;
    }

    private SampleSegment readWithDuckDb(ArchivedSegment segment) throws IOException, SQLException {
        SampleSegment read = new SampleSegment();
        try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:;async_threads=0;threads=1");
                Statement sql = duckDb.createStatement()) {
            try (ResultSet row = sql.executeQuery(selectAll(segment.attempts()))) {
                while (row.next()) {
                    Attempt attempt = new Attempt(
                            row.getString("click_id"),
                            row.getLong("advertiser_id"),
                            row.getLong("ad_id"),
                            row.getLong("event_time_ms"),
                            row.getLong("cost_micros"),
                            row.getString("source"));
                    read.attempts.add(new Row(row.getLong("position"), row.getLong("stamp_ms"), attempt));
                }
            }
            try (ResultSet row = sql.executeQuery(selectAll(segment.verdicts()))) {
                while (row.next()) {
                    FraudVerdict verdict = new FraudVerdict(
                            row.getString("verdict_id"),
                            row.getString("click_id"),
                            FraudVerdict.Action.valueOf(row.getString("action").toUpperCase(Locale.ROOT)),
                            row.getString("reason"),
                            (Long) row.getObject("event_time_ms"),
                            row.getString("author"),
                            (Long) row.getObject("advertiser_id"),
                            row.getString("public_reason"),
                            row.getInt("rules_version"));
                    read.verdict(row.getLong("position"), row.getLong("stamp_ms"), verdict);
                }
            }
        }
        return read;
    }

    private String selectAll(ArchiveFile file) throws IOException {
        Path path = Files.write(
                folder.resolve(file.ref().name()), store.bytes(file.ref().name()));
        return "SELECT * FROM '" + path + "' ORDER BY position";
    }
}
