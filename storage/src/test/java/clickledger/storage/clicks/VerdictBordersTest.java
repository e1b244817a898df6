package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.core.model.ClickRules.HORIZON_MS;
import static clickledger.core.model.ClickRules.KEY_MEMORY_MS;
import static clickledger.core.model.ClickRules.MAX_WAITING_VOIDS;
import static clickledger.core.model.ClickRules.VERDICT_REACH_MS;
import static clickledger.core.model.ClickRules.VOID_WAIT_MS;
import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.NO_VOID;
import static clickledger.core.model.ItemStatus.OTHER_TIME;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.core.model.ItemStatus.RETRACTED;
import static clickledger.core.model.ItemStatus.TOO_MANY_WAITING;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Verdicts at the very borders of their limits, and where the first click that a search meets is the wrong one. */
class VerdictBordersTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard shard = LoneShard.onManualClock();

    @Test
    void theLatestClickLosesToANearerEarlierOne() {
        store(hour(0), 1, hour(0));
        store(hour(25), 2, hour(21));

        assertThat(shard.store(voidOf("v", "c", hour(2)))).containsExactly(ACCEPTED);
        assertVoidsOnly(hour(0));
    }

    @Test
    void theClickStoredAtTheVoidsTimeLosesToANearerLaterOne() {
        store(hour(20), 1, hour(0));
        store(hour(45), 2, hour(21));
        moveTo(hour(100));

        assertThat(shard.store(voidOf("v", "c", hour(20)))).containsExactly(ACCEPTED);
        assertVoidsOnly(hour(21));
    }

    @Test
    void aVoidPassesOverAnotherAdvertisersClickWithItsVeryTime() {
        store(hour(0), 1, hour(0));
        store(hour(30), 2, hour(10));
        moveTo(hour(100));
        FraudVerdict forSecond =
                new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, hour(0), "a", 2L, null, ClickRules.VERSION);

        assertThat(shard.store(forSecond)).containsExactly(ACCEPTED);
        assertVoidsOnly(hour(10));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aVoidPassesOverAClickWithItsVeryTimeOnceThatIsOutOfReach(int pastMs) {
        store(hour(0), 1, hour(0));
        store(hour(30), 2, hour(10));
        moveTo(hour(0) + VERDICT_REACH_MS + pastMs);

        assertThat(shard.store(voidOf("v", "c", hour(0)))).containsExactly(ACCEPTED);
        assertVoidsOnly(pastMs == 0 ? hour(0) : hour(10));
    }

    @Test
    void aRetryThatIsStoredDuringTheLookupMakesItsClickTheNearest() {
        store(hour(0), 1, hour(0));
        store(hour(30), 2, hour(30));

        assertThat(voidWhileARetryIsStored(hour(12))).isEqualTo(ACCEPTED);
        assertVoidsOnly(hour(30));
    }

    @Test
    void aRetryThatIsStoredDuringTheLookupBringsItsClickWithinTheHorizon() {
        store(hour(30), 1, hour(6));

        assertThat(voidWhileARetryIsStored(hour(6) + HORIZON_MS + 1)).isEqualTo(ACCEPTED);
        assertThat(shard.netClicks()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aWaitingVoidTakesAClickUpToAHorizonFromItsTime(int pastMs) {
        shard.store(voidOf("v", "c", hour(0) - HORIZON_MS - pastMs));

        store(hour(0), 1, hour(0));

        assertThat(shard.netClicks()).isEqualTo(pastMs);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aVoidCanBeRetractedFor60Days(int pastMs) {
        store(hour(0), 1, hour(0));
        shard.store(voidOf("v", "c", null));
        moveTo(hour(0) + VERDICT_REACH_MS + pastMs);

        Stored answer = shard.call(new StoreVerdicts(List.of(retractionOf("v", "c")), List.of(0)));

        assertThat(answer.status(0)).isEqualTo(pastMs == 0 ? ACCEPTED : NO_VOID);
        assertThat(shard.netClicks()).isEqualTo(1 - pastMs);
        assertThat(isVoid(hour(0))).isEqualTo(pastMs == 1);
    }

    /** With many keys, most are stored apart from their history. */
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void keysAreHeldToTheLastMillisecondAlsoIfTheirHistoryIsWrittenThen(int otherKeys) {
        IntStream.range(0, otherKeys).forEach(i -> shard.store(retractionOf("other" + i, "c")));
        store(hour(0), 1, hour(0));
        shard.store(voidOf("voided", "c", null), retractionOf("retracted", "c"));
        moveTo(hour(0) + KEY_MEMORY_MS);
        shard.store(voidOf("new", "c", null));

        assertThat(shard.store(voidOf("voided", "c", hour(0)), voidOf("retracted", "c", null)))
                .containsExactly(OTHER_TIME, RETRACTED);
    }

    @Test
    void voidsOfEarlierRequestsCountTowardsTheLimitUntilTheyStopWaiting() {
        shard.store(IntStream.range(0, MAX_WAITING_VOIDS)
                .mapToObj(i -> voidOf("v" + i, "c", null))
                .toArray(FraudVerdict[]::new));
        moveTo(hour(0) + VOID_WAIT_MS);
        assertThat(shard.store(voidOf("more", "c", null))).containsExactly(TOO_MANY_WAITING);

        shard.store(retractionOf("v0", "c"));
        assertThat(shard.store(voidOf("more", "c", null), voidOf("yet more", "c", null)))
                .containsExactly(PENDING, TOO_MANY_WAITING);

        moveTo(hour(0) + DAY_MS + 1);
        assertThat(shard.store(voidOf("yet more", "c", null))).containsExactly(PENDING);
    }

    @Test
    void requestsThatComeAtOnceDoNotPassTheLimitTogether() {
        CompletableFuture<Stored> first = shard.send(waitingVoids("first", "c", MAX_WAITING_VOIDS - 2));
        CompletableFuture<Stored> fitting = shard.send(waitingVoids("fitting", "c", 1));
        CompletableFuture<Stored> excess = shard.send(waitingVoids("excess", "c", 2));
        CompletableFuture<Stored> other = shard.send(waitingVoids("other", "d", MAX_WAITING_VOIDS));

        for (CompletableFuture<Stored> answer : List.of(first, fitting, other)) {
            assertThat(LoneShard.statuses(shard.await(answer))).containsOnly(PENDING);
        }
        assertThatThrownBy(() -> shard.await(excess))
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.OVERLOADED));
        assertThat(LoneShard.statuses(shard.call(waitingVoids("excess", "c", 2))))
                .containsExactly(PENDING, TOO_MANY_WAITING);
    }

    private static StoreVerdicts waitingVoids(String stem, String clickId, int count) {
        return new StoreVerdicts(IntStream.range(0, count)
                .mapToObj(i -> voidOf(stem + i, clickId, null))
                .toList());
    }

    @Test
    void repeatsNeverPushAChangeOutOfTheStory() {
        store(hour(0), 1, hour(0));
        shard.store(
                IntStream.range(0, 300).mapToObj(_ -> voidOf("v", "c", null)).toArray(FraudVerdict[]::new));

        shard.store(retractionOf("v", "c"));

        assertThat(shard.call(new ReadStory("c", hour(0))).verdicts())
                .hasSize(101)
                .last()
                .extracting(told -> told.verdict().action())
                .isEqualTo(FraudVerdict.Action.RETRACT);
    }

    /** The retry gets the void's event time, a stamp between the lookup's and the void's, and a later segment. */
    private ItemStatus voidWhileARetryIsStored(long eventTimeMs) {
        shard.loop().holdBackground(true);
        CompletableFuture<Stored> voided = shard.send(new StoreVerdicts(List.of(voidOf("v", "c", eventTimeMs))));
        shard.loop().run(10);
        shard.store(SampleRows.coldClicks("too old", shard.spec().segmentRows()));
        shard.advanceTo(hour(30) + 1000);
        assertThat(shard.store(new Attempt("c", 2, 1, eventTimeMs, 250_000, null)))
                .containsExactly(DUPLICATE);
        shard.advanceTo(hour(30) + 2000);
        assertThat(voided).isNotDone();
        shard.loop().holdBackground(false);
        return shard.await(voided).status(0);
    }

    private static long hour(int hour) {
        return START_MS + hour * HOUR_MS;
    }

    private void store(long stampMs, long advertiserId, long eventTimeMs) {
        moveTo(stampMs);
        assertThat(shard.store(new Attempt("c", advertiserId, 1, eventTimeMs, 250_000, null)))
                .containsExactly(ACCEPTED);
    }

    private void moveTo(long stampMs) {
        shard.advanceTo(stampMs);
        shard.settle();
    }

    private boolean isVoid(long eventTimeMs) {
        return shard.call(new ReadStory("c", eventTimeMs)).click().isVoid();
    }

    /** Of the id's two clicks. */
    private void assertVoidsOnly(long eventTimeMs) {
        assertThat(isVoid(eventTimeMs)).isTrue();
        assertThat(shard.netClicks()).isOne();
    }
}
