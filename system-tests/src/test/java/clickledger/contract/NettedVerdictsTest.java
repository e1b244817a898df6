package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** However quickly a click turns, voids and reinstatements never share an entry. Each test has its own advertiser. */
class NettedVerdictsTest {
    private static final Instant NOON = Instant.parse("2027-02-01T12:00:00Z");

    @TempDir
    static Path folder;

    private static ManualCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), NOON.toString(), Map.of());
    }

    @AfterAll
    static void theRecountAgrees() {
        try (ManualCluster ending = cluster) {
            ending.setClock(Instant.parse("2027-02-02T07:00:00Z"));
            assertThat(ending.awaitSeal("2027-02-01").at("/recount/adjustments").asInt(-1))
                    .isZero();
        }
    }

    @Test
    void aReinstatementAndAVoidInOnePublishAreTwoEntries() {
        cluster.store("/v1/clicks", List.of(click("c", 17, 1, NOON, 250_000)));
        cluster.store("/v1/verdicts", List.of(verdict("first", "c", "void")));
        cluster.publish();

        cluster.store("/v1/verdicts", List.of(verdict("first", "c", "retract"), verdict("second", "c", "void")));
        cluster.publish();

        assertThat(rows(entriesOf(17), "reason")).containsExactly("on_time", "fraud", "reinstated", "fraud");
    }

    @Test
    void eachOfRandomTurnsLeadsToItsEntryAndBack() {
        Random random = new Random(57);
        int clicks = 6;
        int[] turns = new int[clicks];
        for (int n = 0; n < clicks; n++) {
            cluster.store("/v1/clicks", List.of(click("r" + n, 18, 1 + n % 2, NOON, 1000 + n)));
        }
        for (int request = 0; request < 3; request++) {
            List<Map<String, Object>> verdicts = new ArrayList<>();
            random.ints(15, 0, clicks).forEach(n -> verdicts.add(turn("r" + n, turns[n]++)));
            cluster.store("/v1/verdicts", verdicts);
            cluster.publish();
        }

        Map<String, String> entryOfCause = new HashMap<>();
        for (JsonNode entry : entriesOf(18)) {
            String id = entry.required("entry_id").asString();
            JsonNode explained = cluster.node(2).read("/v1/advertisers/18/ledger/" + id);
            assertThat(explained.required("complete").asBoolean()).as(id).isTrue();
            assertThat(entry.required("clicks").asLong()).isBetween(0L, 3L);
            assertThat(entry.required("voided").asLong()).isBetween(0L, 3L);
            assertThat(rows(explained.required("causes"), "change"))
                    .containsOnly(Map.of("on_time", "on_time", "fraud", "void", "reinstated", "reinstate")
                            .get(entry.required("reason").asString()));
            explained
                    .required("causes")
                    .forEach(cause ->
                            assertThat(entryOfCause.put(cause.toString(), id)).isNull());
        }
        assertThat(entryOfCause).hasSize(clicks + 45);
        for (int n = 0; n < clicks; n++) {
            JsonNode changes =
                    cluster.node(3).read("/v1/explain?click_id=r" + n).required("changes");
            assertThat(changes.valueStream()
                            .map(change -> change.at("/entry/revision").asLong()))
                    .hasSize(1 + turns[n])
                    .isSorted()
                    .doesNotHaveDuplicates();
            changes.forEach(change -> assertThat(change.at("/entry/entry_id").asString())
                    .isEqualTo(entryOfCause.get(change.required("cause").toString())));
        }
    }

    @Test
    void aClickThatTurnsMoreOftenThanItsStoryTellsHasAnEntryForEachTurn() {
        cluster.store("/v1/clicks", List.of(click("often", 19, 1, NOON, 250_000)));
        List<Map<String, Object>> verdicts = new ArrayList<>();
        List<String> expected = new ArrayList<>(List.of("on_time 1"));
        for (int n = 0; n < 300; n++) {
            verdicts.add(turn("often", n));
            expected.add(n % 2 == 0 ? "fraud 0" : "reinstated 1");
        }
        cluster.store("/v1/verdicts", verdicts);
        cluster.publish();

        assertThat(rows(entriesOf(19), "reason", "clicks")).isEqualTo(expected);
    }

    @Test
    void aTurnPastThoseThatItsStoryTellsIsExplained() {
        cluster.store("/v1/clicks", List.of(click("untold", 20, 1, NOON, 250_000)));
        cluster.store(
                "/v1/verdicts",
                IntStream.range(0, 204).mapToObj(n -> turn("untold", n)).toList());
        cluster.publish();
        List<JsonNode> entries = entriesOf(20);
        assertThat(entries).hasSize(1 + 204);

        for (int n = 198; n < 204; n++) {
            JsonNode explained = explained(20, entries.get(1 + n));
            assertThat(explained.required("complete").asBoolean())
                    .as("the causes of turn %d are complete", n + 1)
                    .isTrue();
            assertThat(rows(explained.required("causes"), "change")).containsExactly(n % 2 == 0 ? "void" : "reinstate");
            assertThat(explained.at("/causes/0/verdict/verdict_id").asString()).isEqualTo("v" + n / 2);
        }
    }

    @Test
    void soIsAnUntoldVoidThatWaitedForItsClick() {
        cluster.store(
                "/v1/verdicts",
                IntStream.range(0, 201).mapToObj(n -> turn("awaited", n)).toList());
        cluster.store("/v1/clicks", List.of(click("awaited", 21, 1, NOON, 250_000)));
        cluster.publish();

        JsonNode explained = explained(21, entriesOf(21).getLast());

        assertThat(rows(explained.required("causes"), "change")).containsExactly("void");
        assertThat(explained.required("complete").asBoolean()).isTrue();
    }

    @Test
    void aClicksOwnListInventsNoReinstatement() {
        cluster.store("/v1/clicks", List.of(click("held", 22, 1, NOON, 250_000)));
        for (String action : List.of("void", "retract")) {
            cluster.store(
                    "/v1/verdicts",
                    IntStream.range(0, action.equals("void") ? 201 : 200)
                            .mapToObj(n -> verdict("v" + n, "held", action))
                            .toList());
        }
        cluster.publish();

        assertThat(cluster.node(1).read("/v1/explain?click_id=held").required("changes"))
                .map(change -> change.at("/cause/change").asString())
                .containsExactly("on_time", "void");
    }

    private static JsonNode explained(long advertiser, JsonNode entry) {
        return cluster.node(1)
                .read("/v1/advertisers/" + advertiser + "/ledger/"
                        + entry.required("entry_id").asString());
    }

    private static Map<String, Object> turn(String clickId, int number) {
        return verdict("v" + number / 2, clickId, number % 2 == 0 ? "void" : "retract");
    }

    private static List<JsonNode> entriesOf(long advertiser) {
        return cluster.node(1).list("/v1/advertisers/" + advertiser + "/ledger", "entries", 100);
    }
}
