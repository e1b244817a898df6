package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code import} and {@code void} make of files, as {@code --dry-run} shows it. */
class FileReadingTest {
    private static final String HEADER = "click_id,advertiser_id,ad_id,event_time,cost_micros,source\n";
    private static final String CLICK = """
            {"click_id":"c1","advertiser_id":17,"ad_id":9007199254740993,"event_time":"2027-01-05T12:00:03Z",\
            "cost_micros":1250000,"source":"Café"}
            """;

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @ValueSource(
            strings = {
                HEADER + "c1,17,9007199254740993,2027-01-05T12:00:03Z,1250000,Café",
                HEADER + "\n,,,\n c1 , 17.0,9007199254740993,1799150403000,\"1,250,000\",Café,,\n\n" + HEADER,
                """
                sep=;\r
                Clicks, January\r
                \r
                Source;Click ID;Advertiser ID;adId;Event time;Cost (micros);Note\r
                Café;c1;17;9007199254740993;2027-01-05 13:00:03+01:00;1.250.000,00;"a;\r
                b"\r
                """,
                "click_id\tadvertiser_id\tad_id\tevent_time\tcost_micros\tsource\r"
                        + "c1\t17\t9007199254740993\t2027/1/5 12:00:03.000 UTC\t1 250 000\tCafé\r",
                "\n" + CLICK,
                "[\n" + CLICK + "]"
            })
    void readsTheSameClickHoweverItWasSaved(String content) throws IOException {
        assertThat(run("import", content, UTF_8)).as(err.toString()).isZero();
        assertThat(run("import", "\uFEFF" + content, UTF_8)).isZero();
        assertThat(run("import", "\uFEFF" + content, UTF_16LE)).isZero();
        assertThat(run("import", content, ISO_8859_1, "--encoding", "windows-1252"))
                .isZero();
        assertThat(out).hasToString(CLICK.repeat(4));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c,1,1,2027-01-05T12:00:03Z,250.000      | cost_micros '250.000' may have decimals or thousands
            c,1,1,2027-01-05T12:00:03Z,0.25         | cost_micros '0.25' is not a whole number
            c,1,9.0072E+15,2027-01-05T12:00:03Z,1   | ad_id '9.0072E+15' is not a whole number written in full
            c,9223372036854775808,1,1799150403000,1 | is too large
            1.23457E+17,1,1,1799150403000,1         | was rounded by a spreadsheet
            c,1,1,2027-01-05 12:00:03,1             | name its time zone with --zone
            c,1,1,01/02/2027 12:00,1                | give its pattern with --time-format
            c,1,1,2027-02-30T12:00:03Z,1            | is not a date with a time
            c,1,1,1799150403,1                      | seconds
            c,1,1,1799150403000,1,250,000           | more values than the header has columns
            c,1,,1799150403000,1                    | ad_id is missing
            c,1,1,1799150403000,1,Café              | name the file's with --encoding
            """)
    void namesABadRowByItsLineAndReadsTheOthers(String row, String problem) throws IOException {
        String good = "good,1,1,1799150403000,1,\"two\nlines\"\n";
        assertThat(run("import", "title\n" + HEADER + good + "\n" + row + "\n" + good, ISO_8859_1))
                .isEqualTo(1);
        assertThat(err.toString().lines()).hasSize(2).first().asString().contains("rows.txt:6: ", problem);
        assertThat(out.toString().lines()).hasSize(2);
    }

    @Test
    void aBrokenLineOfNdjsonSparesTheRest() throws IOException {
        assertThat(run("import", CLICK + "\n{\"click_id\": \n" + CLICK, UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:3: it is not one whole JSON object");
        assertThat(out).hasToString(CLICK.repeat(2));
    }

    @Test
    void takesAPatternAndAZoneButNoTimeThatCameTwice() throws IOException {
        String rows = "click_id;event_time\na;05.01.2027 13:00\nb;31.10.2027 02:30\n";
        assertThat(run("void", rows, UTF_8, "--time-format", "dd.MM.yyyy HH:mm", "--zone", "Europe/Berlin"))
                .isEqualTo(1);
        assertThat(out.toString()).contains("2027-01-05T12:00:00Z").hasLineCount(1);
        assertThat(err.toString()).contains("rows.txt:3: ", "falls in a change of the clocks");
    }

    @Test
    void aListOfIdsIsEnoughForVoids() throws IOException {
        assertThat(run("void", "Click ID\n'-c1\n", UTF_8, "--reason", "farm")).isZero();
        assertThat(out).hasToString("""
                {"verdict_id":"rows.txt","click_id":"-c1","action":"VOID","reason":"farm","event_time":null,"advertiser_id":null,"public_reason":null}
                """);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                           | it is empty
            id,cost                                      | no CSV header with a click_id column
            click_id,advertiser_id,ad_id,event_time,cost | the header on line 1 has no column cost_micros
            click_id,Click ID                            | has the column click_id twice
            """)
    void refusesAFileWithoutTheColumns(String content, String problem) throws IOException {
        assertThat(run("import", content, UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt: ", problem).hasLineCount(1);
    }

    private int run(String command, String content, Charset encoding, String... options) throws IOException {
        Path file = Files.writeString(folder.resolve("rows.txt"), content, encoding);
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(command, "--dry-run", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
