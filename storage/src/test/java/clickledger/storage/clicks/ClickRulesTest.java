package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.IN_FUTURE;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.core.model.ItemStatus.TOO_OLD;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static clickledger.testkit.CountingModel.HORIZON_MS;
import static clickledger.testkit.CountingModel.REACH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.clicks.verdicts.AnsweredVerdict;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Refusal;
import clickledger.core.time.AdvanceClock;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules of counting, one example each. */
class ClickRulesTest {
    private final LoneShard shard = LoneShard.onManualClock();
    private final Attempt c1 = click("c1", START_MS);

    @Test
    void aPartlyKnownRequestGetsAStatusForEachAttempt() {
        shard.store(c1);
        Attempt c3 = click("c3", START_MS);
        assertThat(shard.store(click("c2", START_MS), c1, c3, c3))
                .containsExactly(ACCEPTED, DUPLICATE, ACCEPTED, DUPLICATE);
        assertThat(shard.netClicks()).isEqualTo(3);
    }

    @Test
    void twoCopiesInFlightCountOnceAndSoDoesAThirdAfterARestart() {
        CompletableFuture<Stored> first = shard.send(LoneShard.request(List.of(c1)));
        CompletableFuture<Stored> second = shard.send(LoneShard.request(List.of(c1)));
        assertThat(shard.await(first).status(0)).isEqualTo(ACCEPTED);
        assertThat(shard.await(second).status(0)).isEqualTo(DUPLICATE);
        shard.restart();
        assertThat(shard.store(c1)).containsExactly(DUPLICATE);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aClientsClockDoesNotMoveTheWatermark() {
        assertThat(shard.store(click("ahead", START_MS + DAY_MS))).containsExactly(IN_FUTURE);
        assertThat(shard.store(SampleRows.coldClicks("c", 10))).containsOnly(ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(10);
        assertThat(shard.ledgers.getFirst().batches.getLast().throughMs()).isEqualTo(START_MS);
    }

    @Test
    void anInvalidAttemptDoesNotClaimItsId() {
        assertThat(shard.store(click("c1", START_MS - DAY_MS - 1), c1)).containsExactly(TOO_OLD, ACCEPTED);
    }

    @Test
    void duplicatesKeepAClickWithinReachOfAVoidWithNoEventTime() {
        shard.store(c1);
        for (int day = 1; day <= 3; day++) {
            shard.advanceTo(START_MS + day * HORIZON_MS);
            assertThat(shard.store(click("c1", START_MS + day * HORIZON_MS))).containsExactly(DUPLICATE);
        }
        assertThat(shard.store(voidOf("v1", "c1", null))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aVoidWaitsExactlyOneDayForItsClick() {
        assertThat(shard.store(voidOf("v1", "c1", null), voidOf("v1", "c2", null)))
                .containsOnly(PENDING);
        shard.advanceTo(START_MS + DAY_MS);
        shard.settle();
        shard.restart();
        shard.store(c1);
        assertThat(shard.netClicks()).isZero();
        shard.advanceTo(START_MS + DAY_MS + 1);
        shard.store(click("c2", START_MS + DAY_MS));
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aVoidWithAnEventTimeReachesBackExactlySixtyDays() {
        shard.store(c1, click("c2", START_MS - 1));
        shard.advanceTo(START_MS + REACH_MS);
        shard.settle();
        assertThat(shard.store(
                        voidOf("v0", "c1", null), voidOf("v1", "c1", START_MS), voidOf("v1", "c2", START_MS - 1)))
                .containsExactly(PENDING, ACCEPTED, PENDING);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aVoidIsLookedUpAgainIfTheClockJumpsBeforeItIsStored() {
        shard.store(c1);
        CompletableFuture<Stored> answer = shard.send(new StoreVerdicts(List.of(voidOf("v1", "c1", START_MS))));
        shard.call(new AdvanceClock(START_MS + 3 * DAY_MS));
        assertThat(shard.await(answer).stampMs()).isEqualTo(START_MS + 3 * DAY_MS);
        assertThat(shard.await(answer).status(0)).isEqualTo(ACCEPTED);
        assertThat(shard.status().counters().verdicts()).isOne();
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aVoidTooOldToRetractKeepsItsClickVoid() {
        shard.store(c1);
        shard.store(voidOf("early", "c1", null));
        shard.advanceTo(START_MS + 59 * DAY_MS);
        shard.store(voidOf("late", "c1", START_MS));
        shard.advanceTo(START_MS + 118 * DAY_MS);
        assertThat(shard.store(retractionOf("late", "c1"), retractionOf("early", "c1")))
                .containsExactly(ACCEPTED, PENDING);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void thousandsOfVoidsCreditAClickOnceUntilTheLastIsRetracted() {
        shard.store(c1);
        shard.store(IntStream.range(0, 5000)
                .mapToObj(i -> voidOf("v" + i, "c1", null))
                .toArray(FraudVerdict[]::new));
        shard.store(IntStream.range(1, 5000)
                .mapToObj(i -> retractionOf("v" + i, "c1"))
                .toArray(FraudVerdict[]::new));
        assertThat(shard.netClicks()).isZero();
        shard.store(retractionOf("v0", "c1"));
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aStoryTellsEveryAttemptAndVerdict() {
        shard.advanceTo(START_MS + 3 * 60_000);
        shard.store(click("c1", START_MS + DAY_MS), c1, c1);
        shard.store(voidOf("v1", "c1", null), voidOf("v1", "c1", null));

        ClickStory story = shard.call(new ReadStory("c1", null));

        assertThat(story.attempts())
                .extracting(ClickStory.StoredAttempt::status)
                .containsExactly(IN_FUTURE, ACCEPTED, DUPLICATE);
        assertThat(story.verdicts())
                .containsExactly(
                        new AnsweredVerdict(
                                voidOf("v1", "c1", null), START_MS + 180_000, 3, ACCEPTED, c1.eventTimeMs()),
                        new AnsweredVerdict(voidOf("v1", "c1", null), START_MS + 180_000, 4, DUPLICATE, null));
        int period = shard.spec().calendar().periodOf(START_MS);
        assertThat(story.click()).isEqualTo(new ClickStory.Click(c1, START_MS + 180_000, START_MS, period, true, true));
    }

    @Test
    void pastTheHorizonAStoryNeedsTheEventTime() {
        shard.store(c1, c1);
        shard.advanceTo(START_MS + 7 * DAY_MS);
        shard.settle();
        assertThatThrownBy(() -> shard.call(new ReadStory("c1", null)))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.NOT_FOUND));

        shard.store(c1);
        ClickStory story = shard.call(new ReadStory("c1", START_MS));

        assertThat(story.attempts())
                .extracting(ClickStory.StoredAttempt::status)
                .containsExactly(ACCEPTED, DUPLICATE, TOO_OLD);
        assertThat(story.click().isVoid()).isFalse();
    }

    @Test
    void aReinstatedClickIsFoundThroughItsVerdictsPastTheHorizon() {
        shard.store(c1);
        shard.store(voidOf("v1", "c1", null), retractionOf("v1", "c1"));
        shard.advanceTo(START_MS + 7 * DAY_MS);
        shard.settle();

        assertThat(shard.call(new ReadStory("c1", null)).click().attempt()).isEqualTo(c1);
    }

    @Test
    void aVoidClickThatHasLeftTheHistoryIsNotToldAsUncounted() {
        shard.store(c1);
        shard.advanceTo(START_MS + 59 * DAY_MS);
        shard.settle();
        shard.store(voidOf("v1", "c1", START_MS));
        shard.advanceTo(START_MS + 70 * DAY_MS);
        shard.settle();

        assertThatThrownBy(() -> shard.call(new ReadStory("c1", START_MS)))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("over 62 days old");
    }
}
