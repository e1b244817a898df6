package clickledger.contract;

import static clickledger.contract.Api.click;
import static clickledger.contract.Api.row;
import static clickledger.contract.Api.rows;
import static clickledger.contract.Api.verdict;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Writes and dashboard reads on a healthy cluster. Each test has an advertiser of its own. */
class CountingContractTest {
    private static ManualCluster cluster;

    @BeforeAll
    static void start(@TempDir Path directory) throws IOException {
        cluster = new ManualCluster(directory, "2027-01-05T12:00:00Z", Map.of("billing.zone", "Asia/Kolkata"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Map<String, Object> clickNow(String id, long advertiser) {
        return click(id, advertiser, 1, cluster.now(), 250_000);
    }

    @Test
    void aBatchWithKnownAndRepeatedIdsIsAnsweredItemByItem() {
        cluster.store("/v1/clicks", List.of(clickNow("c1", 1)));

        JsonNode answer = cluster.store(
                "/v1/clicks", List.of(clickNow("c2", 1), clickNow("c1", 1), clickNow("c3", 1), clickNow("c3", 1)));

        assertThat(row(answer, "accepted", "duplicate", "rejected", "retry")).isEqualTo("2 2 0 0");
        assertThat(rows(answer.get("results"), "index", "status")).containsExactly("1 duplicate", "3 duplicate");
        cluster.publish();
        assertThat(cluster.node(2).clicksOf(1)).isEqualTo(3);
    }

    @Test
    void copiesSentToAllNodesAtOnceAreAcceptedOnce() {
        List<Map<String, Object>> clicks =
                IntStream.range(0, 500).mapToObj(i -> clickNow("race-" + i, 2)).toList();

        List<CompletableFuture<Api.Answer>> answers = IntStream.range(0, 6)
                .mapToObj(i -> cluster.node(1 + i % 3).send("POST", "/v1/clicks", clicks))
                .toList();

        assertThat(answers.stream()
                        .mapToInt(answer -> answer.join().json().get("accepted").intValue())
                        .sum())
                .isEqualTo(500);
        cluster.publish();
        assertThat(cluster.node(3).clicksOf(2)).isEqualTo(500);
    }

    @Test
    void aMisreadableTimeIsRejectedWithItsCause() {
        Api.Answer answer = cluster.node(2)
                .post(
                        "/v1/clicks",
                        List.of(
                                click("seconds", 3, 1, cluster.now().getEpochSecond(), 1),
                                click("local", 3, 1, "2027-01-05T12:00:00", 1),
                                click("millis", 3, 1, cluster.now().toEpochMilli(), 1)));

        assertThat(answer.status()).isEqualTo(422);
        assertThat(answer.json().at("/results/0/detail").stringValue()).contains("event_time", "epoch seconds");
        assertThat(answer.json().at("/results/1/detail").stringValue()).contains("event_time", "no offset");
        cluster.publish();
        assertThat(cluster.node(1).clicksOf(3)).isEqualTo(1);
    }

    @Test
    void aClientsClockMovesNoWatermark() {
        Api.Answer ahead = cluster.node(1)
                .post("/v1/clicks", click("ahead", 4, 1, cluster.now().plus(Duration.ofDays(1)), 1));
        cluster.store(
                "/v1/clicks",
                IntStream.range(0, 10)
                        .mapToObj(i -> clickNow("on-time-" + i, 4))
                        .toList());
        cluster.publish();

        assertThat(rows(ahead.json().get("results"), "status", "code")).containsExactly("rejected in_future");
        JsonNode ledger = cluster.node(2).read("/v1/advertisers/4/ledger");
        assertThat(rows(ledger.get("entries"), "reason")).containsOnly("on_time");
        assertThat(Instant.parse(ledger.get("watermark").stringValue())).isEqualTo(cluster.now());
        assertThat(cluster.node(2).clicksOf(4)).isEqualTo(10);
    }

    @Test
    void validityIncludesItsBordersAndIdsDifferByCase() {
        Instant oldest = cluster.now().minus(Duration.ofHours(24));
        Instant newest = cluster.now().plus(Duration.ofMinutes(5));

        Api.Answer answer = cluster.node(3)
                .post(
                        "/v1/clicks",
                        List.of(
                                click("0194f6c2-0000-7000-8000-00000000abcd", 5, 1, oldest, 1),
                                click("0194F6C2-0000-7000-8000-00000000ABCD", 5, 1, newest, 1),
                                click("older", 5, 1, oldest.minusMillis(1), 1),
                                click("newer", 5, 1, newest.plusMillis(1), 1),
                                click("before 1970", 5, 1, "0001-01-01T00:00:00Z", 1),
                                click("far ahead", 5, 1, "9999-12-31T23:59:59Z", 1)));

        assertThat(rows(answer.json().get("results"), "index", "code"))
                .containsExactly("2 too_old", "3 in_future", "4 too_old", "5 in_future");
        cluster.publish();
        assertThat(cluster.node(1).clicksOf(5)).isEqualTo(2);
    }

    @Test
    void everyChangeToAWindowIsANumberedRevisionWithAReason() {
        Instant time = cluster.now();
        cluster.store("/v1/clicks", List.of(click("first", 6, 1, time, 100)));
        cluster.publish();
        cluster.setClock(time.plus(Duration.ofMinutes(3)));
        cluster.store("/v1/clicks", List.of(click("late", 6, 1, time, 20), click("first", 6, 1, time, 999)));
        cluster.publish();
        cluster.store("/v1/verdicts", List.of(verdict("v1", "first", "void"), verdict("v2", "first", "void")));
        cluster.publish();
        JsonNode story = cluster.node(2).read("/v1/clicks?click_id=first");
        cluster.store("/v1/verdicts", List.of(verdict("v1", "first", "retract"), verdict("v2", "first", "retract")));
        cluster.publish();

        assertThat(rows(
                        cluster.node(3).list("/v1/advertisers/6/ledger?ad_id=1", "entries", 3),
                        "revision",
                        "reason",
                        "clicks_delta",
                        "cost_delta_micros",
                        "clicks",
                        "voided",
                        "cost_micros"))
                .containsExactly(
                        "1 on_time 1 100 1 0 100",
                        "2 late 1 20 2 0 120",
                        "3 fraud -1 -100 1 1 20",
                        "4 reinstated 1 100 2 0 120");
        Instant window = time.truncatedTo(ChronoUnit.MINUTES);
        JsonNode counts =
                cluster.node(1).read("/v1/advertisers/6/ads/1/counts?from=" + window + "&to=" + window.plusSeconds(60));
        assertThat(rows(counts.get("windows"), "start", "revision", "clicks")).containsExactly(window + " 4 2");
        assertThat(row(story, "void", "window_start", "billing_period")).isEqualTo("true " + window + " 2027-01-05");
        assertThat(rows(story.get("attempts"), "status", "cost_micros"))
                .containsExactly("accepted 100", "duplicate 999");
        assertThat(rows(story.get("verdicts"), "verdict_id", "author")).containsExactly("v1 admin", "v2 admin");
        assertThat(cluster.node(1).get("/v1/clicks?click_id=never").status()).isEqualTo(404);
    }

    @Test
    void aVoidWaitsForItsClickAndTheWindowIsStillShown() {
        JsonNode answer = cluster.store(
                "/v1/verdicts", List.of(verdict("v", "awaited", "void"), verdict("v", "awaited", "void")));
        cluster.store("/v1/clicks", List.of(clickNow("awaited", 7)));
        cluster.publish();

        assertThat(rows(answer.get("results"), "status")).containsExactly("pending", "duplicate");
        JsonNode counts =
                cluster.node(2).read("/v1/advertisers/7/counts?from=2027-01-05T00:00:00Z&to=2027-01-06T00:00:00Z");
        assertThat(rows(counts.get("windows"), "clicks", "voided", "cost_micros"))
                .containsExactly("0 1 0");
    }

    @Test
    void stepsBeginInTheBillingZoneAndListsPage() {
        long advertiser = Long.MAX_VALUE;
        List<Map<String, Object>> clicks = new ArrayList<>();
        for (String time : List.of(
                "2027-01-04T18:29:59.999Z", "2027-01-04T18:30:00Z", "2027-01-04T19:29:00Z", "2027-01-04T19:30:00Z")) {
            clicks.add(click("step " + time, advertiser, advertiser - clicks.size(), time, 1L + clicks.size()));
        }
        cluster.store("/v1/clicks", clicks);
        cluster.publish();

        String path = "/v1/advertisers/" + advertiser
                + "/%s?from=2027-01-03T00:00:00%%2B05:30&to=2027-01-07T00:00:00%%2B05:30";
        Api api = cluster.node(2);
        assertThat(api.list(path.formatted("counts"), "windows", 1)).hasSize(4);
        assertThat(rows(api.list(path.formatted("counts") + "&step=hour", "windows", 2), "start", "clicks"))
                .containsExactly("2027-01-04T17:30:00Z 1", "2027-01-04T18:30:00Z 2", "2027-01-04T19:30:00Z 1");
        assertThat(rows(api.list(path.formatted("counts") + "&step=day", "windows", 1), "start", "clicks"))
                .containsExactly("2027-01-03T18:30:00Z 1", "2027-01-04T18:30:00Z 3");
        assertThat(rows(api.list(path.formatted("ads"), "ads", 3), "ad_id", "cost_micros"))
                .containsExactly(
                        "9223372036854775804 4",
                        "9223372036854775805 3",
                        "9223372036854775806 2",
                        "9223372036854775807 1");
        assertThat(api.get(path.formatted("counts") + "&cursor=nonsense").status())
                .isEqualTo(400);
    }

    @Test
    void theClockMovesOnlyForward() {
        Api.Answer back =
                cluster.node(2).post("/v1/clock", Map.of("now", cluster.now().toEpochMilli() - 1));

        assertThat(back.status()).isEqualTo(400);
        assertThat(cluster.node(3).read("/v1/status").get("now").stringValue())
                .isEqualTo(cluster.now().toString());
    }
}
