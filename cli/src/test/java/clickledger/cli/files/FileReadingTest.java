package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.server.http.Csv;
import clickledger.server.http.CsvGuard;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** What {@code import} and {@code void} make of files, as {@code --dry-run} shows it. */
@Tag("slow")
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
                HEADER + "[click_id],[ad_id],[advertiser_id],[event_time],[cost_micros],[source]\n"
                        + "c1,9007199254740993,17,1799150403000,1250000,Café",
                HEADER + "c1,+17,9007199254740993,1799150403000,\"+1,250,000\",Café",
                """
                { "click_id": "c1"
                , "advertiser_id": 17, "ad_id": 9007199254740993, "source": "Café"
                , "event_time": "2027-01-05T12:00:03Z", "cost_micros": 1250000
                }
                """,
                "[\n" + CLICK + "]",
                HEADER + "=\"c1\",17,=\"9007199254740993\",2027-01-05T12:00:03.000999999999Z,1250000,Café",
                "cost_micros,note\n\n" + HEADER + "source,cost_micros,event_time,ad_id,advertiser_id,click_id\n"
                        + "Café,1250000,1799150403000.5,9007199254740993,17,c1\n",
                """
                {
                  "clickid": "partner-77", "click_id": "c1", "adid": "38400000-8cf0", "_source": {"a": [1]},
                  "advertiser_id": "17", "ad_id": 9007199254740993, "source": "Café",
                  "event_time": "2027-01-05T12:00:03Z",
                  "Cost micros": 1250000.0
                }
                """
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
    @ValueSource(
            strings = {
                "Sheet1",
                "Лист1",
                "suspects_2027-01-07",
                "SuspectClicks.csv",
                "IVT-report-Q1",
                "2027-01-07",
                "Suspects of 5 January",
                "Period,2027-01-05,2027-01-06",
                "Total,57"
            })
    void aTitleThatIsUnlikeTheRowsBelowIsNamedAndFailsNothing(String title) throws IOException {
        String rows = "\n\nclick_id,event_time,advertiser_id\n3f2b8c1e-7a4d-4e0b-9c55-1d2e3f4a5b6c,,\nc1,,\n";

        assertThat(run("void", title + rows, UTF_8)).as(err.toString()).isZero();

        assertThat(err.toString())
                .contains("rows.txt:1: '" + title + "' was taken for a title")
                .hasLineCount(1);
        assertThat(printed("click_id")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            abcdef,    d4e5
            aBxQz,     d4e5
            alice,     dave
            Alice,     Dave
            batch-17,  batch-x9k2
            Alice,     ''
            """)
    void anIdAboveTheHeaderIsBadThoughItHasNoDigitOrReadsLikeWords(String above, String below) throws IOException {
        assertThat(run("void", above + "\nclick_id\n" + (below.isEmpty() ? "" : "9f\n" + below), UTF_8))
                .isOne();
        assertThat(err.toString()).contains("rows.txt:1: it looks like a row");
    }

    @Test
    void noLineThatCouldBeARowIsPassedOverInSilence() throws IOException {
        String[] pieces = {"Sheet", "click", "a", "F", "x", "1", "2027-01-05", " ", "-", ",", ";", "\"", "é", "#"};
        Random random = new Random(7);
        for (int file = 0; file < 100; file++) {
            List<String> above = Stream.generate(
                            () -> "x" + joined(random, pieces, pieces) + oneOf(random, List.of("", "7")))
                    .filter(line -> line.matches("[ -~]*|.*7"))
                    .limit(20)
                    .toList();
            err.getBuffer().setLength(0);

            run("void", String.join("\n", above) + "\nclick_id\n" + joined(random, pieces, pieces), UTF_8);

            for (int line = 1; line <= above.size(); line++) {
                assertThat(err.toString()).containsOnlyOnce("rows.txt:" + line + ": ");
            }
        }
    }

    /** Sorting a file moves its header. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            import | click_id,advertiser_id,ad_id,event_time,cost_micros | 0af3,1,1,1799150403000,1 | 2027-01-05,,,,
            import | click_id,advertiser_id,ad_id,event_time,cost_micros | abc,1,1,1799150403000,1  | 2027-01-05
            void   | click_id                                            | 0af3                     | Our suspects
            void   | click_id                                            | b7                       | Suspects of 5 January
            void   | event_time;click_id                                 | 1799150403000;a1         | sep=;
            void   | click_id,event_time                                 | a1,1799150403000         | Date,2027-01-05
            """)
    void aRowAboveTheHeaderIsBadAndATitleIsNot(String command, String header, String row, String title)
            throws IOException {
        assertThat(run(command, String.join("\n", title, row, header, row, ""), UTF_8))
                .isOne();
        assertThat(err.toString().lines().filter(line -> !line.matches(".*rows.txt:1: .* was taken for a title.*")))
                .hasSize(2)
                .first()
                .asString()
                .contains("rows.txt:2: ", "above the header");
        assertThat(out.toString().lines()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            c,1,1,2027-01-05T12:00:03Z,250.000      | cost_micros '250.000' may have decimals or thousands
            c,1,1,2027-01-05T12:00:03Z,+250.000,    | cost_micros '+250.000' may have decimals or thousands
            c,1,1,2027-01-05T12:00:03Z,025.000,     | cost_micros '025.000' may have decimals or thousands
            c,1,1,1799150403000,1,"Best" deals      | a quote (") is not closed at the end of its value
            c,1,1,1799150403000,1,"Best deals       | a quote (") is not closed at the end of its value
            c,1,1,1799150403000000000,1,            | looks like epoch microseconds or nanoseconds
            c,1,1,1.79915E+12,1,                    | event_time '1.79915E+12' was rounded
            c,1,1,2027-01-05T12:00:03Z,0.25         | cost_micros '0.25' is not a whole number
            c,1,9.0072E+15,2027-01-05T12:00:03Z,1   | ad_id '9.0072E+15' is not a whole number written in full
            c,9223372036854775808,1,1799150403000,1 | is too large
            1.23457E+17,1,1,1799150403000,1         | was rounded by a spreadsheet
            c,1,1,2027-01-05 12:00:03,1             | name its time zone with --zone
            c,1,1,01/02/2027 12:00,1                | give its pattern with --time-format
            c,1,1,2027-02-30T12:00:03Z,1            | is not a date with a time
            c,1,1,1799150403,1                      | seconds
            c,1,1,1799150403000,1,250,000           | more values than the header has columns
            c,1,1,1799150403000,250,000,            | which could hide one within 'cost_micros'
            c,1,1,1799150403000,25                  | it has 5 values, and the header 6 columns
            c,1,1,1799150403.123,1,                 | looks like epoch seconds
            c,1,9007199254740992.0,1799150403000,1, | ad_id '9007199254740992.0' has been through floating point
            c,1,,1799150403000,1                    | ad_id is missing
            c,1,1,1799150403000,1,Café              | name the file's with --encoding
            """)
    void namesABadRowByItsLineAndReadsTheOthers(String row, String problem) throws IOException {
        String good = "good,1,1,1799150403000,1,\"two\nlines\"\n";
        assertThat(run("import", "\n" + HEADER + good + "\n" + row + "\n" + good, ISO_8859_1))
                .isEqualTo(1);
        assertThat(err.toString().lines()).hasSize(2).first().asString().contains("rows.txt:6: ", problem);
        assertThat(out.toString().lines()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            NULL                   | mark for no value
            (null)                 | mark for no value
            \\N                     | mark for no value
            nan                    | mark for no value
            undefined              | mark for no value
            -                      | mark for no value
            `#N/A`                 | spreadsheet's error
            `#WERT!`               | spreadsheet's error
            `#DIV/0!`              | spreadsheet's error
            {click_id}             | placeholder
            %7Bclick_id%7D         | placeholder
            [click_id]             | placeholder
            <click-id>             | placeholder
            @CLICK_ID@             | placeholder
            ${GCLID}               | placeholder
            {aff_sub2}             | placeholder
            %7Bsub1%7D             | placeholder
            {transaction-id}       | placeholder
            [gclid]                | placeholder
            __SUB1__               | placeholder
            %%s2s_id%%             | placeholder
            1.0000169349117864e+19 | was rounded
            1.0000169349117864E19  | was rounded
            1e+19                  | was rounded
            12345.0                | written as a number
            b'c1'                  | wrapped
            ['c1']                 | wrapped
            '12345                 | wrapped
            UUID('0194f6c2')       | wrapped
            Optional[c1]           | wrapped
            Total                  | footer
            TOTALS:                | footer
            Grand Total            | footer
            Subtotal               | footer
            Total: 57              | footer
            (57 rows)              | footer
            (1 row affected)       | footer
            """)
    void refusesWhatAProgramLeftInPlaceOfAnIdUnlessItIsGuarded(String id, String problem) throws IOException {
        assertThat(run("import", HEADER + id + ",1,1,1799150403000,1,\n", UTF_8))
                .isEqualTo(1);
        assertThat(run("import", CLICK.replace("c1", id.replace("\\", "\\\\")), UTF_8))
                .isEqualTo(1);
        assertThat(run("void", "click_id\n" + id, UTF_8)).isEqualTo(1);
        assertThat(err.toString().lines().filter(line -> line.contains("click_id '" + id + "' ")))
                .hasSize(3)
                .allMatch(line -> line.contains(problem));
        assertThat(out).hasToString("");

        assertThat(run("import", HEADER + "'" + id + ",1,1,1799150403000,1,\n", UTF_8))
                .isZero();
        assertThat(run("void", CLICK.replace("c1", id.replace("\\", "\\\\")), UTF_8))
                .isZero();
        assertThat(printed("click_id")).containsExactly(id, id);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0",
                "007",
                "1e19",
                "-8446574724591687616",
                "1799150403.17",
                "{0194F6C2-01}",
                "{A194F6C2-01}",
                "[a1b2]",
                "#17",
                "'a",
                "a+b/c=="
            })
    void takesIdsThatAreOnlyUnusual(String id) throws IOException {
        assertThat(run("import", HEADER + id + ",1,1,1799150403000,1,\n", UTF_8))
                .isZero();
        assertThat(printed("click_id")).containsExactly(id);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "click_id":"c1" | "click_id":{"$oid":"c1"}       | click_id must be a string or a number, not an object
            "click_id":"c1" | "click_id":true                | click_id must be a string or a number, not true
            "click_id":"c1" | "click_id":1.5e17              | was rounded
            "click_id":"c1" | "clickId":"a","Click ID":"b"   | click_id twice, as 'clickId' and 'Click ID'
            "click_id":"c1" | "click_id":"a","click_id":"b"  | click_id twice
            "click_id":"c1" | "click_id":null,"clickid":"b"  | click_id is missing
            9007199254740993 | 9.007199254740992E15          | not a whole number written in full
            "source":"Café" | "_source":{"a":1}              | source must be a string or a number
            """)
    void refusesJsonThatDoesNotSayOneThing(String good, String bad, String problem) throws IOException {
        assertThat(run("import", CLICK.replace(good, bad), UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:1: ", problem);
        assertThat(out).hasToString("");
    }

    @Test
    void aNullInAnOptionalColumnIsNoValueAndACurrencyIsPassedOn() throws IOException {
        String rows = "currency," + HEADER + "EUR,a,1,1,1799150403000,1,NULL\n\\N,b,1,1,1799150403000,1,unknown\n";
        assertThat(run("import", rows, UTF_8)).isZero();
        assertThat(printed("source")).containsExactly(null, "unknown");
        assertThat(printed("currency")).containsExactly("EUR", null);
    }

    @Test
    void strayQuotesDoNotHideTheRowsBetweenThem() throws IOException {
        String rows = "click_id\treason\na\t\"red shoes\nb\tscreen 27\"\nc\t\"two\nlines\"\n";
        assertThat(run("void", rows, UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:2: a quote");
        assertThat(printed("click_id")).containsExactly("c");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[click_id],1799150403000,17,retract",
                "[click_id],[event_time],[advertiser_id],",
                "CLICK_ID,1799150403000,17,",
                "click_id,,,retract",
                "click_id,,,"
            })
    void aRowWhoseIdIsAMacroIsNoHeader(String row) throws IOException {
        String rows = "click_id,event_time,advertiser_id,action\n" + row + "\na,1799150403000,17,retract\n";
        assertThat(run("void", rows, UTF_8, "--retract")).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:2: ", "placeholder");
        assertThat(out.toString()).hasLineCount(1).contains("RETRACT", "\"advertiser_id\":17");
    }

    @ParameterizedTest
    @ValueSource(strings = {"250,000,", "250,000,,"})
    void aSplitNumberDoesNotHideUnderAHeadersEmptyColumns(String cost) throws IOException {
        String rows = "click_id,advertiser_id,ad_id,event_time,cost_micros,,\na,1,1,1799150403000," + cost
                + "\nb,17,421,1799150403000,1,,\n";
        assertThat(run("import", rows, UTF_8)).isEqualTo(1);
        assertThat(printed("click_id")).containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            import ! advertiser_id|ad_id|event_time|cost_micros|campaign|click_id|source    ! 1|1|1799150403000|1|Brand | US|a|
            import ! advertiser_id|ad_id|event_time|cost_micros|click_id|source             ! 1|1|1799150403000|1|edge|7|
            import ! click_id,advertiser_id,ad_id,event_time,campaign,cost_micros,source    ! a,1,1,1799150403000,Sale, 2027,250000,
            void   ! click_id,reason,public_reason                                          ! a,click farm, says pub-88,
            void   ! click_id,note,advertiser_id                                            ! a,rank, 17,
            """)
    void aSeparatorInATextDoesNotHideBehindAnEmptyLastValue(String command, String header, String row)
            throws IOException {
        assertThat(run(command, header + "\n" + row, UTF_8)).isOne();
        assertThat(err.toString()).contains("rows.txt:2: it ends in an extra");
        assertThat(out).hasToString("");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id,reason,\na,bot,",
                "click_id,event_time,reason\na,1799150403000,,",
                "advertiser_id,click_id\n17,a,"
            })
    void aSeparatorMayEndARowThatCannotHaveShifted(String rows) throws IOException {
        assertThat(run("void", rows, UTF_8)).as(err.toString()).isZero();
        assertThat(printed("click_id")).containsExactly("a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            campaign,cost_micros,source,  ! Sale,1,   ! Sale, 2027,250000,
            campaign,cost_micros,source,  ! Sale,1,   ! Sale, 2027,250000,pub
            campaign,cost_micros,source,  ! Sale,1,,  ! Sale, 2027,250000,pub
            campaign,cost_micros,source,  ! Sale,1,,  ! Sale, 2027,250000,,
            campaign,cost_micros,source,, ! Sale,1,   ! Sale, 2027,250000,
            campaign,cost_micros,source,, ! Sale,1,,  ! Sale, 2027,250000,,
            campaign,cost_micros          ! Sale,1    ! Sale, 2027,
            cost_micros,source,           ! 1,        ! 250,000,
            cost_micros,source,           ! 1,        ! 2,50,
            cost_micros,source,           ! 1,,       ! 1,Brand, US
            """)
    void aShiftedRowDoesNotPassForAPaddedOne(String columns, String sound, String shifted) throws IOException {
        String header = "click_id,advertiser_id,ad_id,event_time," + columns + "\n";
        String good = "good,1,1,1799150403000," + sound + "\n";
        String bad = "bad,1,1,1799150403000," + shifted + "\n";

        assertThat(run("import", header + bad + good + bad, UTF_8)).isOne();

        if (columns.matches("campaign.*,")) {
            assertThat(out).hasToString("");
            assertThat(err.toString()).contains("the header on line 1", "quote any");
        } else {
            assertThat(printed("click_id")).containsExactly("good");
            assertThat(err.toString()).contains("rows.txt:2: ", "rows.txt:4: ", "quote any");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            import ! advertiser_id,ad_id,event_time,cost_micros        ! 17,4211,2027-01-05T12:00:03Z,250000     ! ,
            import ! advertiser_id,ad_id,event_time,cost_micros,source ! 17,4211,2027-01-05T12:00:03Z,250000,pub ! ,
            void   ! reason                                            ! click farm                              ! ,,
            """)
    void rowsThatCannotHaveShiftedMayBePaddedUnevenly(String command, String columns, String values, String end)
            throws IOException {
        String rows = "click_id," + columns + ",,\na," + values + ",,\nb," + values + "\nc," + values + end;

        assertThat(run(command, rows, UTF_8)).as(err.toString()).isZero();

        assertThat(printed("click_id")).containsExactly("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-05 12:00:03,123", "2027-01-05T12:00:03,5", "2027-01-05 12:00:03,042517"})
    void theFractionOfATimeIsNoAdvertiser(String time) throws IOException {
        String rows = "click_id,event_time,advertiser_id,ad_id,cost_micros,source\na," + time + ",17,4211,250000,\n";

        assertThat(run("import", rows, UTF_8, "--zone=UTC")).isOne();

        assertThat(err.toString()).contains("rows.txt:2: it ends in an extra");
        assertThat(printed("click_id")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"2027-01-05 12:00:03,web", "2027-01-05T12:00:03Z,pub-9001"})
    void aRowThatNoFractionCanHaveShiftedMayEndInAComma(String time, String source) throws IOException {
        String rows = "click_id,event_time,advertiser_id,ad_id,cost_micros,source\na," + time + ",17,4211,250000,"
                + source + ",\n";

        assertThat(run("import", rows, UTF_8, "--zone=UTC")).as(err.toString()).isZero();

        assertThat(printed("source")).containsExactly(source);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"1,250,000\"", "1.250.000", "1 250 000", "+1250000", "1250000.0", "\" 1250000\""})
    void norIfTheCostIsSpeltOtherwise(String cost) throws IOException {
        String rows = "click_id,event_time,advertiser_id,ad_id,cost_micros,source\na,2027-01-05 12:00:03,123,17,4211,"
                + cost + ",\n";

        assertThat(run("import", rows, UTF_8, "--zone=UTC")).isOne();

        assertThat(printed("click_id")).isEmpty();
    }

    @Test
    void halfAnIdIsNoReason() throws IOException {
        assertThat(run("void", "click_id,reason\na,b,\nc,bot\n", UTF_8)).isOne();
        assertThat(printed("click_id")).containsExactly("c");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            campaign,cost_micros,source, ! Sale, 2027,250000, ! the header on line 1 ends ! campaign    ! 2027
            campaign,cost_micros,source  ! Sale, 2027,250000, ! rows.txt:2: it ends       ! campaign    ! 2027
            cost_micros,source           ! 5,250000,          ! rows.txt:2: it ends       ! cost_micros ! 5
            cost_micros,source,          ! 5,250000,          ! rows.txt:2: it ends       ! cost_micros ! 5
            cost_micros,source,          ! 2,50,              ! rows.txt:2: it ends       ! cost_micros ! 2
            """)
    void aShiftedRowIsRefusedThoughNoOtherBetraysIt(
            String columns, String values, String place, String column, int cost) throws IOException {
        String rows = "click_id,advertiser_id,ad_id,event_time," + columns + "\na,1,1,1799150403000," + values;

        assertThat(run("import", rows, UTF_8)).isOne();
        assertThat(out).hasToString("");
        assertThat(err.toString()).contains(place, "'" + column + "'", "quote any", "--padded");

        assertThat(run("import", rows, UTF_8, "--padded")).isZero();
        assertThat(out.toString()).contains("\"cost_micros\":" + cost);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Sale, 2027,250000,pub", "Sale,25"})
    void aRowThatDoesNotFitIsRefusedWhateverTheUserSays(String values) throws IOException {
        String header = "click_id,advertiser_id,ad_id,event_time,campaign,cost_micros,source,\n";
        assertThat(run("import", header + "a,1,1,1799150403000," + values, UTF_8, "--padded"))
                .isOne();
        assertThat(out).hasToString("");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', quoteCharacter = '`', textBlock = """
            o\\'neil ! has a backslash ! escaped        ! o'neil
            o\\'neil ! has a backslash ! csv            ! o\\'neil
            a\\\\b   ! has a backslash ! escaped        ! a\\b
            "a\\\\b" ! has a backslash ! quoted-escaped ! a\\b
            "a1"     ! is in quotes    ! csv            ! a1
            "a"1     ! is not closed   ! raw            ! "a"1
            """)
    void anIdThatDialectsReadDifferentlyNeedsItsDialectNamed(String written, String problem, String dialect, String id)
            throws IOException {
        String rows = "click_id\treason\n" + written + "\t\\N\nCORP\\alice\t\"bot, says x\"\n";

        assertThat(run("void", rows, UTF_8)).isOne();
        assertThat(err.toString()).contains("rows.txt:2: ", problem, "--dialect");
        assertThat(printed("click_id")).containsExactly("CORP\\alice");

        run("void", rows, UTF_8, "--dialect", dialect);
        assertThat(printed("click_id").get(1)).isEqualTo(id);
        assertThat(printed("reason")).startsWith("bot, says x", null);
    }

    @ParameterizedTest
    @ValueSource(strings = {",", ";", "\t"})
    void pathsAndJsonInASourceNeedNoDialect(String separator) throws IOException {
        List<String> sources = List.of(
                "C:\\Users\\bob\\",
                "C:\\temp\\new.txt",
                "\\\\srv\\ads",
                "CORP\\tom",
                "{\"q\":\"a \\\"b\\\"\\n\"}",
                "https:\\/\\/a.example");
        StringBuilder rows = new StringBuilder(HEADER.replace(",", separator));
        for (String source : sources) {
            rows.append("a,1,1,1799150403000,5,".replace(",", separator))
                    .append(source.contains("\"") ? '"' + source.replace("\"", "\"\"") + '"' : source)
                    .append("\r\n");
        }

        assertThat(run("import", rows.toString(), UTF_8)).as(err.toString()).isZero();
        assertThat(printed("source")).isEqualTo(sources);
        assertThat(err.toString()).contains("rows.txt:3: backslashes").hasLineCount(1);
    }

    @Test
    void aPaddedRowsSourceMayStartWithADigitUnlessItMayEndANumber() throws IOException {
        List<String> sources =
                List.of("10.0.0.1", "192.168.100.200", "2001:db8::1", "163.com", "9gag.com", "0194f6c2-77aa");
        List<String> ends = List.of("000", "50 EUR", "50€", "5E+05", "000.00", "1.250.000", "1.250.000.000");
        StringBuilder rows = new StringBuilder(HEADER.strip() + ",\n");
        for (List<String> values : List.of(sources, ends)) {
            values.forEach(value -> rows.append("a,1,1,1799150403000,2," + value + ",\n"));
        }

        assertThat(run("import", rows.toString(), UTF_8)).isOne();
        assertThat(printed("source")).isEqualTo(sources);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\u2028", "\u2029", "\u0085"})
    void aUnicodeLineSeparatorInJsonEndsNoLine(String separator) throws IOException {
        String click = CLICK.replace("Café", "a," + separator + "b");
        assertThat(run("import", click + "{\"click_id\": \n" + CLICK, UTF_8)).isOne();
        assertThat(err.toString()).contains("rows.txt:2: it is not one whole JSON object");
        assertThat(printed("source")).containsExactly("a," + separator + "b", "Café");
    }

    @ParameterizedTest
    @CsvSource({
        "n,         45,        which reads .5 as 5 nanoseconds",
        "nnn,       450,       which reads .5 as 5 nanoseconds",
        "nnnnnnnnn, 450000000, 12:00:03.450Z",
        "SS,        45,        12:00:03.450Z"
    })
    void noPatternLosesAFractionOfASecond(String letters, String digits, String result) throws IOException {
        String rows = "click_id,event_time\na,2027-01-05 12:00:03." + digits + "\n";
        run("void", rows, UTF_8, "--time-format", "uuuu-MM-dd HH:mm:ss." + letters, "--zone", "UTC");
        assertThat(out.toString() + err).contains(result).hasLineCount(1);
    }

    @Test
    void eachOfJoinedFilesHasItsOwnPaddingAndRowsKeepTheirOrder() throws IOException {
        StringBuilder rows = new StringBuilder();
        List<String> ids = new ArrayList<>();
        for (int ofHeader : List.of(2, 0, 1)) {
            for (int ofRows = ofHeader; ofRows >= 0; ofRows--) {
                rows.append("click_id,reason,public_reason" + ",".repeat(ofHeader) + "\n,,\n\n");
                for (String reasons : List.of(",\"bot, says x\",", ",bot,invalid")) {
                    ids.add("c" + ids.size());
                    rows.append(ids.getLast() + reasons + ",".repeat(ofRows) + "\n");
                }
            }
        }
        assertThat(run("void", rows.toString(), UTF_8, "--padded"))
                .as(err.toString())
                .isZero();
        assertThat(printed("click_id")).isEqualTo(ids);
    }

    @Test
    void aLinePastTheLimitEndsTheFile() throws IOException {
        assertThat(run("void", "click_id,note\na,x\nb," + "x".repeat(17_000_000), UTF_8))
                .isOne();
        assertThat(err.toString()).contains("line 3 has over 16000000 characters");
        assertThat(printed("click_id")).containsExactly("a");
    }

    @Test
    void aReasonMayHaveACommaAndASecondLine() throws IOException {
        assertThat(run("void", "click_id,reason\na,\"Click farm, Dhaka.\nSee FR-1021\"\n", UTF_8))
                .isZero();
        assertThat(out.toString()).contains("Click farm, Dhaka.\\nSee FR-1021");
    }

    @Test
    void aLineThatMayBeAHeaderOrARowIsNeverGuessed() throws IOException {
        String rows = """
                click_id,reason,verdict_id
                a,bot traffic,case-16
                click_id,bot traffic,case-17
                b,bot traffic,case-18
                """;
        assertThat(run("void", rows, UTF_8)).isNotZero();
        assertThat(err.toString()).contains("line 3 may be a header");
        assertThat(out.toString()).doesNotContain("\"b\"");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id,copy_of\na,b\ncopy_of,click_id\nc,d",
                "click_id,copy_of\na,b\n2nd_id,Click ID\nc,d",
                "click_id,copy_of\na,b\ncopy_of;click_id\nc,1;d",
                "click_id\na\nbclick_id\nc",
                "click_id,copy_of\na,b\ncopy_of,#click_id\nc,d",
                "click_id,copy_of\na,b\n0194f6c2-7a10-7cc3-98c4-dc0c00170042,click_id\n0,d",
                "click_id\na\ncopy_of;click_id\nc;d",
                "click_id,copy_of\na,b\n[copy_of],[click_id]\nc,d",
                "reason,click_id\nb,a\neclick_id,copy_of\nc,d",
                "click_id,advertiser_id,reason\na,17,bot\nreason,2027,click_id\nc,1,d",
                "click_id,advertiser_id\na,17\nClick ID,campaign\nc,4211",
                "click_id,copy_of\na,b\ne,fcopy_of,click_id\nc,d",
                "click_id,copy_of\r\na,b\r\ne,\"f\"copy_of,click_id\r\nc,d",
                "click_id,copy_of\na,b\n\"e\",\"f\"\"copy_of\",\"click_id\"\nc,d",
                "click_id,copy_of\na,b\ne,\"f\ncopy_of,click_id\ng,h\"\nc,d"
            })
    void noRowBelowADoubtfulHeaderIsRead(String rows) throws IOException {
        assertThat(run("void", rows, UTF_8, "--ignore=copy_of")).isOne();
        assertThat(printed("click_id")).containsExactly("a");
        assertThat(err.toString()).contains("line 3 may be a header");
    }

    @Test
    void aFileThatIsCutAnywhereAndJoinedToAnotherBillsNobodyElse() throws IOException {
        String row = "a,17,4211,1799150403000,250000,\"pub, 88\"";
        List<String> names = List.of(HEADER.strip().split(","));
        List<String> values = List.of("b", "17", "4211", "1799150403000", "250000", "88");
        Random random = new Random(3);
        for (int join = 0; join < 200; join++) {
            List<Integer> order = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5));
            Collections.shuffle(order, random);
            String rows = HEADER
                    + row.substring(0, random.nextInt(row.length() + 1))
                    + String.join(",", order.stream().map(names::get).toList()) + "\n"
                    + String.join(",", order.stream().map(values::get).toList());
            out.getBuffer().setLength(0);

            run("import", rows, UTF_8);

            assertThat(out.toString().lines())
                    .as(rows)
                    .allMatch(click -> click.contains("\"b\",\"advertiser_id\":17,\"ad_id\":4211,"));
        }
    }

    @Test
    void aFirstValueMayEndInTheClickIdsNameBesideARealIdOrBehindAnApostrophe() throws IOException {
        String uuid = "0194f6c2-7a10-7cc3-98c4-dc0c00170042";
        String rows = "Reason,Click ID\nReused click ID," + uuid + "\n'Reused click ID,b\nbot,c\n";
        assertThat(run("void", rows, UTF_8)).as(err.toString()).isZero();
        assertThat(printed("click_id")).containsExactly(uuid, "b", "c");
    }

    @Test
    void aRowMayMentionTheClickId() throws IOException {
        String rows = """
                click_id,reason,job_id,advertiser_id
                a,repeated click_id,,
                b,bot,{click_id},
                c,bot,'click_id,
                d,bot,click_id,17
                """;
        assertThat(run("void", rows, UTF_8, "--ignore=job_id"))
                .as(err.toString())
                .isZero();
        assertThat(printed("click_id")).containsExactly("a", "b", "c", "d");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id,job_id\na,#clickid#\nb,x",
                "click_id,job_id\na,@CLICK_ID@\nb,x",
                "job_id,click_id\nclick_id,0194f6c2-7a10-7cc3-98c4-dc0c00170042\nx,b",
                "click_id,raw\na,\"{\n\"\"click_id\"\": 1,\n\"\"ad\"\": 2}\"\nb,x"
            })
    void aRowThatCanBeNoHeaderEndsNoFile(String rows) throws IOException {
        run("void", rows, UTF_8, "--ignore=job_id,raw");
        assertThat(printed("click_id")).as(err.toString()).endsWith("b");
    }

    /** It is byte for byte a second header, with the columns swapped. */
    @Test
    void aBareMacroBesideAnIdInTheFirstColumnEndsTheFileUntilItIsGuarded() throws IOException {
        assertThat(run("void", "click_id,job_id\na,click_id\nb,x", UTF_8)).isOne();
        assertThat(err.toString()).contains("line 2 may be a header", "apostrophe");
        assertThat(out).hasToString("");

        assertThat(run("void", "click_id,job_id\na,'click_id\nb,x", UTF_8, "--ignore=job_id"))
                .isZero();
        assertThat(printed("click_id")).containsExactly("a", "b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Group by,Click ID\nAdvertiser,17\nclick_id,reason\nc,bot",
                "Group by,click_id\nAdvertiser,17\nclick_id,score\nc,1",
                "Group by,Click ID\nAdvertiser,17\nVendor,Click ID\nx,c",
                "Group by,Click ID\nAdvertiser,17\nclick_id;reason\nc;bot",
                "Group by,Click ID,Reason\nAdvertiser,17,\nclick_id,reason,score\nc,bot,1",
                ",Columns,Click ID,Reason\n,Advertiser,17,\n,Click ID,Reason,Score\n,c,bot,1",
                ",Group by,click_id\n,Advertiser,17\n,click_id,reason\n,c,bot",
                "Group by,Click ID\nAdvertiser,17\n\"click_id\";\"reason\"\n\"c\";\"bot\"",
                "Columns,Click ID,Reason\nAdvertiser,17,\nVendor,Click ID,Note\nx,c,bot",
                "Click ID,all\n17,Acme\nclick_id,reason\nc,bot"
            })
    void nothingIsVoidedIfATitleMayBeTheHeader(String rows) throws IOException {
        assertThat(run("void", rows, UTF_8)).isOne();
        assertThat(printed("click_id")).as("the ids that are voided").isEmpty();
        assertThat(err.toString()).contains("line 1 and line 3 may each be the header");
    }

    @Test
    void aHeaderThatLooksLikeATitleMayComeAgain() throws IOException {
        assertThat(run("void", "Vendor,Click ID\nx,a\nVendor,Click ID\nx,b", UTF_8, "--ignore=vendor"))
                .isZero();
        assertThat(printed("click_id")).containsExactly("a", "b");
    }

    @Test
    void aLaterHeaderMayHaveANameThatStartsWithADigit() throws IOException {
        String rows = """
                click_id,advertiser_id,ad_id,event_time,cost_micros,source
                click_id,ad_id,advertiser_id,event_time,cost_micros,3rd_party_source
                a,4211,17,1799150403000,250000,pub-88
                """;
        assertThat(run("import", rows, UTF_8)).isZero();
        assertThat(out.toString()).containsPattern("\"advertiser_id\":\"?17\\b");
    }

    @Test
    void onlyAListingsOwnJsonMayHaveAnyId() throws IOException {
        String logged = CLICK.replace("c1", "undefined").replace("}", ",\"received_at\":\"2027-01-05T12:00:04Z\"}");
        assertThat(run("import", logged, UTF_8)).isEqualTo(1);
        assertThat(run("import", logged.replace("}", ",\"status\":\"click\"}"), UTF_8))
                .isZero();
    }

    @Test
    void aListingsDuplicatesAreNotVoidedButAVendorsAre() throws IOException {
        String listing = HEADER.strip() + ",received_at,status\n"
                + "own,17,4211,1799150403000,1,pub-88,2027-01-05T12:00:04Z,click\n"
                + "replayed,17,4211,1799150403000,1,pub-88,2027-01-05T12:00:04Z,duplicate\n";
        assertThat(run("void", listing, UTF_8)).isZero();
        assertThat(run("void", "click_id,status\nflagged,duplicate\n", UTF_8, "--ignore=status"))
                .isZero();
        assertThat(printed("click_id")).containsExactly("own", "flagged");
    }

    @Test
    void noRowIsLeftOutInSilenceForItsStatus() throws IOException {
        String listed = "replayed,17,4211,1799150403000,1,pub-88,2027-01-05T12:00:04Z,duplicate\n";
        assertThat(run("void", HEADER.strip() + ",received_at,status\n" + listed.repeat(2), UTF_8))
                .isZero();
        assertThat(err.toString()).contains("rows.txt: 2 rows were not sent", "line 2", "status");

        assertThat(run("void", "click_id,received_at,status\nflagged,2027-01-05T12:00:04Z,duplicate", UTF_8))
                .isOne();
        assertThat(err.toString()).contains("rows.txt:2: it may be a listing's duplicate");
        assertThat(out.toString()).isEmpty();
    }

    @Test
    void aRowThatRetractsNeedsItsVerdictId() throws IOException {
        assertThat(run("void", "click_id,action,verdict_id\na,void,\na,retract,\nb,retract,v\n", UTF_8))
                .isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:3: a row that retracts needs the verdict_id");
        assertThat(printed("click_id")).containsExactly("a", "b");
    }

    @Test
    void aReplacementCharacterThatIsWrittenInUtf8IsText() throws IOException {
        String source = "caf\uFFFD.example \uD83D\uDFFF";
        assertThat(run("import", HEADER + "a,1,1,1799150403000,1," + source, UTF_8))
                .isZero();
        assertThat(run("import", CLICK.replace("Café", source), UTF_8)).isZero();
        assertThat(run("import", CLICK, ISO_8859_1)).isEqualTo(1);
        assertThat(err.toString()).contains("--encoding");
        assertThat(printed("source")).containsExactly(source, source);
    }

    @Test
    void aLaterHeaderMustHaveTheColumnsToo() throws IOException {
        String rows =
                HEADER + "a,1,1,1799150403000,1,\nclick_id,campaign,creative,ts,price,source\nb,2,2,1799150403000,2,\n";
        assertThat(run("import", rows, UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("the header on line 3 has no column advertiser_id");
        assertThat(printed("click_id")).containsExactly("a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "click_id;\r\na;\r\nb;\r\n",
                "click_id\t\na\nb\t",
                "|click_id|\n|a|\n|b|",
                "click_id\na\nClick ID\nb"
            })
    void anEmptyColumnIsNoPartOfAnId(String rows) throws IOException {
        assertThat(run("void", rows, UTF_8)).isZero();
        assertThat(printed("click_id")).containsExactly("a", "b");
    }

    @Test
    void whatIsListedIsReadBackUnchanged() throws IOException {
        String[] pieces = {
            "'",
            "'",
            "\"",
            " ",
            ",",
            ";",
            "|",
            "=",
            "-",
            "+",
            "@",
            "#",
            "\\",
            "a",
            "1",
            ".0",
            "E+7",
            "NULL",
            "#N/A",
            "b",
            "click_id",
            "source",
            "{",
            "}",
            "(",
            ")"
        };
        String[] inSourcesOnly = {"\n", "\r", "\r\n", "\t", "\u00A0", "é", "\u0001", ",,,,,,\n"};
        Random random = new Random(11);
        List<String> ids = new ArrayList<>();
        List<String> sources = new ArrayList<>();
        List<List<String>> rows =
                new ArrayList<>(List.of(List.of((HEADER.strip() + ",received_at,status").split(","))));
        for (int i = 0; i < 20_000; i++) {
            ids.add(joined(random, pieces, pieces));
            sources.add(joined(random, pieces, inSourcesOnly));
            rows.add(List.of(
                    CsvGuard.guarded("click_id", ids.getLast()),
                    "1",
                    "1",
                    "1799150403000",
                    "1",
                    CsvGuard.guarded("source", sources.getLast()),
                    "1799150404000",
                    "click"));
        }
        String listing = new String(Csv.guardedRows(rows), UTF_8);

        assertThat(run("import", listing, UTF_8)).as(err.toString()).isZero();
        assertThat(printed("click_id")).isEqualTo(ids);
        assertThat(printed("source")).isEqualTo(sources);
        out.getBuffer().setLength(0);
        assertThat(run("void", listing, UTF_8)).as(err.toString()).isZero();
        assertThat(printed("click_id")).isEqualTo(ids);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2026-06-03 09:00 BST           | Europe/London   | 2026-06-03T08:00:00Z
            2026-06-03 09:00 BST           |                 | BST' has a zone's name, and those are ambiguous
            2026-06-03 09:00 GMT           | Europe/London   | 2026-06-03T09:00:00Z
            2026-06-03 09:00 UTC           |                 | 2026-06-03T09:00:00Z
            2026-06-03 09:00 GMT+02:00     |                 | 2026-06-03T07:00:00Z
            2026-06-03 09:00 Asia/Tokyo    | UTC             | 2026-06-03T00:00:00Z
            2026-06-03 09:00 CST           | Asia/Shanghai   | 2026-06-03T01:00:00Z
            2026-06-03 09:00 CST           | America/Chicago | not the one that America/Chicago had
            2026-06-03 09:00 EST           |                 | are ambiguous
            2026-06-03 09:00 CET           |                 | are ambiguous
            2026-10-25 02:30 CEST          | Europe/Berlin   | 2026-10-25T00:30:00Z
            2026-10-25 02:30 CET           | Europe/Berlin   | 2026-10-25T01:30:00Z
            """)
    void takesAZonesNameOnlyWhereItMeansOneThing(String time, String zone, String result) throws IOException {
        List<String> options = new ArrayList<>(List.of("--time-format", "uuuu-MM-dd HH:mm z"));
        options.addAll(zone == null ? List.of() : List.of("--zone", zone));
        run("void", "click_id,event_time\na," + time, UTF_8, options.toArray(String[]::new));
        assertThat(out.toString() + err).contains(result);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            uuuu-MM-dd HH:MM                    | names the month twice, as MM and MM
            uuuu-MM-dd HH[:MM]                  | names the month twice
            yyyy-mm-dd HH:mm                    | names the minute twice
            uuuu-MM-dd HH:hh                    | names the hour twice, as HH and hh
            uuuu-MM-dd HH:mm:ss.sss             | names the second twice
            [uuuu-MM-dd][dd.MM.uuuu] HH:mm['m'] | 2027-01-05T12:01:00Z
            """)
    void refusesAPatternThatNamesAFieldTwice(String pattern, String result) throws IOException {
        run("void", "click_id,event_time\na,2027-01-05 12:01\n", UTF_8, "--time-format", pattern, "--zone", "UTC");
        assertThat(out.toString() + err).contains(result).hasLineCount(1);
    }

    @Test
    void sendsNothingOfAGzipFileWithAnyDamage() throws IOException {
        ByteArrayOutputStream members = new ByteArrayOutputStream();
        int second = 0;
        for (int i = 0; i < 2; i++) {
            second = members.size();
            try (OutputStream member = new GZIPOutputStream(members)) {
                member.write(CLICK.getBytes(UTF_8));
            }
        }
        byte[] whole = members.toByteArray();
        for (int at : new int[] {second + 1, second + 9, second + 30, whole.length - 5}) {
            assertThat(run("import", "rows.gz", Arrays.copyOf(whole, at))).isEqualTo(1);
        }
        for (int at : new int[] {second, second + 2, second + 60, whole.length - 5}) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 1;
            assertThat(run("import", "rows.gz", flipped)).isEqualTo(1);
        }
        assertThat(err.toString().lines()).hasSize(8).allMatch(line -> line.contains("it is not valid gzip"));
        assertThat(run("import", "rows.gz", new byte[0])).isEqualTo(1);
        assertThat(err.toString()).endsWith("rows.gz: it is empty\n");
        assertThat(run("import", "rows.gz", whole)).isZero();
        assertThat(out).hasToString(CLICK.repeat(2));
    }

    @Test
    void hasOneMessageForAllThatIsNotText() throws IOException {
        for (byte[] content : List.of(
                "PK\3\4\24\0".getBytes(ISO_8859_1),
                "\37\213\10\10rows".getBytes(ISO_8859_1),
                HEADER.getBytes(UTF_16LE),
                CLICK.getBytes(UTF_16LE))) {
            assertThat(run("import", "rows", content)).isEqualTo(1);
        }
        assertThat(err.toString().lines()).hasSize(4).allMatch(line -> line.endsWith("it " + FileOptions.NOT_TEXT));
    }

    @Test
    void aBrokenLineOfNdjsonSparesTheRest() throws IOException {
        assertThat(run("import", CLICK + "\n{\"click_id\": \n" + CLICK, UTF_8)).isEqualTo(1);
        assertThat(err.toString()).contains("rows.txt:3: it is not one whole JSON object");
        assertThat(out).hasToString(CLICK.repeat(2));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 1000})
    void readsObjectsThatAreJoinedOnOneLine(int objects) throws IOException {
        String joined = CLICK.strip().repeat(objects);
        assertThat(run("import", joined, UTF_8)).as(err.toString()).isZero();
        assertThat(run("import", CLICK + joined + "\n[" + CLICK.strip() + "]", UTF_8))
                .isZero();
        assertThat(out).hasToString(CLICK.repeat(2 * objects + 2));
    }

    @Test
    void anObjectThatAStrayBraceHasCutShortIsNotSent() throws IOException {
        assertThat(run("void", "{\"click_id\":\"a\"},\"action\":\"retract\"}\n{\"click_id\":\"b\"}", UTF_8))
                .isEqualTo(1);
        assertThat(printed("click_id")).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void eachRowWithABrokenQuoteIsNamedAndNoOtherIsLost(String lineEnd) throws IOException {
        List<String> good = List.of("pub-88", "\"a, \"\"b\"\"\"", "\"two" + lineEnd + "lines\"", "27\" screen");
        List<String> broken = List.of("\"Best\" deals", "\"red shoes", "\"\"x");
        Random random = new Random(5);
        StringBuilder rows = new StringBuilder(HEADER.strip() + lineEnd);
        List<String> ids = new ArrayList<>();
        List<String> places = new ArrayList<>();
        for (int row = 0, line = 2; row < 5000; row++, line++) {
            boolean bad = random.nextInt(20) == 0 || row == 4990;
            String source = row > 4990 ? "pub" : row == 4990 ? broken.get(1) : oneOf(random, bad ? broken : good);
            rows.append("click-" + row + ",1,1,1799150403000,1," + source + lineEnd);
            if (bad && row <= 4990) {
                places.add("rows.txt:" + line + ": a quote");
            } else {
                ids.add("click-" + row);
            }
            boolean blankFollows = random.nextInt(10) == 0;
            rows.append(blankFollows ? lineEnd : "");
            line += (blankFollows ? 1 : 0) + (source.contains(lineEnd) ? 1 : 0);
        }

        assertThat(run("import", rows.toString(), UTF_8)).isEqualTo(1);
        assertThat(printed("click_id")).isEqualTo(ids);
        assertThat(err.toString()).containsSubsequence(places);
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
    void anEmptySourceIsNotAMissingOne() throws IOException {
        String json = """
                {"click_id":"a","advertiser_id":1,"ad_id":1,"event_time":1799150403000,"cost_micros":1,"source":"","currency":""}
                {"click_id":"b","advertiser_id":1,"ad_id":1,"event_time":1799150403000,"cost_micros":1,"source":null}
                """;
        String csv = HEADER + "a,1,1,1799150403000,1," + CsvGuard.guarded("source", "") + "\nb,1,1,1799150403000,1,\n";

        assertThat(run("import", json, UTF_8)).as(err.toString()).isZero();
        assertThat(run("import", csv, UTF_8)).as(err.toString()).isZero();

        assertThat(printed("source")).containsExactly("", null, "", null);
        assertThat(printed("currency")).containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(strings = {"micros\":1}\n", "}\r\n", "[\"a\"],\"ad_id\":1}\n\n", "{\"city\":1},\"ad_id\":1}\n"})
    void aLogMayBeginWithinALine(String rest) throws IOException {
        assertThat(run("import", rest + CLICK, UTF_8)).isOne();

        assertThat(out).hasToString(CLICK);
        assertThat(err.toString()).contains("rows.txt:1: ");
    }

    @Test
    void aBackslashIsTextInTheListOfLeftVoids() throws IOException {
        String left = "click_id,verdict_id,state,event_time,author\nc1,CORP\\tom-1,standing,,analyst\n";

        assertThat(run("void", left, UTF_8, "--retract")).as(err.toString()).isZero();

        assertThat(printed("verdict_id")).containsExactly("CORP\\tom-1");
    }

    @Test
    void andInAnExportOfCredits() throws IOException {
        Path file = Files.writeString(folder.resolve("credits.csv"), """
                type,period,number,credit_id,advertiser_id,kind,ad_id,service_period,currency,amount_micros,\
                reason,public_reason,author,received_at,rows
                credit,2027-01-05,1,CORP\\tom-1,17,fraud,,,USD,5,C:\\temp\\,,finance,2027-01-05T12:00:00Z,
                """);

        int exitCode = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute("credits", "send", "--dry-run", file.toString());

        assertThat(exitCode).as(err.toString()).isZero();
        assertThat(printed("credit_id")).containsExactly("CORP\\tom-1");
        assertThat(printed("reason")).containsExactly("C:\\temp\\");
    }

    @Test
    void aListOfIdsIsEnoughForVoids() throws IOException {
        assertThat(run("void", "Click ID\n'-c1\n", UTF_8, "--reason", "farm")).isZero();
        assertThat(out.toString().replaceFirst("[0-9a-f]{12}", "HASH")).isEqualTo("""
                {"verdict_id":"file-HASH","click_id":"-c1","action":"VOID","reason":"farm","event_time":null,"advertiser_id":null,"public_reason":null}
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

    private static String oneOf(Random random, List<String> texts) {
        return texts.get(random.nextInt(texts.size()));
    }

    private static String joined(Random random, String[] usual, String[] rare) {
        StringBuilder text = new StringBuilder();
        for (int pieces = 1 + random.nextInt(4); pieces > 0; pieces--) {
            String[] from = random.nextInt(4) == 0 ? rare : usual;
            text.append(from[random.nextInt(from.length)]);
        }
        return text.toString();
    }

    private List<String> printed(String field) {
        return out.toString()
                .lines()
                .map(line -> JsonMapper.shared().readTree(line).path(field).stringValue(null))
                .toList();
    }

    private int run(String command, String content, Charset encoding, String... options) throws IOException {
        return run(command, "rows.txt", content.getBytes(encoding), options);
    }

    private int run(String command, String name, byte[] content, String... options) throws IOException {
        Path file = Files.write(folder.resolve(name), content);
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(Stream.concat(Stream.of(command, "--dry-run", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
