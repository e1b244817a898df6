package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.ManualCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fraud analyst's work through the command line. Each test has an advertiser of its own. */
class FraudDeskTest {
    private static final String YESTERDAY = "2027-01-05T23:00:00Z";
    private static final String FROM = "--from=2027-01-05T00:00:00Z";
    private static final String TO = "--to=2027-01-07T00:00:00Z";

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    /** Advertisers 1 to 3 each get 30 clicks from "farm" and 3 from "shop" in one minute, and that day is sealed. */
    @BeforeAll
    static void importADay() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), YESTERDAY, Map.of());
        String rows = IntStream.range(0, 99)
                .mapToObj(i -> "c%d;%d;7;%s;1000;%s".formatted(i, 1 + i % 3, YESTERDAY, i < 90 ? "farm" : "shop"))
                .collect(Collectors.joining("\n"));
        Path file = Files.writeString(
                folder.resolve("clicks.csv"),
                "click_id;advertiser_id;ad_id;event_time;cost_micros;source\n" + rows
                        + "\nold;1;7;2026-01-01T00:00Z;1;");
        Command imported = run("import", file.toString());
        // A slow node makes the client send rows again, and those that were stored the first time are duplicates.
        Matcher summary = Pattern.compile("100 rows: (\\d+) accepted, (\\d+) duplicate, 1 bad, 0 unconfirmed")
                .matcher(imported.out());
        assertThat(summary.matches()).as(imported.out()).isTrue();
        assertThat(Integer.parseInt(summary.group(1)) + Integer.parseInt(summary.group(2)))
                .isEqualTo(99);
        assertThat(imported.err()).contains("clicks.csv:101: event_time is");
        assertThat(imported.exitCode()).isEqualTo(1);
        cluster.setClock(Instant.parse("2027-01-06T07:00:00Z"));
        cluster.awaitSeal("2027-01-05");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aRuleIsPreviewedAppliedKeptAcrossACrashAndRetracted() throws IOException {
        assertThat(run("void", "--advertiser=1", "--source=farm", FROM, TO).out())
                .contains("would void 30 clicks, cost 0.03", "2027-01-05: 30 clicks", "sealed");
        assertThat(clicksOf(1)).isEqualTo(33);

        String rule = apply("--advertiser=1", "--source=farm", 30);
        assertThat(clicksOf(1)).isEqualTo(3);
        assertThat(apply("--advertiser=1", "--source=farm", 30))
                .as("the rule of a repeated request")
                .isEqualTo(rule);
        assertThat(run("void", "--advertiser=1", FROM, TO).out())
                .contains("would void 3 clicks, cost 0.003", "30 more clicks match, but are void already");
        cluster.local().kill();
        cluster.startAll();
        cluster.store("/v1/clicks", List.of(fromSource("farm", "late", 1), fromSource("shop", "honest", 1)));
        eventually()
                .until(() -> cluster.node(2)
                        .read("/v1/clicks?click_id=late")
                        .get("void")
                        .booleanValue());
        assertThat(cluster.node(3)
                        .read("/v1/clicks?click_id=late")
                        .at("/verdicts/0/author")
                        .asString())
                .isEqualTo("rule:" + rule);
        assertThat(clicksOf(1)).isEqualTo(4);

        assertThat(run("rules", "retract", rule).out()).startsWith("rule " + rule + " is retracted: 31 clicks");
        assertThat(clicksOf(1)).isEqualTo(35);
        assertThat(run("rules", "list").out()).contains("source farm, advertiser_id 1", "created_by admin");
    }

    @Test
    void aLateClickTakesItsBurstOverTheLimit() {
        apply("--advertiser=2", "--max-clicks-per-minute=3", 30);
        assertThat(clicksOf(2)).isEqualTo(3);
        cluster.store("/v1/clicks", List.of(fromSource("shop", "fourth", 2)));
        eventually().until(() -> clicksOf(2) == 0);
    }

    @Test
    void exportedClicksCanBeVoidedAndReinstatedAsAFile() throws IOException {
        String csv = run("clicks", "3", "7", "--source=shop", FROM, TO).out();
        assertThat(csv.lines())
                .hasSize(4)
                .contains("c92,3,7," + YESTERDAY + ",1000,shop," + YESTERDAY + ",click,false");
        assertThat(cluster.node(1)
                        .list(
                                "/v1/advertisers/3/ads/7/clicks?from=" + YESTERDAY + "&to=2027-01-06T00:00:00Z",
                                "clicks",
                                4))
                .hasSize(33)
                .doesNotHaveDuplicates();
        String file = Files.writeString(folder.resolve("suspects.csv"), csv).toString();
        assertThat(run("void", file).out()).startsWith("3 rows: 3 accepted");
        assertThat(run("void", file).out()).startsWith("3 rows: 0 accepted, 3 duplicate");
        assertThat(clicksOf(3)).isEqualTo(30);
        assertThat(run("void", "--retract", file).out()).startsWith("3 rows: 3 accepted");
        assertThat(clicksOf(3)).isEqualTo(33);
    }

    @Test
    void anyStoredIdComesBackFromAListing() throws IOException {
        List<String> ids = List.of("a", " a", "a ", " ", "=b", "'=b", "''=b", "NULL", "1E+5", "click_id", "\"c\",d");
        String source = "x,,,,,,,\r\nNULL ";
        cluster.store(
                "/v1/clicks", ids.stream().map(id -> fromSource(source, id, 4)).toList());

        for (String form : List.of("--source=" + source, "--json")) {
            String listing = run("clicks", "4", "7", form, FROM, TO).out();
            String file = Files.writeString(folder.resolve("listing"), listing).toString();
            String verdictId = "--verdict-id=" + form.length();
            run("import", file).succeeded();
            assertThat(clicksOf(4)).isEqualTo(ids.size());
            run("void", verdictId, file).succeeded();
            assertThat(clicksOf(4)).isZero();
            run("void", verdictId, "--retract", file).succeeded();
        }
    }

    @Test
    void refusesARuleThatIsWiderThanItLooks() {
        assertThat(run("void", FROM, TO, "--apply").err()).contains("it would void every click");
        assertThat(run("void", FROM, TO, "--ad=7", "--source=farm").err()).contains("ad_id needs advertiser_id");
        assertThat(run("void", "--from=2026-01-01T00:00:00Z", TO, "--source=farm")
                        .err())
                .contains("at most 59 days back");
        Api.Answer misspelt = cluster.node(1)
                .post(
                        "/v1/rules",
                        Map.of("from", YESTERDAY, "to", "2027-01-07T00:00:00Z", "advertiser_id", 1, "sorce", "x"));
        assertThat(misspelt.status()).isEqualTo(400);
        assertThat(misspelt.text()).contains("sorce");
        assertThat(cluster.node(1).get("/v1/rules/99").status()).isEqualTo(404);
    }

    /** Returns the rule's number. */
    private static String apply(String advertiser, String condition, int clicks) {
        Command applied = run("void", advertiser, condition, FROM, TO, "--apply");
        assertThat(applied.out()).as(applied.err()).contains("is watching: " + clicks + " clicks voided");
        return applied.out().split(" ", -1)[1];
    }

    private static Map<String, Object> fromSource(String source, String clickId, long advertiser) {
        Map<String, Object> click = new HashMap<>(click(clickId, advertiser, 7, YESTERDAY, 1000));
        click.put("source", source);
        return click;
    }

    private static long clicksOf(long advertiser) {
        cluster.publish();
        return cluster.node(1).clicksOf(advertiser);
    }

    private static Command run(String... arguments) {
        return Command.run(cluster.local().directory(), arguments);
    }
}
