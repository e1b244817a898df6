package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.backfill.PreviewBackfill;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.http.FakeCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** An id's first copy wins, and is previewed to win, also if a later one falls into another part of the request. */
class LargeRequestsTest {
    private static final String CLICKS = "/v1/clicks";
    private static final String BACKFILL = "/v1/backfill?name=outage";

    /** They fill one shard's first part. */
    private static final List<String> IDS = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "c" + i)
            .filter(id -> FakeCluster.SPEC.initialMap().clickShardOf(id).index() == 0)
            .limit(ParsedBatch.MAX_ITEMS)
            .toList();

    private static final String BODY = IDS.stream()
            .map(id -> line(id, 1))
            .collect(Collectors.joining(",", "[", "," + line(IDS.getFirst(), 900) + "]"));

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    private final AtomicBoolean isFirst = new AtomicBoolean(true);

    @BeforeEach
    void thereAreNoRules() {
        cluster.on(RuleRequests.ListRules.class, (_, _) -> new RuleRequests.Rules(List.of()));
    }

    @ParameterizedTest
    @ValueSource(strings = {CLICKS, BACKFILL})
    void noLaterCopyIsStoredWhileTheFirstPartIsUnconfirmed(String route) {
        cluster.on(StoreAttempts.class, (shard, request) -> {
            if (request.count() > 1 && isFirst.getAndSet(false)) {
                throw new Refusal(Refusal.Code.UNKNOWN, "no answer");
            }
            return cluster.store(shard, request);
        });

        assertThat(send(route).get("retry").intValue()).isEqualTo(IDS.size() + 1);
        assertThat(cluster.attempts).isEmpty();

        assertThat(send(route).at("/results/0/index").intValue()).isEqualTo(IDS.size());
        assertThat(cluster.attempts.getLast().costMicros()).isEqualTo(900);
    }

    @ParameterizedTest
    @ValueSource(strings = {CLICKS, BACKFILL})
    void norWhileTheFirstCopyAloneMustBeSentAgain(String route) {
        cluster.on(StoreAttempts.class, (shard, request) -> {
            Stored stored = cluster.store(shard, request);
            if (request.count() > 1) {
                stored.statuses()[0] = ItemStatus.EARLY.code();
            }
            return stored;
        });

        assertThat(send(route).get("retry").intValue()).isEqualTo(2);
        assertThat(cluster.asked(StoreAttempts.class)).hasSize(1);
    }

    @Test
    void aPreviewSeesRepeatsAcrossParts() {
        cluster.on(PreviewBackfill.class, (_, request) -> {
            List<Attempt> rows = new ArrayList<>();
            for (AttemptRows row = new AttemptRows(request.rows()); row.next(); ) {
                rows.add(row.toAttempt());
            }
            byte[] statuses = new byte[rows.size()];
            Arrays.fill(statuses, ItemStatus.ACCEPTED.code());
            return new Stored(FakeCluster.NOW_MS, statuses);
        });

        JsonNode preview = send("/v1/backfill/preview?name=outage");

        assertThat(preview.get("accepted").intValue()).isEqualTo(IDS.size());
        assertThat(preview.get("cost_micros").intValue()).isEqualTo(IDS.size());
        assertThat(preview.get("results")).isEqualTo(send(BACKFILL).get("results"));
    }

    private JsonNode send(String route) {
        return cluster.client().post(route, BODY).json();
    }

    private static String line(String clickId, long costMicros) {
        return """
                {"click_id": "%s", "advertiser_id": 17, "ad_id": 1, "event_time": %d, "cost_micros": %d}""".formatted(clickId, FakeCluster.NOW_MS, costMicros);
    }
}
