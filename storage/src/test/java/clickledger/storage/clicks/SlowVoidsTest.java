package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.core.model.ClickRules.MAX_WAITING_VOIDS;
import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.core.model.ItemStatus.TOO_MANY_WAITING;
import static clickledger.core.model.ItemStatus.UNMATCHED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.LoneShard.statuses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.testkit.KnownIssue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Searches for the clicks of voids that outlast their senders' patience. */
@Tag("slow")
class SlowVoidsTest {
    private static final int SEGMENT_ROWS = 1000;
    private static final int SEGMENTS = 8;
    private static final long NOW_MS = START_MS + 3 * DAY_MS;
    private static final long GATEWAY_PATIENCE_MS = 4000;

    /** With so many ids, each segment takes a step. */
    private static final int MANY = 10_000;

    private final WatchedHistory history = new WatchedHistory();
    private final LoneShard shard = new LoneShard(
            LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, SEGMENT_ROWS),
            ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
            history.factory);

    @BeforeEach
    void storeOldClicks() {
        for (int segment = 0; segment < SEGMENTS; segment++) {
            shard.store(IntStream.range(segment * SEGMENT_ROWS, (segment + 1) * SEGMENT_ROWS)
                    .mapToObj(id -> attempt("old-" + id, 1, START_MS))
                    .toArray(Attempt[]::new));
        }
        shard.advanceTo(NOW_MS);
        shard.settle();
    }

    @Test
    void theRepeatsOfARequestShareOneSearchAndTheLastGetsTheFirstAnswer() {
        shard.loop().delaySearches(1000);

        assertStillSearching(shard.send(many("ann", "v")));
        assertThat(shard.status().counters().verdicts()).isZero();
        List<ItemStatus> answer = repeat(many("ann", "v"));

        assertThat(answer.subList(0, SEGMENTS * SEGMENT_ROWS)).containsOnly(ACCEPTED);
        assertThat(answer.subList(SEGMENTS * SEGMENT_ROWS, MANY)).containsOnly(PENDING);
        assertThat(history.attemptsRead).isEqualTo(SEGMENTS * SEGMENT_ROWS);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void otherVoidsAreStoredWhileManyTokensSearchForLong() {
        shard.loop().delaySearches(1000);
        List.of("ann", "bob", "cy").forEach(author -> {
            assertStillSearching(shard.send(voids(MANY / 2, id -> voidOf(author, "v", author + id, START_MS, 1))));
        });
        long steps = history.steps;

        assertThat(shard.store(voidOf("dee", "single", "old-1", START_MS, 1))).containsExactly(ACCEPTED);
        assertThat(shard.store(voidOf("cy", "single", "old-2", START_MS, 1))).containsExactly(ACCEPTED);

        assertThat(history.steps - steps).as("the long ones went on meanwhile").isGreaterThan(2);
    }

    @Test
    void aTokenThatAsksForTooMuchIsRefusedAtOnceAndAlone() {
        shard.loop().holdBackground(true);
        assertStillSearching(shard.send(many("ann", "first")));
        assertStillSearching(shard.send(many("ann", "second")));

        CompletableFuture<Stored> third = shard.send(many("ann", "third"));
        CompletableFuture<Stored> others = shard.send(voids(200, id -> voidOf("bob", "v", "old-" + id, START_MS, 1)));
        shard.loop().run(10);

        assertThat(third).isDone();
        assertStillSearching(third);
        shard.loop().holdBackground(false);
        assertThat(statuses(shard.await(others))).containsOnly(ACCEPTED);
        assertThat(statuses(shard.call(many("ann", "first")))).containsOnly(ACCEPTED, PENDING);
        assertThat(statuses(shard.call(many("ann", "third")))).containsOnly(ACCEPTED, PENDING);
    }

    @Test
    void aSearchThatNobodyAsksForAgainEndsAndFreesItsShare() {
        shard.loop().delaySearches(40_000);
        assertStillSearching(shard.send(many("ann", "first")));
        assertStillSearching(shard.send(many("ann", "second")));

        shard.loop().run(3 * 60_000);

        assertThat(history.steps).as("those that began in its minute").isEqualTo(2);
        assertThat(shard.status().counters().verdicts()).isZero();
        shard.loop().delaySearches(0);
        assertThat(statuses(shard.call(many("ann", "third")))).containsOnly(ACCEPTED, PENDING);
    }

    @Test
    void aSearchEndsWithTheLead() {
        shard.loop().delaySearches(1000);
        CompletableFuture<Stored> answer = shard.send(many("ann", "v"));
        shard.loop().run(10);

        shard.lead(false);
        shard.loop().run(30_000);

        assertThat(Refusal.of(answer.exceptionNow()).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(history.steps).isOne();
    }

    @Test
    void aFailedSearchIsDoneAgain() {
        history.beforeStep = () -> {
            throw new Refusal(Refusal.Code.UNAVAILABLE, "the cold disk doesn't answer");
        };
        FraudVerdict verdict = voidOf("ann", "v", "old-1", START_MS, 1);
        assertThatThrownBy(() -> shard.store(verdict)).hasMessageContaining("the cold disk");

        history.beforeStep = () -> {};

        assertThat(shard.store(verdict)).containsExactly(ACCEPTED);
    }

    @Test
    void theRepeatOfAStoredVoidNeedsNoSearch() {
        StoreVerdicts unknown = voids(200, id -> voidOf("ann", "v", "unknown-" + id, START_MS, 1));
        assertThat(statuses(shard.call(unknown))).containsOnly(PENDING);
        shard.loop().holdBackground(true);

        assertThat(statuses(shard.call(unknown))).containsOnly(UNMATCHED);
    }

    @Test
    void voidsThatAreRejectedAfterALongSearchAreAnsweredAndSoIsTheirRepeat() {
        shard.loop().delaySearches(10_000);
        StoreVerdicts request = voids(150, k -> voidOf("ann", "v" + k, "nil", NOW_MS - k, 2));

        assertThat(Collections.frequency(repeat(request), TOO_MANY_WAITING)).isEqualTo(150 - MAX_WAITING_VOIDS);

        long steps = history.steps;
        assertThat(statuses(shard.call(request))).containsOnly(UNMATCHED, TOO_MANY_WAITING);
        assertThat(history.steps).isEqualTo(steps);
    }

    @Test
    void anAnswerThatWaitedForItsRepeatIsBroughtUpToDate() {
        shard.loop().delaySearches(10_000);
        // Too old for the index of latest clicks, and near enough to the oldest click that can still come.
        StoreVerdicts request = voids(1, _ -> voidOf("ann", "v", "late", NOW_MS - DAY_MS - 1, 1));
        assertStillSearching(shard.send(request));
        shard.loop().run(10_000);
        shard.advanceTo(NOW_MS + 1000);
        shard.store(attempt("late", 1, NOW_MS - DAY_MS / 2));

        assertThat(statuses(shard.call(request))).containsExactly(ACCEPTED);
    }

    @Test
    void anAnswerThatIsOverAnHourOldIsNotUsed() {
        shard.loop().delaySearches(10_000);
        StoreVerdicts request = voids(1, _ -> voidOf("ann", "v", "old-1", START_MS, 1));
        assertStillSearching(shard.send(request));
        shard.loop().run(10_000);
        shard.advanceTo(NOW_MS + DAY_MS / 12);

        assertThat(repeat(request)).containsExactly(ACCEPTED);
        assertThat(history.attemptsRead).isEqualTo(2);
    }

    @Test
    void aVoidIsAnsweredThoughEachSearchOutlastsAnHour() {
        shard.loop().delaySearches(10_000);
        StoreVerdicts request = voids(1, _ -> voidOf("ann", "v", "old-1", START_MS, 1));

        List<CompletableFuture<Stored>> repeats = repeatEachHour(request);

        assertThat(repeats).as("a repeat that was answered").anyMatch(answer -> answer.state() == Future.State.SUCCESS);
        assertThat(shard.netClicks()).isEqualTo(SEGMENTS * SEGMENT_ROWS - 1);
    }

    /** Its time is not quite its click's, so the id's lineage must be read. */
    @Test
    @KnownIssue(failsWith = "a repeat of the backfilled id's void that was answered")
    void soIsOneOfAnIdWithABackfilledAttempt() {
        repeatId(NOW_MS);
        shard.store(attempt("nil", 1, NOW_MS).backfilledAs("outage"));
        shard.settle();
        shard.restart();
        shard.loop().delaySearches(10_000);

        assertThat(repeatEachHour(voids(1, _ -> voidOf("ann", "v", "nil", NOW_MS + 1, 1))))
                .as("a repeat of the backfilled id's void that was answered")
                .anyMatch(answer -> answer.state() == Future.State.SUCCESS);
    }

    @Test
    void aSearchThatOutlastsAnHourIsFollowedByOneOfOnlyWhatHasComeSince() {
        repeatId(NOW_MS);
        StoreVerdicts request = voids(1, _ -> voidOf("ann", "v", "nil", NOW_MS + ClickRules.HORIZON_MS + 1, 1));
        shard.loop().delaySearches(10_000);
        for (int hours : new int[] {2, 4}) {
            assertStillSearching(shard.send(request));
            shard.advanceTo(NOW_MS + hours * DAY_MS / 24);
        }
        // Only this one is near enough.
        shard.store(attempt("nil", 1, NOW_MS + 1));
        shard.advanceTo(NOW_MS + DAY_MS / 4);
        shard.loop().run(50_000);
        long readBefore = history.attemptsRead;

        assertThat(repeat(request)).containsExactly(ACCEPTED);
        assertThat(history.attemptsRead - readBefore).isLessThan(SEGMENT_ROWS);
    }

    @Test
    void aVoidOfAnotherAdvertiserThanTheClicksReadsNoDuplicatesPastTheFirstSegment() {
        repeatId(NOW_MS);

        assertThat(shard.store(voidOf("ann", "v", "nil", NOW_MS, 2))).containsExactly(PENDING);

        assertThat(history.attemptsRead).isLessThan(2 * SEGMENT_ROWS);
    }

    @Test
    void singleVoidsThatNeedAllAttemptsOfOneIdShareTheirReads() {
        for (int day = 0; day < 3; day++) {
            repeatId(NOW_MS + day * DAY_MS);
        }
        IntFunction<FraudVerdict> single = k -> voidOf("ann", "v" + k, "nil", NOW_MS + 2 * DAY_MS - k, 1);
        assertThat(shard.store(single.apply(0))).containsExactly(ACCEPTED);
        long ofOne = history.attemptsRead;
        assertThat(ofOne).isGreaterThan(SEGMENTS * SEGMENT_ROWS);
        shard.loop().delaySearches(1000);

        List<CompletableFuture<Stored>> answers = IntStream.rangeClosed(1, 80)
                .mapToObj(k -> shard.send(new StoreVerdicts(List.of(single.apply(k)))))
                .toList();

        answers.forEach(answer -> assertThat(statuses(shard.await(answer))).containsExactly(ACCEPTED));
        assertThat(history.attemptsRead - ofOne).isLessThan(4 * ofOne);
    }

    @Test
    void eachOfTheVoidsOfAReusedIdFindsAClickThatOnlyItsDuplicatesAreNear() {
        shard.store(attempt("reused", 1, NOW_MS));
        for (int day = 3; day < 9; day++) {
            shard.advanceTo(NOW_MS + day * DAY_MS);
            shard.store(attempt("reused", 2, NOW_MS + day * DAY_MS));
        }
        FraudVerdict ofFirst = voidOf("ann", "first", "reused", NOW_MS + DAY_MS / 2, 1);
        FraudVerdict ofSecond = voidOf("ann", "second", "reused", NOW_MS + 8 * DAY_MS, 2);
        FraudVerdict ofNeither = voidOf("ann", "third", "reused", NOW_MS + 8 * DAY_MS, 3);

        assertThat(shard.store(ofFirst, ofSecond, ofNeither)).containsExactly(ACCEPTED, ACCEPTED, PENDING);
    }

    /** After any backfill, a void's lookup leaves the loop between its first look at the index and its search. */
    @Test
    void aVoidFindsADuplicateThatWasStoredBeforeItsSearchBegan() {
        shard.store(new Attempt("backfilled", 1, 1, START_MS, 5, null, "outage"));
        shard.loop().holdBackground(true);
        CompletableFuture<Stored> answer =
                shard.send(new StoreVerdicts(List.of(voidOf("ann", "v", "new", NOW_MS + DAY_MS / 2, 1))));
        shard.loop().run(10);

        shard.store(attempt("new", 1, NOW_MS - DAY_MS), attempt("new", 1, NOW_MS));
        shard.advanceTo(NOW_MS + 1);
        shard.loop().holdBackground(false);

        assertThat(statuses(shard.await(answer))).containsExactly(ACCEPTED);
    }

    private void repeatId(long atMs) {
        shard.advanceTo(atMs);
        for (int segment = 0; segment < SEGMENTS; segment++) {
            shard.call(LoneShard.request(Collections.nCopies(SEGMENT_ROWS, attempt("nil", 1, atMs))));
        }
    }

    /** As a sender does, whose gateway takes no late answer. */
    private List<ItemStatus> repeat(StoreVerdicts request) {
        for (int tries = 0; tries < 20; tries++) {
            CompletableFuture<Stored> answer = shard.send(request);
            shard.loop().run(GATEWAY_PATIENCE_MS);
            assertThat(answer).isDone();
            if (!answer.isCompletedExceptionally()) {
                return statuses(answer.resultNow());
            }
            assertStillSearching(answer);
        }
        throw new AssertionError("it was never answered");
    }

    private List<CompletableFuture<Stored>> repeatEachHour(StoreVerdicts request) {
        List<CompletableFuture<Stored>> repeats = new ArrayList<>();
        for (int repeat = 1; repeat <= 20; repeat++) {
            repeats.add(shard.send(request));
            shard.loop().run(GATEWAY_PATIENCE_MS);
            shard.advanceTo(NOW_MS + repeat * DAY_MS / 24);
        }
        return repeats;
    }

    private void assertStillSearching(CompletableFuture<Stored> answer) {
        assertThatThrownBy(() -> shard.await(answer))
                .hasMessageContaining("still searching")
                .isInstanceOfSatisfying(
                        Refusal.class, refusal -> assertThat(refusal.code()).isEqualTo(Refusal.Code.OVERLOADED));
    }

    private static StoreVerdicts many(String author, String verdictId) {
        return voids(MANY, id -> voidOf(author, verdictId, "old-" + id, START_MS, 1));
    }

    private static StoreVerdicts voids(int count, IntFunction<FraudVerdict> each) {
        return new StoreVerdicts(IntStream.range(0, count).mapToObj(each).toList());
    }

    private static FraudVerdict voidOf(
            String author, String verdictId, String clickId, long timeMs, long advertiserId) {
        return new FraudVerdict(
                verdictId,
                clickId,
                FraudVerdict.Action.VOID,
                null,
                timeMs,
                author,
                advertiserId,
                null,
                ClickRules.VERSION);
    }

    private static Attempt attempt(String clickId, long advertiserId, long timeMs) {
        return new Attempt(clickId, advertiserId, 1, timeMs, 5, null);
    }
}
