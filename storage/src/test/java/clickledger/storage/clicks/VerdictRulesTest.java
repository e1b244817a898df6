package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.AMBIGUOUS;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.NO_VOID;
import static clickledger.core.model.ItemStatus.OTHER_ADVERTISER;
import static clickledger.core.model.ItemStatus.OTHER_TIME;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.core.model.ItemStatus.RETRACTED;
import static clickledger.core.model.ItemStatus.TOO_MANY_WAITING;
import static clickledger.core.model.ItemStatus.TOO_OLD;
import static clickledger.core.model.ItemStatus.UNMATCHED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.retractionOf;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static clickledger.testkit.CountingModel.DAY_MS;
import static clickledger.testkit.CountingModel.HORIZON_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.explain.ClickStory;
import clickledger.core.explain.ReadStory;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.SaveCheckpoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which click a verdict reaches, and what its key means. One id is used by advertiser 1, and later by advertiser 2. */
class VerdictRulesTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long LATER_MS = START_MS + 30 * HOUR_MS;
    private static final Attempt FIRST = attempt(1, START_MS);
    private static final Attempt LATER = attempt(2, LATER_MS);

    private final LoneShard shard = LoneShard.onManualClock();

    @Test
    void aTimeThatIsASecondOffNamesTheNearClickAndNotTheLatest() {
        storeBoth();
        assertThat(shard.store(voidOf("v", "c", START_MS + 1000))).containsExactly(ACCEPTED);
        assertVoid(true, false);
    }

    @Test
    void aRoundedTimeFindsAnOldClick() {
        storeAt(START_MS + 437, attempt(1, START_MS + 437));
        moveTo(START_MS + 9 * DAY_MS);
        assertThat(shard.store(voidOf("v", "c", START_MS))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void theTimeOfARetryFindsItsClickDaysLater() {
        for (int day = 0; day <= 3; day++) {
            storeAt(START_MS + day * DAY_MS, attempt(1, START_MS + day * DAY_MS));
        }
        moveTo(START_MS + 6 * DAY_MS);
        assertThat(shard.store(voidOf("v", "c", START_MS + 3 * DAY_MS))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aTieIsRejectedAndHoldsNoKey() {
        storeBoth();
        assertThat(shard.store(voidOf("v", "c", (START_MS + LATER_MS) / 2))).containsExactly(AMBIGUOUS);
        assertVoid(false, false);
        assertThat(shard.store(voidOf("v", "c", LATER_MS))).containsExactly(ACCEPTED);
        assertVoid(false, true);
        assertThat(shard.status().counters().verdicts()).as("both are archived").isEqualTo(2);
    }

    @Test
    void anAttemptThatComesAfterTheLookupStillCounts() {
        storeBoth();
        long timeMs = START_MS + 12 * HOUR_MS;
        CompletableFuture<Stored> voided = shard.send(new StoreVerdicts(List.of(voidOf("v", "c", timeMs))));
        CompletableFuture<Stored> retried = shard.send(LoneShard.request(List.of(attempt(2, timeMs))));

        assertThat(shard.await(retried).status(0)).isEqualTo(DUPLICATE);
        assertThat(shard.await(voided).status(0)).isEqualTo(ACCEPTED);
        assertVoid(false, true);
    }

    @Test
    void withNoTimeOnlyAClickOfTheLastHorizonIsNamed() {
        storeBoth();
        shard.store(voidOf("v", "c", null));
        assertVoid(false, true);
        moveTo(LATER_MS + HORIZON_MS + 1);
        assertThat(shard.store(voidOf("w", "c", null))).containsExactly(PENDING);
    }

    @Test
    void aVoidForOneAdvertiserLeavesTheClickThatItsAttemptRepeated() {
        assertThat(shard.store(FIRST, attempt(2, START_MS))).containsExactly(ACCEPTED, DUPLICATE);
        assertThat(shard.store(voidFor(2, "v", START_MS), voidFor(2, "w", null)))
                .containsOnly(PENDING);
        shard.store(attempt(2, START_MS));
        assertThat(shard.netClicks()).isOne();
        assertThat(shard.store(voidFor(1, "x", START_MS))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aWaitingVoidTakesOnlyAClickThatItNames() {
        moveTo(START_MS + 20 * HOUR_MS);
        assertThat(shard.store(voidOf("v", "c", START_MS))).containsExactly(PENDING);
        storeAt(LATER_MS, LATER);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aWaitingVoidTakesAClickThroughItsRetry() {
        storeAt(START_MS + 20 * HOUR_MS, FIRST);
        moveTo(LATER_MS);
        assertThat(shard.store(voidOf("v", "c", LATER_MS))).containsExactly(PENDING);
        shard.restart();
        assertThat(shard.store(attempt(1, LATER_MS))).containsExactly(DUPLICATE);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aMendedVoidUnderItsOldKeyIsRejectedAndSaysWhatDiffers() {
        shard.store(FIRST);
        moveTo(START_MS + 2 * DAY_MS);
        assertThat(shard.store(
                        voidOf("v", "c", null),
                        voidOf("v", "c", null),
                        voidOf("v", "c", START_MS),
                        voidFor(1, "v", null)))
                .containsExactly(PENDING, UNMATCHED, OTHER_TIME, OTHER_ADVERTISER);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRejectedVoidDoesNotExtendTheKey() {
        shard.store(voidOf("v", "c", null));
        storeAt(START_MS + 61 * DAY_MS, attempt(1, START_MS + 61 * DAY_MS));
        FraudVerdict timed = voidOf("v", "c", START_MS + 61 * DAY_MS);
        moveTo(START_MS + 62 * DAY_MS);
        assertThat(shard.store(timed)).containsExactly(OTHER_TIME);
        moveTo(START_MS + 62 * DAY_MS + 1);
        assertThat(shard.store(timed)).containsExactly(ACCEPTED);
    }

    @Test
    void aVoidWithARetractedKeyIsToldSo() {
        shard.store(FIRST);
        assertThat(shard.store(retractionOf("early", "c"), voidOf("early", "c", null)))
                .containsExactly(PENDING, RETRACTED);
        assertThat(shard.store(voidOf("v", "c", null), retractionOf("v", "c"), voidOf("v", "c", null)))
                .containsExactly(ACCEPTED, ACCEPTED, RETRACTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRetractedVoidDoesNotReturnWhileItsClickIsInReach() {
        FraudVerdict early = voidOf("v", "c", START_MS + DAY_MS);
        shard.store(early, retractionOf("v", "c"));
        storeAt(START_MS + DAY_MS, attempt(1, START_MS + DAY_MS));
        moveTo(START_MS + 61 * DAY_MS);
        assertThat(shard.store(early)).containsExactly(RETRACTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRetractionIgnoresItsTimeAndAdvertiser() {
        shard.store(FIRST);
        shard.store(voidOf("v", "c", START_MS));
        FraudVerdict retraction =
                new FraudVerdict("v", "c", FraudVerdict.Action.RETRACT, null, 5L, "a", 9L, null, ClickRules.VERSION);
        assertThat(shard.store(retraction, retractionOf("v", "c"))).containsExactly(ACCEPTED, DUPLICATE);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRetractionThatMustFindItsVoidCancelsNoLaterOne() {
        shard.store(FIRST);
        List<FraudVerdict> verdicts =
                List.of(retractionOf("v", "c"), voidOf("v", "c", null), retractionOf("v", "c"), retractionOf("v", "c"));
        assertThat(LoneShard.statuses(shard.call(new StoreVerdicts(verdicts, List.of(0, 2)))))
                .containsExactly(NO_VOID, ACCEPTED, UNMATCHED, ACCEPTED);
        assertThat(shard.status().counters().verdicts()).isEqualTo(2);
    }

    @Test
    void verdictsOfTheFirstRulesKeepTheirMeaning() {
        FraudVerdict waits =
                new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, START_MS - 9 * DAY_MS, "a", null, null, 1);
        assertThat(shard.store(waits, voidFor(7, "new", null))).containsOnly(PENDING);
        shard.store(FIRST);
        assertThat(shard.netClicks()).as("it takes any click").isZero();
        assertThat(shard.store(retractionOf("v", "c"))).containsExactly(ACCEPTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void onlySoManyVoidsWaitForOneId() {
        FraudVerdict[] voids = IntStream.rangeClosed(0, ClickRules.MAX_WAITING_VOIDS)
                .mapToObj(i -> voidFor(2, "v" + i, null))
                .toArray(FraudVerdict[]::new);
        assertThat(shard.store(voids)).containsOnlyOnce(TOO_MANY_WAITING).endsWith(PENDING, TOO_MANY_WAITING);
        shard.store(FIRST);
        assertThat(shard.store(voids[0], voidOf("real", "c", null))).containsExactly(UNMATCHED, ACCEPTED);
    }

    @Test
    void repeatsWithLongReasonsTakeLittleRoom() {
        shard.store(SampleRows.coldClicks("c", 20));
        FraudVerdict[] voids = IntStream.range(0, 20)
                .mapToObj(i ->
                        new FraudVerdict("v", "c" + i, FraudVerdict.Action.VOID, "x".repeat(1024), null, "analyst"))
                .toArray(FraudVerdict[]::new);
        for (int round = 0; round < 300; round++) {
            shard.store(voids);
        }
        assertThat(largestHistoriesFile()).isLessThan(20 * 1000);
    }

    @Test
    void aFurtherVoidOnOneClickWritesNoMoreThanTheFirstDid() {
        shard.store(FIRST);
        FraudVerdict[] voids = IntStream.range(0, 3000)
                .mapToObj(i -> voidOf("v" + i, "c", null))
                .toArray(FraudVerdict[]::new);
        shard.store(voids);
        largestHistoriesFile();
        List<String> before = shard.files().list();
        assertThat(shard.store(voids[1500], retractionOf("v2000", "c"), voids[2000]))
                .containsExactly(DUPLICATE, ACCEPTED, RETRACTED);
        largestHistoriesFile();

        assertThat(shard.files().list())
                .filteredOn(name -> name.startsWith("histories-") && !before.contains(name))
                .singleElement()
                .satisfies(name -> assertThat(shard.files().bytes(name)).hasSizeLessThan(3000));
    }

    @Test
    void aStoryByExactTimeIsNeverAboutALaterClick() {
        shard.store(FIRST);
        storeAt(START_MS + 70 * DAY_MS, attempt(2, START_MS + 70 * DAY_MS));
        assertThatThrownBy(() -> shard.call(new ReadStory("c", START_MS))).hasMessageContaining("over 62 days old");
        assertThat(shard.call(new ReadStory("c", START_MS + 60 * DAY_MS)).click())
                .isNull();
    }

    @Test
    void aStoryNamesItsClickAsAVoidDoes() {
        storeBoth();
        assertThat(shard.call(new ReadStory("c", START_MS + 1000)).click().attempt())
                .isEqualTo(FIRST);
    }

    @Test
    void aStoryListsTheRetriesOfEveryDay() {
        for (int day = 0; day < 6; day++) {
            storeAt(START_MS + day * DAY_MS, day == 4 ? FIRST : attempt(1, START_MS + Math.min(day, 3) * DAY_MS));
        }
        moveTo(START_MS + 9 * DAY_MS);
        List<ItemStatus> told = shard.call(new ReadStory("c", START_MS)).attempts().stream()
                .map(ClickStory.StoredAttempt::status)
                .toList();
        assertThat(told).containsExactly(ACCEPTED, DUPLICATE, DUPLICATE, DUPLICATE, TOO_OLD, TOO_OLD);
    }

    private long largestHistoriesFile() {
        shard.call(new SaveCheckpoint());
        shard.settle();
        return shard.files().list().stream()
                .filter(name -> name.startsWith("histories-"))
                .mapToLong(name -> shard.files().bytes(name).length)
                .max()
                .orElseThrow();
    }

    private void storeBoth() {
        shard.store(FIRST);
        storeAt(LATER_MS, LATER);
    }

    private void storeAt(long stampMs, Attempt attempt) {
        moveTo(stampMs);
        shard.store(attempt);
    }

    private void moveTo(long stampMs) {
        shard.advanceTo(stampMs);
        shard.settle();
    }

    private void assertVoid(boolean first, boolean later) {
        assertThat(shard.call(new ReadStory("c", START_MS)).click().isVoid()).isEqualTo(first);
        assertThat(shard.call(new ReadStory("c", LATER_MS)).click().isVoid()).isEqualTo(later);
        assertThat(shard.netClicks()).isEqualTo((first ? 0 : 1) + (later ? 0 : 1));
    }

    private static Attempt attempt(long advertiserId, long eventTimeMs) {
        return new Attempt("c", advertiserId, 1, eventTimeMs, 250_000, null);
    }

    private static FraudVerdict voidFor(long advertiserId, String verdictId, Long eventTimeMs) {
        return new FraudVerdict(
                verdictId,
                "c",
                FraudVerdict.Action.VOID,
                null,
                eventTimeMs,
                "a",
                advertiserId,
                null,
                ClickRules.VERSION);
    }
}
