package clickledger.contract;

import static clickledger.support.Command.clickledger;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.Main;
import clickledger.support.Command;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Rules and verdicts that meet a silent node, come twice, or name an odd source. */
class RuleCommandsTest {
    private static final String NOW = "2027-01-05T12:00:00Z";
    private static final String RANGE = "--from " + NOW + " --to 2027-01-05T13:00:00Z";

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), NOW, Map.of());
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    /** A command starts at any URL, and all but one are silent. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aRuleIsPreviewedAndMadeThoughNodesAreSilent() throws IOException {
        try (ServerSocket paused = new ServerSocket(0, 1000, InetAddress.getLoopbackAddress())) {
            String urls = String.join(",", Collections.nCopies(9, "http://127.0.0.1:" + paused.getLocalPort())) + ","
                    + cluster.local().urls().getFirst();
            for (String more : List.of("", " --apply")) {
                clickledger(
                                "void --source pub-1 " + RANGE + more,
                                "--url",
                                urls,
                                "--dir",
                                cluster.local().directory())
                        .succeeded();
            }
        }
    }

    @Test
    void theListOfRulesNamesTheBackfillThatOneReverts() {
        Path directory = cluster.local().directory();
        clickledger("void --backfill outage-jan --apply " + RANGE, "--dir", directory)
                .succeeded();

        assertThat(clickledger("rules list --dir", directory).succeeded().out()).contains("backfill outage-jan");
    }

    @Test
    void aLateTryOfARequestDoesNotBringItsRuleBack() throws Exception {
        String rule = create("5f2c0a91");
        clickledger("rules retract " + rule, "--dir", cluster.local().directory())
                .succeeded();

        assertThat(create("5f2c0a91")).isEqualTo(rule);
        assertThat(create("d3be7c3a")).isNotEqualTo(rule);
    }

    @Test
    void termsThatOnlyReadAlikeMakeTheirOwnRulesUnderOneKey() throws Exception {
        List<Map<String, String>> alike = List.of(
                Map.of(),
                Map.of("source", "null"),
                Map.of("reason", "null"),
                Map.of("public_reason", "null"),
                Map.of("reason", "a, publicReason=b", "public_reason", "c"),
                Map.of("reason", "a", "public_reason", "b, publicReason=c"));
        List<String> rules = new ArrayList<>();
        for (Map<String, String> texts : alike) {
            Map<String, String> terms = new HashMap<>(texts);
            terms.put("advertiser_id", "99");
            String rule = create("one-key", terms);
            cluster.node(1).post("/v1/rules/" + rule + "/retract", null);
            assertThat(create("one-key", terms)).isEqualTo(rule);
            rules.add(rule);
        }
        assertThat(rules).doesNotHaveDuplicates();
    }

    @Test
    void aRepeatedRequestKeepsTheVoidThatFollowsARetraction() {
        cluster.store("/v1/clicks", List.of(Api.click("again", 18, 7, NOW, 1000)));
        for (int time = 0; time < 2; time++) {
            cluster.node(1)
                    .post(
                            "/v1/verdicts",
                            List.of(Api.verdict("v", "again", "retract_if_found"), Api.verdict("v", "again", "void")));
            assertThat(cluster.node(1)
                            .read("/v1/clicks?click_id=again")
                            .get("void")
                            .asBoolean())
                    .as(time == 0 ? "the void is stored" : "the repeat has withdrawn the request's own void")
                    .isTrue();
        }
        assertThat(cluster.node(1)
                        .post("/v1/verdicts", List.of(Api.verdict("v", "again", "retract_if_found")))
                        .text())
                .contains("\"rejected\":1", "void_came_later");
    }

    @Test
    void aSenderCannotTakeTheVerdictIdOfARule() throws IOException {
        cluster.store("/v1/clicks", List.of(Api.click("suspect", 19, 7, NOW, 1000)));
        Path file = Files.writeString(folder.resolve("suspects.csv"), "click_id,event_time\nsuspect," + NOW + "\n");

        Command refused = clickledger(
                "void --verdict-id rule-900", file, "--dir", cluster.local().directory());

        assertThat(refused.exitCode()).as(refused.out()).isOne();
        assertThat(refused.err()).contains("is kept for the voids of rules");
        assertThat(cluster.node(1).read("/v1/clicks?click_id=suspect").get("verdicts"))
                .isEmpty();
        for (String id : List.of("rule-900", "rule-900-a19-1799150400000", "my-rule-900-1799150400000")) {
            cluster.store("/v1/verdicts", List.of(Api.verdict(id, "suspect", "void")));
        }
    }

    @Test
    void aFileWhoseStemIsARulesWithdrawsOnlyItsOwnVoids() throws IOException {
        cluster.store("/v1/clicks", List.of(Api.click("ruled", 20, 7, NOW, 1000)));
        Command created = clickledger(
                "void --advertiser 20 --apply --json " + RANGE,
                "--dir",
                cluster.local().directory());
        String stem = "rule-"
                + created.succeeded().lastLineAsJson().required("rule_id").asString();
        ManualCluster.eventually().until(() -> isVoid("ruled"));

        for (String rows : List.of("click_id\nruled", "click_id,event_time\nruled," + NOW)) {
            Command retracted = send("void --retract --verdict-id " + stem, rows);
            assertThat(isVoid("ruled")).as("void after retracting %s", rows).isTrue();
            assertThat(retracted.exitCode()).isOne();
            assertThat(retracted.err()).contains(":2: no void");
        }
        String own = "click_id,advertiser_id,event_time\nruled,20," + NOW;
        send("void --verdict-id " + stem, own).succeeded();
        send("void --retract --verdict-id " + stem, own).succeeded();
        assertThat(send("void --retract --all", own).succeeded().err()).contains("1 voids of rules still stand");
        assertThat(isVoid("ruled")).isTrue();

        send("void --retract", "click_id,verdict_id\nruled," + firstVerdictId("ruled"))
                .succeeded();
        assertThat(isVoid("ruled"))
                .as("void after a row has named the rule's void")
                .isFalse();
    }

    @Test
    void aRuleWhoseVoidsWereWithdrawnSaysSoAndItsTermsPromiseNoMore() {
        cluster.store("/v1/clicks", List.of(Api.click("freed", 21, 7, NOW, 1000), Api.click("held", 21, 7, NOW, 20)));
        String rule = "void --advertiser 21 --json " + RANGE;
        String id = run(rule + " --apply")
                .succeeded()
                .lastLineAsJson()
                .get("rule_id")
                .asString();
        cluster.store("/v1/verdicts", Collections.nCopies(2, Api.verdict(firstVerdictId("freed"), "freed", "retract")));

        ManualCluster.eventually()
                .untilAsserted(() -> assertThat(Api.row(
                                cluster.node(2).read("/v1/rules/" + id),
                                "voided_clicks",
                                "withdrawn_clicks",
                                "withdrawn_cost_micros"))
                        .isEqualTo("2 1 1000"));
        assertThat(run("clicks 21 7 " + RANGE).succeeded().out())
                .containsPattern("freed,.*,click,false")
                .containsPattern("held,.*,click,true");
        JsonNode preview = run(rule).succeeded().lastLineAsJson();
        assertThat(Api.row(preview, "clicks", "cost_micros", "already_void")).isEqualTo("0 0 1");
        assertThat(Api.row(preview.get("existing_rule"), "rule_id", "billed_clicks"))
                .isEqualTo(id + " 1");
        Command again = run(rule + " --apply");
        assertThat(again.exitCode()).isOne();
        assertThat(again.err()).contains("1 of its clicks are billed", "--reason");

        run(rule + " --apply --reason second-look").succeeded();
        assertThat(isVoid("freed")).isTrue();
        run(rule + " --apply").succeeded();
    }

    @Test
    void aRulesRetractionKeepsItsReasonsAndCannotBeNarrowed() {
        cluster.store("/v1/clicks", List.of(Api.click("cleared", 22, 7, NOW, 1000)));
        String id = run("void --advertiser 22 --apply --json " + RANGE)
                .succeeded()
                .lastLineAsJson()
                .get("rule_id")
                .asString();
        assertThat(cluster.node(1)
                        .post("/v1/rules/" + id + "/retract", Map.of("advertiser_id", 1))
                        .status())
                .isEqualTo(400);

        String retract = "rules retract " + id + " --reason mistaken --public-reason reviewed";
        assertThat(run(retract).succeeded().out()).contains("retraction_reason mistaken");

        JsonNode stored = cluster.node(1).read("/v1/verdicts?click_id=cleared").at("/verdicts/1");
        assertThat(Api.row(stored, "action", "reason", "public_reason")).isEqualTo("retract mistaken reviewed");
        run(retract).succeeded();
        assertThat(run("rules retract " + id + " --reason other").err()).contains("can't be changed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            counts 17 --by-ad --step minute                    | listed by hour, day or month
            counts 17 --csv --json                             | not both
            void --source a --from 0 --to 0 --zone Asia/Tokyo  | --zone is for files
            void a.csv --all                                   | only with --retract
            void a.csv --retract --all --leave-others          | either --all or --leave-others
            """)
    void anOptionThatWouldBeDroppedIsRefused(String command, String problem) {
        Command refused = run(command);

        assertThat(refused.exitCode()).isNotZero();
        assertThat(refused.err()).contains(problem);
    }

    private static Command run(String command) {
        return clickledger(command, "--dir", cluster.local().directory());
    }

    private static String firstVerdictId(String clickId) {
        return cluster.node(1)
                .read("/v1/verdicts?click_id=" + clickId)
                .at("/verdicts/0/verdict_id")
                .asString();
    }

    private static Command send(String command, String rows) throws IOException {
        Path file = Files.writeString(folder.resolve("ruled.csv"), rows + "\n");
        return clickledger(command, file, "--dir", cluster.local().directory());
    }

    private static boolean isVoid(String clickId) {
        return ManualCluster.eventually()
                .until(() -> cluster.node(1).get("/v1/clicks?click_id=" + clickId), story -> story.status() == 200)
                .json()
                .required("void")
                .asBoolean();
    }

    @Test
    void aSourceWithAReplacementCharacterIsFoundButBytesThatAreNoTextAreRefused() throws Exception {
        Map<String, Object> click = new HashMap<>(Api.click("odd", 17, 7, NOW, 1000));
        click.put("source", "caf\uFFFD");
        cluster.store("/v1/clicks", List.of(click));

        assertThat(listBySource("caf\\357\\277\\275").succeeded().out()).contains("odd,17,7");
        assertThat(listBySource("caf\\351").out()).contains("is not text in this locale's encoding");
    }

    /** Through a shell, which can put any bytes into an argument. */
    private static Command listBySource(String octal) throws Exception {
        Path script = Files.writeString(
                folder.resolve("list.sh"),
                "exec \"$1\" " + Main.class.getName() + " clicks 17 7 " + RANGE + " --dir \"$2\" --source \"$(printf '"
                        + octal + "')\"");
        ProcessBuilder builder = new ProcessBuilder(
                        "sh",
                        script.toString(),
                        System.getProperty("java.home") + "/bin/java",
                        cluster.local().directory().toString())
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("LC_ALL", "C.UTF-8");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return new Command(process.waitFor(), output, "");
    }

    private static String create(String key) throws Exception {
        return create(key, Map.of("source", "pub-2"));
    }

    private static String create(String key, Map<String, String> terms) throws Exception {
        Map<String, String> body = new HashMap<>(terms);
        body.putAll(Map.of("from", NOW, "to", "2027-01-05T13:00:00Z"));
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.local().urls().getFirst() + "/v1/rules"))
                .header("Authorization", "Bearer " + cluster.local().token())
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body)))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return JsonMapper.shared()
                    .readTree(ManualCluster.eventually()
                            .until(
                                    () -> http.send(request, HttpResponse.BodyHandlers.ofString()),
                                    answer -> answer.statusCode() != 503)
                            .body())
                    .required("rule_id")
                    .asString();
        }
    }
}
