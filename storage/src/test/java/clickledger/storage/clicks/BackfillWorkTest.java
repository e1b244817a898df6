package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.core.model.ItemStatus.DUPLICATE;
import static clickledger.core.model.ItemStatus.PENDING;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ClickShardStatus;
import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.time.AdvanceClock;
import clickledger.testkit.KnownIssue;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a backfill costs a shard where voids wait, or one id has many attempts. It counts reads, and not time. */
class BackfillWorkTest {
    private static final int ROWS = 500;
    private static final String STUCK = "undefined";
    private static final long OTHER_ADVERTISER = 99;

    private final WatchedHistory history = new WatchedHistory();
    private final LoneShard shard = new LoneShard(
            LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 2 * ROWS),
            ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
            history.factory);

    @Test
    void aReplicaSearchesNothingAsItAppliesEntries() {
        storeStuckIdWithAWaitingVoid();
        shard.store(voidOf("late", "c", null, null));
        assertThat(shard.store(row(STUCK), click(STUCK), row("c"), row("c")))
                .containsExactly(DUPLICATE, DUPLICATE, ACCEPTED, DUPLICATE);

        assertThat(shard.netClicks()).isOne();
        ClickShardStatus.Counters counters = shard.status().counters();
        history.searches = 0;

        shard.rebuild();

        assertThat(history.searches).isZero();
        assertThat(shard.status().counters()).isEqualTo(counters);
    }

    @Test
    void norWhereTheRollAtACutComesBeforeTheEntry() {
        shard.store(click("c"));
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.settle();
        shard.restart();
        shard.store(row("in the open segment"));
        shard.rules = _ -> CompletableFuture.completedFuture(new BackfillNotice.Expected(START_MS + 4 * DAY_MS));
        CompletableFuture<Object> inFlight = new CompletableFuture<>();
        shard.proposalResult = inFlight;
        shard.settle();
        CompletableFuture<?> joined = CompletableFuture.allOf(
                shard.send(LoneShard.request(List.of(row("c"), row("d")))),
                shard.send(new AdvanceClock(START_MS + 4 * DAY_MS)));
        shard.loop().run(100);
        shard.proposalResult = null;
        history.idsRead = 0;

        inFlight.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "the tick that they waited for is lost"));
        shard.await(joined);

        assertThat(history.idsRead).isZero();
        assertThat(shard.netClicks()).isEqualTo(3);
    }

    @Test
    @KnownIssue(failsWith = "ids read on the loop")
    void norWhereAnEntryThatItsLeaderGaveUpComesFirst() {
        shard.store(click("c"));
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.settle();
        shard.restart();
        shard.settle();
        Queue<byte[]> late = new ArrayDeque<>();
        shard.consensus = entry -> {
            late.add(entry);
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "it may still commit"));
        };
        assertThatThrownBy(() -> shard.store(row("late"))).isInstanceOf(Refusal.class);
        shard.consensus = null;
        shard.settle();
        shard.consensus = entry -> {
            shard.consensus = null;
            shard.apply(late.remove());
            history.idsRead = 0;
            return shard.propose(entry);
        };

        assertThat(shard.store(row("c"), row("new"))).containsExactly(DUPLICATE, ACCEPTED);

        assertThat(history.idsRead).as("ids read on the loop").isZero();
    }

    @Test
    @KnownIssue(failsWith = "the replica stopped")
    void aSearchThatMeetsAnExpiredFileCostsOnlyItsRequest() {
        shard.store(click("c"));
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.settle();
        shard.restart();
        shard.settle();
        history.beforeIdRead = () -> {
            history.beforeIdRead = () -> {};
            throw new Refusal(Refusal.Code.UNAVAILABLE, "its file was retired while it was being read");
        };

        CompletableFuture<?> answer = shard.send(LoneShard.request(List.of(row("c"))));

        assertThatCode(() -> shard.loop().run(100)).as("the replica stopped").doesNotThrowAnyException();
        assertThat(answer).isDone();
        assertThat(shard.store(row("c"))).containsExactly(DUPLICATE);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void repeatsOfAnIdAreReadOnceAfterABackfillOfOthers(int formatVersion) {
        shard.formatVersion = formatVersion;
        storeStuckIdWithAWaitingVoid();
        shard.store(row("other"));

        for (int request = 0; request < 8; request++) {
            assertThat(shard.store(many(_ -> click(STUCK)))).containsOnly(DUPLICATE);
        }

        assertThat(history.searches).isLessThan(30);
        assertThat(history.attemptsRead).isLessThanOrEqualTo(3 * ROWS);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void theIdsOfABacklogShareOneSearch(int formatVersion) {
        shard.formatVersion = formatVersion;
        shard.store(many(id -> click("c" + id)));
        shard.advanceTo(START_MS + 7 * DAY_MS);
        assertThat(shard.store(IntStream.range(0, ROWS)
                        .mapToObj(id -> voidOf("v", "c" + id, null, null))
                        .toArray(FraudVerdict[]::new)))
                .containsOnly(PENDING);

        assertThat(shard.store(many(id -> row("c" + id)))).containsOnly(DUPLICATE);

        assertThat(history.searches).isLessThan(10);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void theReplayOfEntriesWithoutLinksReadsEachAttemptOnce() {
        shard.formatVersion = 3;
        storeStuckIdWithAWaitingVoid();
        for (int request = 0; request < 8; request++) {
            shard.store(many(place -> place % 2 == 0 ? row(STUCK) : click(STUCK)));
        }
        history.attemptsRead = 0;

        shard.rebuild();

        assertThat(history.attemptsRead).isBetween(1L, 9L * ROWS);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void clicksPassARowThatWaitsForItsSearchAndItsRepeatTakesTheResult() {
        storeStuckIdWithAWaitingVoid();
        shard.loop().delaySearches(4000);

        CompletableFuture<Stored> waiting = shard.send(LoneShard.request(List.of(row(STUCK))));
        for (int second = 0; second < 3; second++) {
            shard.loop().run(900);
            assertThat(shard.store(click("live-" + second))).containsExactly(ACCEPTED);
        }

        assertThatThrownBy(() -> shard.await(waiting)).hasMessageContaining("still searching");
        assertThat(shard.store(row(STUCK))).containsExactly(DUPLICATE);
        assertThat(history.attemptsRead).isEqualTo(ROWS);
    }

    @Test
    void theRepeatsOfAVoidOnABackfilledIdShareOneSearch() {
        shard.store(many(_ -> click(STUCK)));
        shard.call(new SaveCheckpoint());
        shard.store(row(STUCK));
        shard.loop().delaySearches(2000);
        FraudVerdict inexact = voidOf("v", STUCK, START_MS - 5, null);

        assertThatThrownBy(() -> shard.store(inexact)).hasMessageContaining("still searching");

        assertThat(shard.store(inexact)).containsExactly(ACCEPTED);
        assertThat(history.attemptsRead).isEqualTo(ROWS + 2);
    }

    @Test
    void voidsThatNameAnOldClickOfABackfilledIdDoNotCountAsWaiting() {
        shard.store(click("c"), row("c"));
        shard.advanceTo(START_MS + 3 * DAY_MS);

        assertThat(shard.store(IntStream.rangeClosed(0, ClickRules.MAX_WAITING_VOIDS)
                        .mapToObj(number -> voidOf("v" + number, "c", START_MS + 1, null))
                        .toArray(FraudVerdict[]::new)))
                .containsOnly(ACCEPTED);
    }

    @Test
    void theSearchForARowEndsAtItsFirstNearAttempt() {
        storeAnOldBacklogOfTheStuckId();

        assertThat(shard.store(row(STUCK))).containsExactly(DUPLICATE);

        assertThat(history.idsRead).isBetween(1L, 10L);
    }

    @Test
    void itEndsThereAlsoWhileOtherRowsAreStillSought() {
        shard.store(Collections.nCopies(20_000, row(STUCK)).toArray(Attempt[]::new));
        shard.settle();
        shard.restart();
        history.idsRead = 0;

        assertThat(shard.store(row(STUCK), row("new"))).containsExactly(DUPLICATE, ACCEPTED);

        assertThat(history.idsRead).isBetween(1L, 5000L);
    }

    @Test
    void aLiveClickDoesNotUnpackTheBacklogOfItsId() {
        storeAnOldBacklogOfTheStuckId();

        assertThat(shard.store(new Attempt(STUCK, 17, 1, START_MS + 5 * DAY_MS, 1000, null)))
                .containsExactly(ACCEPTED);

        assertThat(history.idsRead).isBetween(1L, 10L);
    }

    @Test
    void aRowThatHasWaitedLongForMapsIsNotStoredSoItsRepeatIsNew() {
        for (int segment = 0; segment < 4; segment++) {
            shard.store(click("c" + segment));
            shard.call(new SaveCheckpoint());
        }
        shard.loop().holdBackground(true);
        CompletableFuture<Stored> first = shard.send(LoneShard.request(List.of(row("new"))));
        shard.loop().run(13_000);
        shard.loop().holdBackground(false);

        assertThatThrownBy(() -> shard.await(first)).hasMessageContaining("map its old ids");
        assertThat(shard.store(row("new"), row("c1"))).containsExactly(ACCEPTED, DUPLICATE);
    }

    @Test
    void aNodesLastRepeatOfABackfillGetsTheFirstAnswer() {
        StoreAttempts write = LoneShard.request(List.of(row("new"))).withTicket(7);
        shard.call(write);

        shard.loop().run(12_000);

        assertThat(LoneShard.statuses(shard.call(write))).containsExactly(ACCEPTED);
    }

    private void storeAnOldBacklogOfTheStuckId() {
        shard.advanceTo(START_MS + 5 * DAY_MS);
        for (int request = 0; request < 6; request++) {
            shard.store(many(_ -> row(STUCK)));
        }
        shard.call(new SaveCheckpoint());
        shard.settle();
        shard.restart();
        history.idsRead = 0;
    }

    private void storeStuckIdWithAWaitingVoid() {
        shard.store(many(_ -> click(STUCK)));
        assertThat(shard.store(voidOf("v", STUCK, START_MS, OTHER_ADVERTISER))).containsExactly(PENDING);
        history.attemptsRead = 0;
        history.searches = 0;
    }

    private static Attempt[] many(IntFunction<Attempt> attempt) {
        return IntStream.range(0, ROWS).mapToObj(attempt).toArray(Attempt[]::new);
    }

    private static Attempt click(String clickId) {
        return new Attempt(clickId, 17, 1, START_MS, 1000, null);
    }

    private static Attempt row(String clickId) {
        return click(clickId).backfilledAs("outage");
    }

    private static FraudVerdict voidOf(String verdictId, String clickId, Long eventTimeMs, Long advertiserId) {
        return new FraudVerdict(
                verdictId,
                clickId,
                FraudVerdict.Action.VOID,
                null,
                eventTimeMs,
                "analyst",
                advertiserId,
                null,
                ClickRules.VERSION);
    }
}
