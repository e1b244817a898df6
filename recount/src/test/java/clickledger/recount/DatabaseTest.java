package clickledger.recount;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.duckdb.DuckDBColumnType.BIGINT;
import static org.duckdb.DuckDBColumnType.VARCHAR;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatabaseTest {
    /** So late that the first rows have long been handed out. */
    private static final String FAILS_LATE =
            "SELECT if(range = 5000000, error('failed half way'), range)::BIGINT AS n FROM range(10000000)";

    private Database database;

    @BeforeEach
    void open(@TempDir Path folder) {
        database = new Database(new Limits(2, 256 << 20, 0), folder);
    }

    @AfterEach
    void close() {
        database.close();
    }

    @Test
    void anErrorInTheMiddleOfAResultReachesTheCaller() {
        assertThatThrownBy(() -> database.query(FAILS_LATE, _ -> {})).hasMessageContaining("failed half way");
        assertThatThrownBy(() -> database.streamChunks(FAILS_LATE, 10_000_000, _ -> {}))
                .isInstanceOf(EngineException.class);
        AtomicLong rows = new AtomicLong();
        assertThatThrownBy(() -> database.stream(FAILS_LATE, _ -> rows.incrementAndGet()));
        assertThat(rows).hasPositiveValue();
    }

    @Test
    void soDoesOneInTheMiddleOfAFunctionsArguments() {
        database.define("ignore", BIGINT, (_, _) -> {}, BIGINT);
        assertThatThrownBy(() -> database.number("SELECT count(ignore(n)) FROM (" + FAILS_LATE + ")"))
                .hasMessageContaining("failed half way");
    }

    @Test
    void soDoesAnErrorOfTheFunctionItself() {
        database.define(
                "exhaust",
                BIGINT,
                (_, _) -> {
                    throw new OutOfMemoryError("no heap");
                },
                BIGINT);
        assertThatThrownBy(() -> database.number("SELECT count(exhaust(range)) FROM range(10)"))
                .hasMessageContaining("no heap");
    }

    @Test
    void whatLooksLikeANameWithinQuotesIsText() {
        database.set("n", 7L);
        assertThat(database.number(
                        "-- it's ${unset}\nSELECT ${n} + length('a''${n}') + length('${HOSTNAME}') AS \"${x}\""))
                .isEqualTo(7 + 6 + 11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a\\b", "a[1]*?"})
    void aFileIsReadWhateverItsFolderIsCalled(String name, @TempDir Path parent) throws IOException {
        assertThat(readBack(parent, name)).isEqualTo(7);
    }

    @Test
    void aFileIsReadFromAFolderWithABackslashAndABracket(@TempDir Path parent) throws IOException {
        assertThat(readBack(parent, "a\\b [1]")).isEqualTo(7);
    }

    /** As a pattern, the path would match the other file. */
    @Test
    void aLookAlikeIsNeverReadInPlaceOfSuchAFile(@TempDir Path parent) throws IOException {
        Path other = Files.createDirectories(parent.resolve("a/b 1")).resolve("rows.parquet");
        database.execute("COPY (SELECT 8::BIGINT AS n) TO " + Database.literal(other));

        assertThatThrownBy(() -> readBack(parent, "a\\b [1]")).hasMessageContaining("takes " + other);
    }

    private long readBack(Path parent, String folder) throws IOException {
        Path written = parent.resolve("rows.parquet");
        database.execute("COPY (SELECT 7::BIGINT AS n) TO " + Database.literal(written));
        Path file = Files.move(
                written, Files.createDirectory(parent.resolve(folder)).resolve("rows.parquet"));
        return database.number("SELECT n FROM " + Database.parquet(List.of(file)));
    }

    @Test
    void aRelativePathIsNotTakenForAHomeFolder() {
        Path file = Path.of("~audit");
        assertThat(List.of(Database.literal(file), Database.pattern(file))).allMatch(sql -> sql.startsWith("'/"));
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFullDiskIsKnownInAnyLanguage(@TempDir Path folder) throws IOException {
        Path file = Files.createSymbolicLink(folder.resolve("full"), Path.of("/dev/full"));
        Throwable full = catchThrowable(() -> database.execute(
                "COPY (FROM range(100000)) TO " + Database.literal(file) + " (FORMAT parquet, USE_TMP_FILE false)"));
        String german = full.getCause()
                .getMessage()
                .replace("No space left on device", "Auf dem Ger\u00e4t ist kein Speicherplatz mehr");

        assertThat(List.of(full, Database.failure(new SQLException(german))))
                .hasOnlyElementsOfType(Database.OutOfRoomException.class);
    }

    /** Native threads bear the name of the one that starts them. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void itHasNoMoreThreadsThanItsLimit(@TempDir Path folder) {
        CompletableFuture<Long> threads = CompletableFuture.supplyAsync(
                () -> {
                    try (Database _ = new Database(new Limits(2, 256 << 20, 0), folder)) {
                        return Stream.of(new File("/proc/self/task").listFiles())
                                .filter(thread -> nameOf(thread).equals("limited"))
                                .count();
                    }
                },
                Thread.ofPlatform().name("limited")::start);

        assertThat(threads.join()).isEqualTo(2);
    }

    @Test
    void itsThreadsFollowTheRowsUpToTheLimit(@TempDir Path folder) {
        Limits most = new Limits(3, 1 << 30, 0);
        try (Database small = new Database(most.forRows(0), folder)) {
            assertThat(LongStream.of(1000, 200_000, 1000, 1_000_000_000).map(rows -> {
                        small.useThreads(most.forRows(rows).threads());
                        return small.number("SELECT current_setting('threads')");
                    }))
                    .containsExactly(1L, 2L, 2L, 3L);
        }
    }

    private static String nameOf(File thread) {
        try {
            return Files.readString(thread.toPath().resolve("comm")).strip();
        } catch (IOException _) {
            return "ended";
        }
    }

    /** DuckDB 2.0.0 fails this, as it did the recount of a large day: whole chunks take one branch, and few rows pass. */
    @Test
    void aJoinsColumnMayBeChosenForSomeChunksOnly() {
        database.execute("""
                CREATE TABLE clicks AS SELECT range AS position, range % 10 AS ad_id FROM range(30000);
                CREATE TABLE ads AS SELECT range AS ad_id, range AS cost FROM range(10)""");

        assertThat(database.number("""
                SELECT count(*)
                FROM (SELECT position, if(position // 2048 % 2 = 1, 1, cost) AS paid FROM clicks JOIN ads USING (ad_id))
                WHERE (position + paid) % 997 = 0"""))
                .isEqualTo(LongStream.range(0, 30_000)
                        .filter(position -> (position + (position / 2048 % 2 == 1 ? 1 : position % 10)) % 997 == 0)
                        .count());
    }

    @Test
    void workThatDuckDbFailsIsDoneByTheNextPlan(@TempDir Path folder) {
        Limits faulty = new Limits(2, 256 << 20, 0).withPlan(new Plan("faulty", "SET max_expression_depth = 1"));

        long optimizersOff = faulty.byAnyPlan(limits -> {
            try (Database other = new Database(limits, folder)) {
                return other.number("SELECT len(string_split(current_setting('disabled_optimizers'), ','))");
            }
        });

        assertThat(optimizersOff).isGreaterThan(20);
        assertThatThrownBy(() -> faulty.byAnyPlan(limits ->
                        database.number("SELECT error('by " + limits.plan().name() + "')")))
                .hasMessageContaining("by faulty")
                .satisfies(first -> assertThat(first.getSuppressed()).hasSize(2));
    }

    @Test
    void whatHasNoRoomWholeIsDoneInPartsThatTakeEachRowOnce() {
        String groups =
                "SELECT count(*) FROM (SELECT max(n) FROM (SELECT range AS n FROM range(20000000)) WHERE ${in_part} GROUP BY n HAVING max(n) >= 0)";
        List<Long> parts = new ArrayList<>();

        database.inParts("n", () -> parts.add(database.number(groups)));

        assertThat(parts).hasSizeGreaterThan(1);
        assertThat(parts.stream().mapToLong(Long::longValue).sum()).isEqualTo(20_000_000);
    }

    @Test
    void aFunctionReadsTextsOfEveryLengthWhereTheyLie() {
        List<String> texts = new ArrayList<>();
        database.define(
                "take",
                BIGINT,
                (arguments, _) -> {
                    TextVector vector = new TextVector(arguments.vector(0));
                    for (int row = 0; row < arguments.rowCount(); row++) {
                        int length = vector.read(row);
                        texts.add(new String(vector.bytes(), 0, length + Long.BYTES, UTF_8));
                    }
                },
                VARCHAR);

        database.number(
                "SELECT count(take(repeat('x', range % 100) || repeat('\u00e4', range // 100))) FROM range(299, -1, -1)");

        assertThat(texts)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 300)
                        .mapToObj(n -> "x".repeat(n % 100) + "\u00e4".repeat(n / 100) + "\0".repeat(Long.BYTES))
                        .toList());
    }

    @Test
    void aMissingNumberIsNotZero() {
        assertThatThrownBy(() -> database.number("SELECT 1 WHERE false")).hasMessageContaining("0 numbers");
        assertThatThrownBy(() -> database.number("SELECT max(range) FROM range(0)"))
                .hasMessageContaining("0 numbers");
    }
}
