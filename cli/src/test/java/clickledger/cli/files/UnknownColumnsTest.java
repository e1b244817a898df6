package clickledger.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** No credit or void is sent without a column that may change what it means. */
@Tag("slow")
class UnknownColumnsTest {
    private static final String CREDITS = "credits send --kind pricing --reason why";
    private static final String CLICKS =
            "click_id,advertiser_id,ad_id,event_time,cost_micros,%s\nc,1,1,1799150403000,5,%s\n";

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @ParameterizedTest
    @CsvSource({"status,rejected", "Buchungsart,S", "type,credit", "received_at,today", "invoice_id,7"})
    void aCreditWithAnUnknownColumnIsSentOnlyOnceThatIsDeclared(String column, String word) throws IOException {
        assertNeedsDeclaring(
                CREDITS, "credit_id,advertiser_id,amount_micros,%s\nc,17,80,%s\n".formatted(column, word), column);
        assertNeedsDeclaring(
                CREDITS,
                json("{'credit_id':'c','advertiser_id':17,'amount_micros':8,'%s':'%s'}".formatted(column, word)),
                column);
    }

    @ParameterizedTest
    @CsvSource({"status,dismissed", "status,duplicate", "cancelled_at,''", "device_id,a99f", "void,false"})
    void soIsAVoid(String column, String word) throws IOException {
        for (String command : List.of("void", "void --preview", "void --retract")) {
            assertNeedsDeclaring(command, "click_id," + column + "\nc," + word + "\n", column);
            assertNeedsDeclaring(command, json("{'click_id':'c','" + column + "':'" + word + "'}"), column);
        }
    }

    @Test
    void noFileIsSentIfTheLastLineOfTheLastHasOne() throws IOException {
        Path sound = Files.writeString(folder.resolve("sound"), "click_id\na\n");
        Path joined =
                Files.writeString(folder.resolve("joined"), "click_id,reason\nb,x\nclick_id,reason,score\nc,x,1\n");
        String lines = "{'click_id':'d','model':null}\n".repeat(2000) + "{'click_id':'e','approved':false,'x':1}";

        assertThat(run("void " + sound + " " + joined, json(lines))).isOne();

        assertThat(out.toString()).isEmpty();
        assertThat(err.toString().strip())
                .contains("joined, ", "rows: nothing was sent")
                .endsWith("add --ignore score,approved,x");
    }

    @Test
    void aPipeStopsAtTheFirstRowThatHasOne() {
        InputStream before = System.in;
        String lines = "{'click_id':'a'}\n{'click_id':'b','approved':false}\n{'click_id':'c'}\n";
        System.setIn(new ByteArrayInputStream(json(lines).getBytes(UTF_8)));
        try {
            assertThat(execute(List.of("void", "--dry-run", "-"))).isOne();
        } finally {
            System.setIn(before);
        }
        assertThat(out.toString()).hasLineCount(1);
        assertThat(err.toString()).contains("nothing from line 2 on was sent", "--ignore approved");
    }

    @Test
    void aShellTakesThePrintedOptionWhateverTheNames() throws IOException, InterruptedException {
        Random random = new Random(1);
        String letters = "xZ7_ ,\"'\\\t$`*;@-=%";
        for (int round = 0; round < 30; round++) {
            List<String> names = Stream.generate(() -> random.ints(random.nextInt(5), 0, letters.length())
                            .mapToObj(i -> letters.substring(i, i + 1))
                            .collect(joining()))
                    .limit(3)
                    .toList();
            String rows = round % 2 == 0
                    ? names.stream()
                                    .map(name -> '"' + name.replace("\"", "\"\"") + "\",")
                                    .collect(joining()) + "click_id\n1,2,3,c\n"
                    : names.stream()
                            .map(name -> JsonMapper.shared().writeValueAsString(name) + ":1,")
                            .collect(joining("", "{", "\"click_id\":\"c\"}\n"));
            assertThat(run("void", rows)).as(rows).isOne();
            String option = err.toString().strip().split(", add ", 2)[1];
            Process shell = new ProcessBuilder("sh", "-c", "printf '%s\\n' " + option).start();
            List<String> words = new ArrayList<>(
                    List.of("void", "--dry-run", folder.resolve("rows").toString()));
            words.addAll(new String(shell.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .toList());
            shell.waitFor();

            assertThat(execute(words)).as("%s%s", rows, err).isZero();
            assertThat(out.toString()).hasLineCount(1);
        }
    }

    @Test
    void aColumnWithNoNameCountsOnlyIfItHasAValue() throws IOException {
        assertNeedsDeclaring("void", ",click_id\n0,c\n", "column_1");
        assertThat(run("void", ",click_id\n,c\n")).isZero();
    }

    @Test
    void aColumnThatIsReadCannotBeIgnored() throws IOException {
        assertThat(run("void --ignore action", "click_id,action\nc,void\n")).isNotZero();
        assertThat(err.toString()).contains("action is always read");
    }

    @ParameterizedTest
    @CsvSource({
        "currency_code,JPY,JPY",
        "customer.currency_code,jpy,JPY",
        "ccy,Japanese Yen,JPY",
        "'currency,ccy','USD,JPY',USD"
    })
    void aCostsCurrencyIsSentForTheClusterToJudge(String column, String value, String code) throws IOException {
        assertThat(run("import", CLICKS.formatted(column, value)))
                .as(err.toString())
                .isZero();
        assertThat(out.toString()).contains(json("'currency':'" + code + "'"));
    }

    @ParameterizedTest
    @CsvSource({"ccy,£", "cur,978", "'ccy,user_currency','USD,EUR'", "'ccy,ccy','USD,EUR'"})
    void aClickWhoseCurrencyIsInDoubtNeedsItStated(String column, String value) throws IOException {
        for (String command : List.of("import", "backfill --name late")) {
            assertThat(run(command, CLICKS.formatted(column, value))).isOne();
            assertThat(out.toString()).isEmpty();
            assertThat(err.toString()).contains("rows:2: ", "--currency");
            assertThat(run(command + " --currency usd", CLICKS.formatted(column, value)))
                    .isZero();
            assertThat(out.toString()).contains(json("'currency':'USD'"));
        }
    }

    @Test
    void aRowsOwnCurrencyOutweighsTheOption() throws IOException {
        assertThat(run("import --currency USD", CLICKS.formatted("currency", "EUR")))
                .isZero();
        assertThat(out.toString()).contains(json("'currency':'EUR'"));
    }

    @Test
    void aClicksOtherColumnsAreNamedOnce() throws IOException {
        assertThat(run("import", CLICKS.formatted("ip,Is Test,ccy", "a,true,").repeat(2)))
                .isZero();
        assertThat(err.toString()).hasLineCount(1).contains("rows: ignoring ip, Is Test, ccy");
    }

    @Test
    void jsonThatIsNotStandardIsNamedByItsLineWithNoAdviceForProgrammers() throws IOException {
        assertThat(run("void", json("# from the vendor\n{'click_id':'a'}\n"))).isOne();
        assertThat(err.toString()).contains("line 1 is not JSON; delete all before line 2");
        assertThat(run("void", json("{'click_id':'a'}\n{'click_id':'b','note':NaN}\n// end\n{'note':+1}\n")))
                .isOne();
        assertThat(err.toString())
                .contains("rows:2: ", "'NaN'", "rows:3: ", "rows:4: ")
                .doesNotContain("Feature", "enable");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "None", "#N/A", "NULL"})
    void anUnmarkedRowOfASheetIsNotVoided(String mark) throws IOException {
        assertThat(run("void", "Click ID,Action\r\nhonest," + mark + "\r\nbot,Void\r\n"))
                .isOne();
        assertThat(out.toString()).contains("bot").hasLineCount(1);
        assertThat(err.toString()).contains("rows:2: action");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ",'action':null", ",'action':''"})
    void anUnmarkedObjectIsNotVoided(String mark) throws IOException {
        String honest = "{'click_id':'honest'" + mark + "}\n";
        assertThat(run("void", json(honest + "{'click_id':'bot','action':'void'}\n" + honest)))
                .isOne();
        assertThat(out.toString()).contains("bot").hasLineCount(1);
        assertThat(err.toString()).contains("rows:1: action is missing", "rows:3: action is missing");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "void|click_id,Note\nc,dismissed",
                "void|click_id,Ad ID,cost_micros,source,currency\nc,1,5,pub,USD",
                "void|click_id,advertiser_id,ad_id,event_time,cost_micros,source,received_at,status,void\nc,1,1,1799150403000,5,,x,click,false",
                "void|change,at,salt,click_id,event_time,received_at,source,cost_delta,verdict_id,reason,author,public_reason\n"
                        + "click,x,click-0,c,1799150403000,x,,0.25,,,,",
                "void --retract|click_id,verdict_id,state,event_time,author\nc,v,waiting,,vendor",
                CREDITS + "|type,period,number,credit_id,advertiser_id,amount_micros,author,received_at,rows\n"
                        + "credit,2027-01-05,1,c,17,-5,desk,x,\ntotal,2027-01-05,,,,-5,,,1"
            })
    void aNoteAClicksOwnFieldsAndExportsNeedNoOption(String commandAndRows) throws IOException {
        String[] parts = commandAndRows.split("\\|", 2);
        assertThat(run(parts[0], parts[1])).as(err.toString()).isZero();
        assertThat(out.toString()).hasLineCount(1);
    }

    private static String json(String text) {
        return text.replace('\'', '"');
    }

    private void assertNeedsDeclaring(String command, String rows, String column) throws IOException {
        assertThat(run(command, rows)).as(rows).isOne();
        assertThat(out.toString()).isEmpty();
        assertThat(err.toString().strip()).contains("nothing was sent").endsWith("add --ignore " + column);

        assertThat(run(command + " --ignore " + column, rows))
                .as(err.toString())
                .isZero();
        assertThat(out.toString()).hasLineCount(1);
        assertThat(err.toString()).contains("rows: ignoring " + column);
    }

    private int run(String command, String rows) throws IOException {
        Path file = Files.writeString(folder.resolve("rows"), rows);
        return execute(Stream.concat(Stream.of(command.split(" ")), Stream.of("--dry-run", file.toString()))
                .toList());
    }

    private int execute(List<String> words) {
        out.getBuffer().setLength(0);
        err.getBuffer().setLength(0);
        return Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(words.toArray(String[]::new));
    }
}
