package clickledger.commands;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.contract.Api;
import clickledger.contract.ManualCluster;
import clickledger.support.Command;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Two sealed days on a real cluster, the second with a credit for the first, as finance and an advertiser see them. */
class BillingCommandsTest {
    private static final Instant NOON = Instant.parse("2027-01-05T12:00:00Z");
    private static final String WINDOW = "17-4211-" + NOON.getEpochSecond() / 60;
    private static final String HOSTILE = "=1+1,\"<script>\u001b[2J";

    /** By advertiser. */
    private static final Map<Integer, String> ODD_IDS = Map.of(105, "'NULL", 106, "NULL", 107, "1.5E17", 108, "-x");

    @TempDir
    static Path directory;

    private static ManualCluster cluster;
    private static Api api;
    private static String firstWatermark;

    @BeforeAll
    static void billTwoDays() throws IOException {
        cluster = new ManualCluster(directory.resolve("cluster"), NOON.toString(), Map.of());
        api = cluster.node(2);
        List<Map<String, Object>> clicks = new ArrayList<>();
        for (int i = 0; i < 12; i++) {
            clicks.add(click("c" + i, 17, 4211, NOON, 250_000));
            clicks.add(click(ODD_IDS.getOrDefault(100 + i, "other" + i), 100 + i, 1, NOON, 5_000));
        }
        clicks.add(clicks.getFirst());
        cluster.store("/v1/clicks", clicks);
        cluster.publish();
        firstWatermark = cluster.now().toString();

        cluster.setClock(Instant.parse("2027-01-06T07:00:00Z"));
        cluster.awaitSeal("2027-01-05");
        Map<String, Object> fraud = new HashMap<>(verdict("v1", "c0", "void"));
        fraud.put("reason", HOSTILE);
        fraud.put("public_reason", "invalid traffic");
        cluster.store("/v1/verdicts", List.of(fraud));
        cluster.store(
                "/v1/clicks",
                List.of(click("straggler", 17, 4211, NOON, 100_000), click("next", 17, 7, cluster.now(), 10_000)));
        cluster.setClock(Instant.parse("2027-01-07T06:15:00Z"));
        cluster.awaitSeal("2027-01-06");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void anExportHasEveryInvoiceAControlTotalAndTheSameBytesOnEveryNode() {
        String csv = run("invoice export 2027-01-05").out();
        List<String> lines = csv.lines().toList();
        assertThat(lines).hasSize(15);
        assertThat(lines.getFirst())
                .isEqualTo(
                        "type,period,number,advertiser_id,currency,clicks,voided,cost_micros,rounding_micros,amount_due,amount,rows,series");
        assertThat(lines.get(13)).startsWith("invoice,2027-01-05,13,");
        assertThat(lines.getLast()).isEqualTo("total,2027-01-05,,,USD,24,0,3060000,-60000,300,3.00,13," + series(api));
        for (int node = 1; node <= ManualCluster.NODES; node++) {
            assertThat(cluster.node(node)
                            .get("/v1/periods/2027-01-05/invoices.csv")
                            .text())
                    .isEqualTo(csv);
        }

        assertThat(run("invoice export 2027-01-06").out())
                .contains("invoice,2027-01-06,14,17,USD,1,1,-140000,0,-14,-0.14,," + series(api) + "\r\n");
        List<JsonNode> ndjson = run("invoice export 2027-01-06 --lines --format ndjson")
                .out()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();
        assertThat(rows(ndjson, "type", "cost_micros")).containsExactly("line 10000", "line -150000", "total -140000");
        assertThat(api.get("/v1/periods/2027-01-07/invoices.csv").status()).isEqualTo(409);
    }

    @Test
    void aPrintedInvoiceShowsEachCreditsDayAdAndReason() throws IOException {
        Path page = directory.resolve("invoice.html");
        run("invoice print 2027-01-06 17 --to " + page);
        assertThat(Files.readString(page)
                        .replaceAll("(?s)<style>.*</style>|<[^>]+>", " ")
                        .replaceAll("\\s+", " "))
                .contains("Invoice 14", "7 1 0 1 0.010000", "Amount credited -0.14 USD", "Earlier days -0.150000")
                .contains("2027-01-05 4211 Credit for clicks voided as fraud -1 -0.250000")
                .contains("2027-01-05 4211 Clicks that arrived after that day was closed 1 0.100000");
        assertThat(api.get("/v1/periods/2027-01-06/invoices/100/print").status())
                .isEqualTo(404);
    }

    @Test
    void anAdvertisersInvoicesComeNewestFirst() {
        assertThat(rows(api.list("/v1/advertisers/17/invoices", "invoices", 1), "period", "amount_due"))
                .containsExactly("2027-01-06 -14", "2027-01-05 300");
        assertThat(run("invoice list 100").out()).hasLineCount(1).contains("of 2027-01-05", "due 0.00 USD");
        assertThat(run("invoice show 2027-01-06 17 --json").lastLineAsJson().get("lines"))
                .hasSize(2);
    }

    @Test
    void countsCanBeReadAsTheyStoodAndAsCsv() {
        String range = " --from 2027-01-05T00:00:00Z --to 2027-01-08T00:00:00+09:00";
        assertThat(rows(
                        run("counts 17 --ad 4211 --json --as-of " + firstWatermark + range)
                                .lastLineAsJson()
                                .get("windows"),
                        "clicks",
                        "cost_micros"))
                .containsExactly("12 3000000");
        assertThat(run("counts 17 --step day --csv" + range).out().lines())
                .containsExactly(
                        "start,gross_clicks,voided,clicks,cost_micros,cost,currency,watermark",
                        "2027-01-05T00:00:00Z,13,1,12,2850000,2.850000,USD,2027-01-07T06:15:00Z",
                        "2027-01-06T00:00:00Z,1,0,1,10000,0.010000,USD,2027-01-07T06:15:00Z");
        assertThat(run("counts 17 --by-ad").out())
                .containsPattern("(?m)^7 +1 +0 +0.010000")
                .doesNotContain("4211");
        assertThat(clickledger("counts 17 --step week --dir", directory.resolve("cluster"))
                        .err())
                .hasLineCount(1)
                .contains("step");
    }

    @Test
    void anInvoiceLeadsToTheVerdictAndAClickBackToItsInvoices() {
        String down = run("explain invoice 2027-01-06 17").out();
        assertThat(down)
                .containsSubsequence(
                        "invoice 14",
                        "  line for ad 4211 on 2027-01-05",
                        "    window 2027-01-05T12:00:00Z: 0 clicks, 1 voided, cost -0.150000",
                        ", fraud, billed to 2027-01-06: -1 clicks",
                        "salt click-",
                        "void at 2027-01-06T07:00:00Z: click c0, cost 0.250000; verdict v1 by admin: =1+1")
                .contains("late at 2027-01-06T07:00:00Z: click straggler")
                .doesNotContain("\u001b", "do not add up");

        JsonNode up = api.read("/v1/explain?click_id=c0&event_time=" + NOON);
        assertThat(up.get("changes")
                        .valueStream()
                        .map(change -> row(change.get("entry"), "reason") + " " + row(change.get("invoice"), "period")))
                .containsExactly("on_time 2027-01-05", "fraud 2027-01-06");
        assertThat(run("explain click c0 --event-time " + NOON).out())
                .containsSubsequence("on_time at", "entry " + WINDOW, "void at", "invoice 14");
        assertThat(api.get("/v1/advertisers/17/ledger/" + WINDOW + "-99").status())
                .isEqualTo(404);
        assertThat(api.get("/v1/advertisers/18/ledger/" + WINDOW + "-1").status())
                .isEqualTo(400);
    }

    @Test
    void noReadGivesARoleTheFieldsThatAnotherDeniesIt() throws IOException {
        String analyst = run("token create nosy-analyst --role fraud").out().strip();
        String acme = run("token create nosy-acme --role advertiser --advertiser 17")
                .out()
                .strip();

        assertThat(everythingReadBy(cluster.local().token())).contains("amount_due", "<script>", "\"author\":\"admin");
        assertThat(everythingReadBy(analyst)).contains("<script>").doesNotContain("amount_due", "rounding_micros");
        assertThat(everythingReadBy(acme))
                .contains("amount_due", "invalid traffic")
                .doesNotContain("<script>", "\"author\":\"", "\"advertiser_id\":\"100", "other1");

        Path file = Files.writeString(directory.resolve("analyst.token"), analyst);
        assertThat(run("explain click c0 --token-file " + file).out())
                .contains("which is sealed")
                .doesNotContain("invoice 14", "yet");
    }

    /** Calls every route that reads, with values that lead to the voided click. */
    private static String everythingReadBy(String token) {
        String entryId = row(api.read("/v1/explain?click_id=c0").at("/changes/1/entry"), "entry_id");
        Map<String, String> values = Map.of(
                "advertiser", "17",
                "ad", "4211",
                "period", "2027-01-06",
                "service_period", "2027-01-05",
                "entry_id", entryId,
                "click_id", "c0",
                "from", NOON.toString(),
                "to", NOON.plusSeconds(60).toString());
        StringBuilder answers = new StringBuilder();
        api.read("/openapi.json").get("paths").forEachEntry((route, methods) -> {
            if (route.startsWith("/v1/") && methods.has("get")) {
                String path = route + "?";
                for (JsonNode parameter : methods.at("/get/parameters")) {
                    String name = row(parameter, "name");
                    String value = values.getOrDefault(name, "1");
                    if (row(parameter, "in").equals("path")) {
                        path = path.replace("{" + name + "}", value);
                    } else if (parameter.get("required").asBoolean()) {
                        path += name + "=" + value + "&";
                    }
                }
                answers.append(
                        api.as(token).get(path.substring(0, path.length() - 1)).text());
            }
        });
        return answers.toString();
    }

    @Test
    void aHostileReasonIsInertInCsvAndACreditIsStillANumber() {
        String entryId = api.list("/v1/advertisers/17/ledger", "entries", 100).stream()
                .filter(entry -> row(entry, "reason").equals("fraud"))
                .map(entry -> row(entry, "entry_id"))
                .findAny()
                .orElseThrow();
        assertThat(api.get("/v1/advertisers/17/ledger/" + entryId + "/causes.csv")
                        .text())
                .endsWith(",-0.250000,v1,\"'=1+1,\"\"<script>\u001b[2J\",admin,invalid traffic\r\n");

        String token = api.post("/v1/tokens", Map.of("name", "acme", "role", "advertiser", "advertiser_id", "17"))
                .json()
                .get("token")
                .stringValue();
        JsonNode verdict = api.as(token)
                .read("/v1/advertisers/17/ledger/" + entryId)
                .get("causes")
                .get(0)
                .get("verdict");
        assertThat(verdict.get("public_reason").stringValue()).isEqualTo("invalid traffic");
        assertThat(verdict.get("reason").isNull()).isTrue();
        assertThat(verdict.get("author").isNull()).isTrue();
        assertThat(api.as(token)
                        .get("/v1/advertisers/17/ledger/" + entryId + "/causes.csv")
                        .text())
                .endsWith(",-0.250000,v1,,,invalid traffic\r\n");
    }

    @Test
    void voidReadsTheSameIdsFromAnEntrysCauses() throws IOException {
        for (Map.Entry<Integer, String> odd : ODD_IDS.entrySet()) {
            String ledger = "/v1/advertisers/" + odd.getKey() + "/ledger";
            String entryId = row(api.list(ledger, "entries", 100).getFirst(), "entry_id");
            Path file = Files.writeString(
                    directory.resolve("causes.csv"),
                    api.get(ledger + "/" + entryId + "/causes.csv").text());
            assertThat(row(run("void --dry-run " + file).lastLineAsJson(), "click_id"))
                    .isEqualTo(odd.getValue());
        }
    }

    @Test
    void aFeedFileHasEachEntryOnceAfterACrash() throws IOException {
        Path file = directory.resolve("entries.ndjson");
        JsonNode first = api.read("/v1/feed?limit=5");
        assertThat(first.get("caught_up").booleanValue()).isFalse();
        Files.write(
                file, first.get("entries").valueStream().map(JsonNode::toString).toList());
        assertThat(clickledger("feed", file, "--dir", directory.resolve("cluster"))
                        .err())
                .contains("is not empty");

        Files.writeString(
                directory.resolve("entries.ndjson.cursor"),
                "{\"cursor\":" + first.get("next_cursor") + ",\"bytes\":" + Files.size(file) + "}");
        Files.writeString(file, "{\"entry_id\":\"half a li", StandardOpenOption.APPEND);
        run("feed " + file);
        assertThat(run("feed " + file).out())
                .startsWith("appended 0 entries; complete for all that was received before 2027-01-07T06:15:00Z");

        List<JsonNode> expected = new ArrayList<>(api.list("/v1/advertisers/17/ledger", "entries", 100));
        for (int advertiser = 100; advertiser < 112; advertiser++) {
            expected.addAll(api.list("/v1/advertisers/" + advertiser + "/ledger", "entries", 100));
        }
        assertThat(Files.readAllLines(file).stream().map(JsonMapper.shared()::readTree))
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(api.get("/v1/feed?cursor=abc").status()).isEqualTo(400);
    }

    private static Command run(String words) {
        return clickledger(words, "--dir", directory.resolve("cluster")).succeeded();
    }

    private static String series(Api api) {
        return api.read("/v1/status").get("cluster_id").stringValue().substring(0, 8);
    }
}
