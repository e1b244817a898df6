package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.AdSpend;
import clickledger.client.ClickLedgerClient;
import clickledger.client.SpendFollower;
import clickledger.support.Command;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Spend and the feed on real nodes, as an ad server and a warehouse read them. Each test has a day of its own. */
class AdServerTest {
    @TempDir
    static Path folder;

    @AutoClose
    private static ManualCluster cluster;

    private static String token;

    private LocalDate day;

    @BeforeAll
    static void start() throws IOException {
        cluster = new ManualCluster(folder.resolve("cluster"), "2027-01-05T12:00:00Z", Map.of());
        token = Command.run(cluster.local().directory(), "token", "create", "ad-server", "--role", "spend")
                .succeeded()
                .out()
                .strip();
    }

    @BeforeEach
    void beginADay() {
        cluster.setClock(cluster.now().plus(Duration.ofDays(1)));
        day = LocalDate.ofInstant(cluster.now(), ZoneOffset.UTC);
    }

    @Test
    void aFollowerGetsASnapshotAndThenOnlyChangesWhileEachNodeDiesInTurn() throws IOException {
        for (int first = 1; first < 12_000; first += 1000) {
            store(IntStream.range(first, first + 1000)
                    .mapToObj(ad -> click("first-" + ad, 1 + ad % 50, ad, cluster.now(), 100))
                    .toList());
        }
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        cluster.local().urls().toArray(String[]::new))
                .token(token)
                .readTimeout(Duration.ofMinutes(2))
                .open()) {
            SpendFollower follower = client.spend(day);
            assertThat(changes(follower)).hasSize(12_000).doesNotHaveDuplicates();
            for (int node = 1; node <= ManualCluster.NODES; node++) {
                int round = node;
                store(IntStream.rangeClosed(1, 50)
                        .mapToObj(ad -> click(round + "-" + ad, 1 + ad % 50, ad, cluster.now(), 100))
                        .toList());
                cluster.local().node(node).kill();

                assertThat(changes(follower))
                        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(1, 50)
                                .mapToObj(ad -> ad + " " + (round + 1) + " 0 " + 100 * (round + 1))
                                .toList());
                cluster.startAll();
            }
            cluster.store("/v1/verdicts", List.of(verdict("bot", "first-7", "void")));
            store(List.of(click("first-8", 9, 8, cluster.now(), 100)));

            assertThat(changes(follower)).containsExactly("7 3 1 300");
            assertThat(changes(follower)).isEmpty();
        }
    }

    @Test
    void theRoleReadsNothingElse() {
        Api api = cluster.node(1).as(token);
        assertThat(api.read("/v1/spend?day=" + day).get("ads")).isEmpty();
        assertThat(List.of("/v1/feed", "/v1/periods", "/v1/advertisers/1/invoices", "/v1/advertisers/1/ledger"))
                .allMatch(path -> api.get(path).status() == 403);
        assertThat(api.get("/v1/spend").text()).contains("day");
    }

    @Test
    void theCommandPrintsTheDayOfTheClicksThoughOneComesAfterItsSeal() {
        Instant noon = cluster.now();
        store(List.of(click("early", Long.MAX_VALUE, 5, noon, 250_000)));
        cluster.setClock(noon.plus(Duration.ofHours(23)));
        cluster.awaitSeal(day.toString());
        store(List.of(
                click("late", Long.MAX_VALUE, 5, noon, 1), click("next-day", Long.MAX_VALUE, 5, cluster.now(), 7)));
        Path directory = cluster.local().directory();

        assertThat(Command.run(directory, "spend", day.toString()).succeeded().out())
                .isEqualTo("advertiser_id,ad_id,clicks,voided,cost_micros\n9223372036854775807,5,2,0,250001");
        assertThat(Command.run(directory, "spend", day.toString(), "--json")
                        .succeeded()
                        .lastLineAsJson())
                .isEqualTo(cluster.node(2).read("/v1/spend?day=" + day).at("/ads/0"));
    }

    @Test
    void theFeedBeginsAtATimeAndComesAsGzip() throws IOException {
        store(List.of(click("before", 61, 1, cluster.now(), 100)));
        cluster.publish();
        Instant since = cluster.now();
        store(List.of(click("after", 62, 1, since, 100)));
        String path = "/v1/feed?since=" + since;
        assertThat(rows(cluster.node(1).read(path).get("entries"), "advertiser_id"))
                .containsExactly("62");

        URLConnection connection =
                URI.create(cluster.node(1).url() + path).toURL().openConnection();
        connection.setRequestProperty(
                "Authorization", "Bearer " + cluster.node(1).token());
        connection.setRequestProperty("Accept-Encoding", "gzip");
        try (InputStream body = new GZIPInputStream(connection.getInputStream())) {
            assertThat(new String(body.readAllBytes(), UTF_8))
                    .isEqualTo(cluster.node(1).get(path).text());
        }

        Path file = folder.resolve("entries.ndjson");
        Command.run(cluster.local().directory(), "feed", file.toString(), "--since=" + since)
                .succeeded();
        store(List.of(click("later", 63, 1, since, 100)));
        cluster.publish();
        Command.run(cluster.local().directory(), "feed", file.toString(), "--since=" + cluster.now())
                .succeeded();
        assertThat(Files.readAllLines(file)).as("a later --since skips nothing").hasSize(2);
    }

    private static void store(List<Map<String, Object>> clicks) {
        cluster.store("/v1/clicks", clicks);
        cluster.publish();
    }

    private static List<String> changes(SpendFollower follower) {
        List<AdSpend> ads = new ArrayList<>();
        assertThat(follower.catchUp(ads::addAll)).isEqualTo(cluster.now());
        return ads.stream()
                .map(ad -> ad.adId() + " " + ad.clicks() + " " + ad.voided() + " " + ad.costMicros())
                .toList();
    }
}
