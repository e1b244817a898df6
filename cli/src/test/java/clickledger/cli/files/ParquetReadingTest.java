package clickledger.cli.files;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.recount.Database;
import clickledger.recount.Limits;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the commands make of Parquet, as {@code --dry-run} shows it. */
class ParquetReadingTest {
    private static final String ROW = """
            (SELECT 'c1' AS click_id, 17 AS advertiser_id, 9007199254740993 AS ad_id,
            TIMESTAMPTZ '2027-01-05 13:00:03.456+01' AS event_time, 250 AS cost_micros, 'Café' AS source)""";
    private static final String CLICK = """
            {"click_id":"c1","advertiser_id":17,"ad_id":9007199254740993,"event_time":"2027-01-05T12:00:03.456Z",\
            "cost_micros":250,"source":"Café"}
            """;

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "*",
                "* REPLACE (TIMESTAMPTZ '2027-01-05 12:00:03.456999Z' AS event_time)",
                "* REPLACE (TIMESTAMP '2027-01-05 13:00:03.456999' AS event_time)",
                "* REPLACE (TIMESTAMP_MS '2027-01-05 13:00:03.456' AS event_time)",
                "* REPLACE (TIMESTAMP_NS '2027-01-05 13:00:03.456999999' AS event_time)",
                "* REPLACE (TIMESTAMPTZ_NS '2027-01-05 13:00:03.456999999+01' AS event_time)",
                "* REPLACE ('2027-01-05T12:00:03.456Z' AS event_time)",
                "* REPLACE (epoch_ms(event_time) AS event_time)",
                "* REPLACE (250::DECIMAL(9, 3) AS cost_micros, ad_id::DECIMAL(38, 9) AS ad_id)",
                "* REPLACE (250::DECIMAL(18, 0) AS cost_micros, ad_id::UBIGINT AS ad_id, 17::UTINYINT AS advertiser_id)",
                "* REPLACE (250::DOUBLE AS cost_micros, '17' AS advertiser_id)",
                "{'click_id': 1, 'more': [{'ad_id': 2}]} AS nested, MAP {1: 2} AS \"it's ${odd}\", *, NULL AS currency",
                "* RENAME (click_id AS \"Click ID\", cost_micros AS costMicros)"
            })
    void everyTypeGivesTheSameClick(String columns) {
        assertThat(run("import", write("SELECT " + columns + " FROM " + ROW), "--zone", "Europe/Berlin"))
                .as(err.toString())
                .isZero();
        assertThat(out).hasToString(CLICK);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            * EXCLUDE (ad_id)                                          | parquet: it has no column ad_id
            *, 1 AS "Ad ID"                                            | has the column ad_id twice
            * REPLACE (250::FLOAT AS cost_micros)                      | its column cost_micros has the type FLOAT
            * REPLACE ('c1'::BLOB AS click_id)                         | its column click_id has the type BLOB
            * REPLACE (['a'] AS source)                                | its column source has the type VARCHAR[]
            * REPLACE (event_time AS cost_micros)                      | its column cost_micros has the type TIMESTAMP
            * REPLACE (NULL::BIGINT AS cost_micros)                    | parquet:1: cost_micros is missing
            * REPLACE (NULL::TIMESTAMPTZ AS event_time)                | parquet:1: event_time is missing
            * REPLACE ('infinity'::TIMESTAMPTZ AS event_time)          | parquet:1: event_time 'infinity' is no time
            * REPLACE (TIMESTAMP '2027-01-05 12:00:03' AS event_time)  | has no offset; name its time zone with --zone
            * REPLACE (DATE '2027-01-05' AS event_time)                | is not a date with a time
            * REPLACE (1799150403 AS event_time)                       | seconds
            * REPLACE (1.25::DECIMAL(9, 3) AS cost_micros)             | parquet:1: cost_micros '1.250'
            * REPLACE (ad_id::DOUBLE AS ad_id)                         | has been through floating point
            * REPLACE ('NaN'::DOUBLE AS cost_micros)                   | is not a whole number
            * REPLACE (123::DOUBLE AS click_id)                        | was written as a number
            * REPLACE ('None' AS click_id)                             | is a mark for no value
            *, 'gold' AS user_currency                                 | user_currency is 'gold'
            """)
    void whatCouldBeMisreadIsRefusedByName(String columns, String problem) {
        assertThat(run("import", write("SELECT " + columns + " FROM " + ROW))).isOne();
        assertThat(err.toString()).contains(problem);
        assertThat(out).hasToString("");
    }

    @Test
    void aQuerysOwnNameForASecondColumnDoesNotHideIt() throws IOException {
        Path file = write("SELECT *, 1 AS QD_ID FROM " + ROW);
        Files.writeString(
                file,
                Files.readString(file, StandardCharsets.ISO_8859_1).replace("QD_ID", "AD_ID"),
                StandardCharsets.ISO_8859_1);

        assertThat(run("import", file)).isOne();
        assertThat(err.toString()).contains("has the column ad_id twice");
    }

    @Test
    void aTimestampNeedsNoPatternAndANullIsNoEmptySource() {
        Path file = write("SELECT * REPLACE (unnest([NULL, '', 'NULL']) AS source) FROM " + ROW);

        assertThat(run("import", file, "--time-format", "d/M/uuuu H:mm")).isZero();
        assertThat(out)
                .hasToString(
                        CLICK.replace("\"Café\"", "null") + CLICK.replace("Café", "") + CLICK.replace("Café", "NULL"));
    }

    @Test
    void theIdsOfAnExportOfClicksAreTakenAsTheyAre() {
        Path file = write("SELECT * REPLACE ('None' AS click_id), event_time AS received_at, 'billed' AS change,"
                + " 1 AS clicks_delta, 250 AS cost_delta_micros FROM " + ROW);

        assertThat(run("import", file)).isZero();
        assertThat(out).hasToString(CLICK.replace("c1", "None"));
        assertThat(err.toString()).contains("ignoring received_at, change, clicks_delta, cost_delta_micros");
    }

    @Test
    void rowsKeepTheirOrderAcrossRowGroups() {
        Path file = write("SELECT r.* REPLACE ('c' || i AS click_id) FROM range(30000) t(i), " + ROW + " r ORDER BY i");

        assertThat(run("import", file)).isZero();
        assertThat(out.toString().lines())
                .containsExactlyElementsOf(IntStream.range(0, 30_000)
                        .mapToObj(row -> CLICK.replace("c1", "c" + row).strip())
                        .toList());
    }

    @Test
    void aCutOrDamagedFileFails() throws IOException {
        Path file = write("SELECT r.* REPLACE (uuid() AS click_id) FROM range(30000), " + ROW + " r");
        byte[] whole = Files.readAllBytes(file);
        assertThat(run("import", Files.write(file, Arrays.copyOf(whole, whole.length - 1))))
                .isOne();
        assertThat(run("import", Files.write(file, new byte[0]))).isOne();
        assertThat(err.toString()).contains("it is not valid Parquet", "it is empty");
        assertThat(out).hasToString("");

        Arrays.fill(whole, whole.length / 2, whole.length * 3 / 4, (byte) 0xFF);
        assertThat(run("import", Files.write(file, whole))).isOne();
        assertThat(err.toString()).contains("it can't be read past row");
    }

    /** PyArrow wrote it, uncompressed and with page checksums, which DuckDB neither writes nor checks. */
    @Test
    void aPageThatFailsItsChecksumRefusesTheWholeFile() throws IOException {
        byte[] sound = IOUtils.resourceToByteArray("/clickledger/cli/files/checksums.parquet");
        Path file = Files.write(folder.resolve("clicks.parquet"), sound);
        assertThat(run("import", file)).as(err.toString()).isZero();
        assertThat(out.toString()).hasLineCount(4).contains("7531");

        out.getBuffer().setLength(0);
        String damaged = new String(sound, StandardCharsets.ISO_8859_1).replace("7531", "7533");
        assertThat(run("import", Files.writeString(file, damaged, StandardCharsets.ISO_8859_1)))
                .isOne();
        assertThat(err.toString()).contains("a page of its column 'cost_micros' fails its checksum");
        assertThat(out).hasToString("");
    }

    @Test
    void joinedFilesAreRefusedThoughTheLastFooterFitsTheFirstRows() throws IOException {
        byte[] first = Files.readAllBytes(write("FROM " + ROW));
        byte[] second = Files.readAllBytes(write("SELECT * REPLACE ('c2' AS click_id) FROM " + ROW));

        assertThat(run("import", Files.write(folder.resolve("both.parquet"), ArrayUtils.addAll(first, second))))
                .isOne();
        assertThat(err.toString()).contains("it is several Parquet files joined");
        assertThat(out).hasToString("");
    }

    @Test
    void anUnknownColumnRefusesVoidsEvenIfItIsNull() {
        Path file = write("SELECT 'c1' AS click_id, NULL::INTEGER AS score");

        assertThat(run("void", file, "--reason", "farm")).isOne();
        assertThat(err.toString()).contains("nothing was sent", "--ignore score");
        assertThat(run("void", file, "--reason", "farm", "--ignore", "score")).isZero();
        assertThat(out.toString()).contains("\"click_id\":\"c1\"");
    }

    private Path write(String query) {
        Path file = folder.resolve("it's [rows].parquet");
        try (Database database = new Database(new Limits(1, 0, 0), folder)) {
            database.execute("SET preserve_insertion_order = true");
            database.execute("COPY (" + query + ") TO " + Database.literal(file) + " (ROW_GROUP_SIZE 2048)");
        }
        return file;
    }

    private int run(String command, Path file, String... options) {
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(command, "--dry-run", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
