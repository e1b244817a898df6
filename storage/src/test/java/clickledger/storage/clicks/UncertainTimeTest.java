package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Writes that a leader holds back, because the cluster time is not where they would be judged rightly. */
class UncertainTimeTest {
    private final LoneShard shard =
            new LoneShard(LoneShard.spec(false, "UTC", ClusterSpec.Salting.HOT, 20_000), 1 << 20);
    private final StoreAttempts oneClick = LoneShard.request(List.of(click("c1", START_MS)));

    @Test
    void aClusterThatWasCreatedByAClockAheadOfTheNodesStampsNothingUntilThatTime() {
        long nowMs = START_MS - 2 * ClickRules.MAX_AGE_MS;
        shard.wallClockMs = OptionalLong.of(nowMs);
        shard.loop().run(2000);

        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.OVERLOADED);
        assertThat(shard.status().refusing()).contains("2027-01-05T12:00:00Z", "init");
        assertThat(shard.status().counters().attempts()).isZero();

        shard.wallClockMs = OptionalLong.of(START_MS + 1);
        assertThat(shard.store(click("a", START_MS))).containsExactly(ACCEPTED);
        // A time that an operator has confirmed backwards is another matter.
        shard.wallClockMs = OptionalLong.of(START_MS - 3_600_000);
        assertThat(shard.store(click("b", START_MS - 3_600_000))).containsExactly(ACCEPTED);
    }

    @Test
    void aVoidWithNoTimeDoesNotBeginToWaitWhileItsClickMayBeRefused() {
        shard.store(click("known", START_MS));
        shard.clockLagMs = 2 * ClickRules.MAX_AGE_MS;
        FraudVerdict ofRefused = new FraudVerdict("v", "refused", FraudVerdict.Action.VOID, null, null, "test");
        FraudVerdict ofKnown = new FraudVerdict("v", "known", FraudVerdict.Action.VOID, null, null, "test");

        assertThat(refusalOf(shard.send(new StoreVerdicts(List.of(ofRefused))))).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(shard.call(new StoreVerdicts(List.of(ofKnown))).status(0)).isEqualTo(ACCEPTED);

        shard.clockLagMs = ClickRules.MAX_AHEAD_MS;
        assertThat(shard.call(new StoreVerdicts(List.of(ofRefused))).status(0)).isEqualTo(ItemStatus.PENDING);
    }

    private Refusal.Code refusalOf(CompletableFuture<?> answer) {
        Throwable failure = shard.await(answer.handle((_, thrown) -> thrown));
        assertThat(failure).as("the refusal").isNotNull();
        return Refusal.of(failure).code();
    }
}
