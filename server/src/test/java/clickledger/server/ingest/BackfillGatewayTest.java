package clickledger.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.BackfillNotice;
import clickledger.core.clicks.StoreAttempts;
import clickledger.core.clicks.Stored;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.server.http.FakeCluster;
import clickledger.server.http.TestClient;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No backfilled click is stored during an upgrade from 0.3.0. During one from 0.4.0, whose shards tell no rules, the gateway does. */
class BackfillGatewayTest {
    private static final String CLICK = """
            {"click_id": "a", "advertiser_id": 17, "ad_id": 1, "event_time": "2027-01-05T12:00:00Z", "cost_micros": 5}""";
    private static final String RULE = """
            {"backfill": "outage", "from": "2027-01-05T00:00:00Z", "to": "2027-01-06T00:00:00Z", "reason": "why"}""";

    @AutoClose
    private final FakeCluster cluster = new FakeCluster();

    @Test
    void backfillsWaitForTheEndOfAnUpgrade() {
        cluster.upgraded = false;
        assertThat(List.of(
                        send(),
                        cluster.client().post("/v1/backfill/preview?name=outage", CLICK),
                        cluster.client().post("/v1/rules", RULE),
                        cluster.client().post("/v1/rules/preview", RULE)))
                .allMatch(
                        answer -> answer.status() == 409 && answer.detail().contains("until the upgrade is finished"));
        assertThat(cluster.asked(StoreAttempts.class)).isEmpty();
    }

    @Test
    void nothingIsStoredWhileTheRulesCannotBeTold() {
        cluster.formatVersion = 3;
        cluster.on(BackfillNotice.Expect.class, (_, _) -> {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "no");
        });
        assertThat(send().status()).isEqualTo(503);
        assertThat(cluster.asked(StoreAttempts.class)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "1001, 2"})
    void theyAreToldAgainIfTheClicksCameLaterThanExpected(long stampMs, int times) {
        cluster.formatVersion = 3;
        cluster.on(BackfillNotice.Expect.class, (_, _) -> new BackfillNotice.Expected(1000));
        cluster.on(StoreAttempts.class, (_, _) -> new Stored(stampMs, new byte[] {ItemStatus.ACCEPTED.code()}));
        assertThat(send().json().get("accepted").intValue()).isOne();
        assertThat(cluster.asked(BackfillNotice.Expect.class)).hasSize(times);
    }

    private TestClient.Answer send() {
        return cluster.client().post("/v1/backfill?name=outage", CLICK);
    }
}
