package clickledger.sealing;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Verdict;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.node.Node;
import clickledger.support.Command;
import clickledger.support.EmbeddedCluster;
import clickledger.support.StartsFirst;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Real nodes whose one click shard becomes four in the middle of a day, with a chain of two hand-overs among them. */
@StartsFirst
class GrownClusterTest {
    private static final String OLD_DAY = "2027-01-05";
    private static final String DAY = "2027-01-12";
    private static final String NEXT_DAY = "2027-01-13";
    private static final Instant OLD_NOON = Instant.parse(OLD_DAY + "T12:00:00Z");
    private static final Instant NOON = Instant.parse(DAY + "T12:00:00Z");
    private static final String RAW_CLICKS =
            "/v1/advertisers/1/ads/1/clicks?from=" + DAY + "T00:00:00Z&to=" + NEXT_DAY + "T00:00:00Z";
    private static final long COST = 10_000;

    /** Of each kind of id. So many reach every shard. */
    private static final int IDS = 24;

    @TempDir
    Path folder;

    private EmbeddedCluster cluster;
    private ClickLedgerClient client;

    @Test
    void everythingHoldsAcrossTheHandOvers() throws IOException {
        try (EmbeddedCluster started = new EmbeddedCluster(
                folder.resolve("cluster"), OLD_NOON, Map.of("shards", "1"), Node.Environment.REAL)) {
            cluster = started;
            client = cluster.client();
            writeBefore();
            JsonNode firstPage = client.get(RAW_CLICKS + "&limit=10");

            grow();

            List<JsonNode> rest = client.list(
                            RAW_CLICKS + "&limit=1000&cursor="
                                    + firstPage.get("next_cursor").stringValue(),
                            "clicks")
                    .toList();
            assertThat(Stream.concat(firstPage.get("clicks").valueStream(), rest.stream())
                            .map(row -> row.get("click_id").stringValue()))
                    .containsExactlyInAnyOrderElementsOf(ids("early"));
            writeAfter();
            assertThat(clickledger(
                                    "clicks 1 1 --json --from " + DAY + "T00:00:00Z --to " + NEXT_DAY
                                            + "T00:00:00Z --dir",
                                    folder.resolve("cluster"))
                            .out()
                            .lines())
                    .hasSizeGreaterThan(IDS)
                    .containsExactlyInAnyOrderElementsOf(client.list(RAW_CLICKS, "clicks")
                            .map(JsonNode::toString)
                            .toList());
            seal(NEXT_DAY, 2);
            checkFindings();
            checkExplanations();
            checkExports();
            checkInheritedFilesAreHeldOnce();

            // Without the lists that the seal left, the nodes make them again.
            for (int node = 1; node <= 3; node++) {
                cluster.stop(node);
                new LocalDisk(cluster.config(node).dataDir()).delete("recount");
                cluster.start(node);
            }
            checkFindings();
        }
    }

    private void writeBefore() {
        send("old", id -> click(id, OLD_NOON, COST));
        send("older", id -> click(id, OLD_NOON, COST));
        judge("older", "first", Verdict.Action.VOID, OLD_NOON);
        cluster.setClock(OLD_NOON.plus(Duration.ofDays(1)));
        send("between", id -> click(id, OLD_NOON.plus(Duration.ofDays(1)), COST));
        cluster.setClock(NOON.minus(Duration.ofHours(23)));
        judge("never", "first", Verdict.Action.VOID, null);
        cluster.setClock(NOON);
        send("early", id -> click(id, NOON, COST));
        judge("awaited", "first", Verdict.Action.VOID, NOON);
        judge("old", "first", Verdict.Action.VOID, OLD_NOON);
    }

    private void grow() {
        await().atMost(Duration.ofMinutes(2))
                .untilAsserted(() -> assertThat(clickledger("status --dir", folder.resolve("cluster"))
                                .out())
                        .contains("run: clickledger nodes shards 3"));
        Command tooMany = clickledger("nodes shards 13 --dir", folder.resolve("cluster"));
        assertThat(tooMany.err()).contains("must be from 1 to 12");
        clickledger("nodes shards 2 --dir", folder.resolve("cluster")).succeeded();
        for (int repeat = 0; repeat < 2; repeat++) {
            clickledger("nodes shards 4 --dir", folder.resolve("cluster")).succeeded();
        }
        assertThat(clickledger("nodes shards 3 --dir", folder.resolve("cluster"))
                        .err())
                .contains("must be from 4 to 12");
        assertThat(client.get("/v1/nodes").get("click_shards").intValue()).isEqualTo(4);
        // A replica that lags may have fetched it instead.
        Path part = Path.of("files", "manifest-" + OLD_DAY + ".part");
        assertThat(cluster.configs())
                .anySatisfy(node -> assertThat(Files.isSameFile(
                                node.dataDir().resolve("click-0").resolve(part),
                                node.dataDir().resolve("click-3").resolve(part)))
                        .isTrue());
    }

    private void writeAfter() {
        send("early", id -> click(id, NOON, COST + 1));
        send("awaited", id -> click(id, NOON, COST));
        send("late", id -> click(id, NOON, COST));
        // Both the parent and a child carry these clicks, which must be credited once.
        judge("old", "second", Verdict.Action.VOID, OLD_NOON);
        judge("older", "first", Verdict.Action.RETRACT, null);
    }

    private void checkFindings() {
        for (Map.Entry<String, String> list :
                Map.of("conflicts", "early", "unmatched", "never").entrySet()) {
            await().atMost(Duration.ofMinutes(2))
                    .ignoreExceptions()
                    .untilAsserted(() -> assertThat(client.list(
                                            "/v1/periods/" + DAY + "/" + list.getKey() + "?limit=7",
                                            list.getKey().replace("unmatched", "verdicts"))
                                    .map(row -> row.get("click_id").stringValue()))
                            .containsExactlyInAnyOrderElementsOf(ids(list.getValue())));
        }
    }

    /** The first shard stored the click and its void, and today's owner the retraction. */
    private void checkExplanations() {
        for (String id : ids("older")) {
            List<JsonNode> changes = client.get("/v1/explain?click_id=" + id + "&event_time=" + OLD_NOON)
                    .get("changes")
                    .valueStream()
                    .toList();
            assertThat(changes)
                    .extracting(change -> change.at("/entry/reason").stringValue())
                    .containsExactly("on_time", "fraud", "reinstated");
        }
    }

    private void checkExports() throws IOException {
        Path audit = folder.resolve("audit");
        for (String day : List.of(OLD_DAY, DAY, NEXT_DAY)) {
            clickledger("export --period", day, "--dir", folder.resolve("cluster"), "--into", audit)
                    .succeeded();
            // It fails unless its rows add up to the seal.
            clickledger(
                            "export --clicks --period",
                            day,
                            "--dir",
                            folder.resolve("cluster"),
                            "--out",
                            folder.resolve("clicks"))
                    .succeeded();
        }
        // The early, the late and the reinstated clicks, less the old ones.
        assertThat(new ForgedExport(audit.resolve(DAY)).totalByTheManual()).containsExactly(2L * IDS, 2 * IDS * COST);
        assertThat(new ForgedExport(audit.resolve(DAY))
                        .afterTheManuals(
                                "SELECT count(*) FROM verdicts WHERE click_id LIKE 'awaited%' AND action = 'void'"))
                .as("the verdicts that each shard inherited, once")
                .containsExactly(Integer.toString(IDS));
        String causes = ForgedExport.scriptOf("explain.md")
                .replaceAll("\\b4?14879\\b", "1")
                .replace("29986439", Long.toString(NOON.getEpochSecond() / 60));
        assertThat(new ForgedExport(audit.resolve(DAY)).afterTheManuals(causes))
                .as("the clicks that explain a window, each once")
                .filteredOn(value -> value != null && value.matches("[a-z]+\\d+"))
                .containsExactlyInAnyOrderElementsOf(Stream.of("early", "awaited", "late")
                        .flatMap(kind -> ids(kind).stream())
                        .toList());
        assertThat(clickledger("verify", audit.resolve(DAY), audit.resolve(NEXT_DAY), "--earlier", audit)
                        .succeeded()
                        .out())
                .contains(2 * IDS + " clicks")
                .containsPattern("carries (\\d+) old rows, of which \\1 were found");
        assertThat(Files.readString(audit.resolve(DAY).resolve("seal.json")))
                .contains("\"adjustments\":0,", "\"parent\":1,\"child\":3");
    }

    private void checkInheritedFilesAreHeldOnce() throws IOException {
        Path export = folder.resolve("audit").resolve(DAY);
        assertThat(storedByTheFirst(export.resolve("click-3")))
                .isNotEmpty()
                .allSatisfy(name -> assertThat(
                                Files.isSameFile(export.resolve("click-0", name), export.resolve("click-3", name)))
                        .isTrue());
    }

    private static List<String> storedByTheFirst(Path shard) throws IOException {
        return new LocalDisk(shard)
                .list("").stream()
                        .filter(name -> name.contains("attempts-click-0-"))
                        .toList();
    }

    private void seal(String day, int daysAfterNoon) {
        cluster.setClock(NOON.plus(Duration.ofDays(daysAfterNoon)));
        await().atMost(Duration.ofMinutes(10))
                .untilAsserted(() ->
                        assertThat(client.get("/v1/periods/" + day).toString()).contains("\"sealed\""));
    }

    private void send(String kind, Function<String, Click> click) {
        ids(kind).forEach(id -> client.submit(click.apply(id)));
        client.flush();
    }

    private void judge(String kind, String verdictId, Verdict.Action action, Instant eventTime) {
        ids(kind).forEach(id -> client.submit(new Verdict(verdictId, id, action, null, eventTime)));
        client.flush();
    }

    private static Click click(String id, Instant time, long cost) {
        return new Click(id, 1, 1, time, cost, null);
    }

    private static List<String> ids(String kind) {
        return IntStream.range(0, IDS).mapToObj(i -> kind + i).toList();
    }
}
