package clickledger.storage.clicks;

import static clickledger.core.model.ItemStatus.ACCEPTED;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static clickledger.storage.clicks.SampleRows.click;
import static clickledger.storage.clicks.SampleRows.coldClicks;
import static clickledger.storage.clicks.SampleRows.voidOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Refusal;
import clickledger.core.time.AdvanceClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stamps, ticks, refusals and delivery, on the real clock. */
class ClickLeaderTest {
    private static final long MAX_OUTBOX_BYTES = 1 << 20;

    private final LoneShard shard =
            new LoneShard(LoneShard.spec(false, "UTC", ClusterSpec.Salting.HOT, 20_000), MAX_OUTBOX_BYTES);
    private final RecordingLedger ledger = shard.ledgers.getFirst();
    private final StoreAttempts oneClick = LoneShard.request(List.of(click("c1", START_MS)));

    @Test
    void anIdIsNotClaimedByAWriteThatFailed() {
        shard.proposalResult = CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "the log failed"));
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.UNKNOWN);
        shard.proposalResult = null;
        assertThat(shard.call(oneClick).status(0)).isEqualTo(ACCEPTED);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void requestsThatWaitShareOneEntry() {
        shard.call(oneClick);
        int entries = shard.log.size();
        Stream.generate(() -> shard.send(oneClick)).limit(100).toList().forEach(shard::await);
        assertThat(shard.log).hasSize(entries + 1);
    }

    @Test
    void theMessagesOfOneBeatShareAnEntry() {
        int beats = 100;
        for (int beat = 0; beat < beats; beat++) {
            for (int gapMs : new int[] {0, 1, 4}) {
                shard.send(oneClick);
                shard.loop().run(gapMs);
            }
        }
        // It learns from the first two how many to expect.
        assertThat(shard.log).hasSize(beats + 2 * 2);
    }

    @Test
    void aStampNeverGoesBackWithTheClock() {
        shard.wallClockMs = OptionalLong.of(START_MS + 5000);
        shard.call(oneClick);
        shard.restart();
        shard.wallClockMs = OptionalLong.of(START_MS);
        assertThat(shard.call(oneClick).stampMs()).isEqualTo(START_MS + 5000);
    }

    @Test
    void aLeaderWithNoTrustedClockStampsNothing() {
        shard.wallClockMs = OptionalLong.empty();
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.NOT_LEADER);
        shard.settle();
        assertThat(shard.log).isEmpty();
    }

    @Test
    void whatIsAheadOnlyOfALaggingClusterTimeIsNeitherStoredNorRejected() {
        shard.clockLagMs = 3_600_000;
        long limitMs = START_MS + ClickRules.MAX_AHEAD_MS;

        assertThat(shard.store(
                        click("a", limitMs + 1),
                        click("b", limitMs),
                        click("c", limitMs + 3_600_000),
                        click("d", limitMs + 3_600_001),
                        click("b", limitMs)))
                .containsExactly(
                        ItemStatus.EARLY, ACCEPTED, ItemStatus.EARLY, ItemStatus.IN_FUTURE, ItemStatus.DUPLICATE);
        assertThat(shard.store(click("a", limitMs + 1))).containsExactly(ItemStatus.EARLY);
        assertThat(shard.status().counters().attempts()).isEqualTo(3);
        FraudVerdict early = new FraudVerdict("v", "a", FraudVerdict.Action.VOID, null, limitMs + 1, "test");
        assertThat(refusalOf(shard.send(new StoreVerdicts(List.of(early))))).isEqualTo(Refusal.Code.UNAVAILABLE);

        shard.wallClockMs = OptionalLong.of(START_MS + 1);
        assertThat(shard.store(click("a", limitMs + 1))).containsExactly(ACCEPTED);
    }

    @Test
    void aLaterCopyOfAnIdDoesNotOvertakeOneThatMustBeSentAgain() {
        shard.clockLagMs = 3_600_000;
        long earlyMs = START_MS + ClickRules.MAX_AHEAD_MS + 1;

        assertThat(shard.store(click("a", earlyMs), click("a", START_MS), click("b", START_MS)))
                .containsExactly(ItemStatus.EARLY, ItemStatus.EARLY, ACCEPTED);
    }

    @Test
    void theRealClockCannotBeAdvanced() {
        assertThat(refusalOf(shard.send(new AdvanceClock(START_MS + 1)))).isEqualTo(Refusal.Code.CONFLICT);
    }

    @Test
    void anIdleShardMovesEveryWatermarkAndTrimsItsLog() {
        shard.wallClockMs = OptionalLong.of(START_MS + 1000);
        shard.loop().run(601_000);
        assertThat(shard.ledgers)
                .allSatisfy(
                        each -> assertThat(each.batches.getLast().throughMs()).isEqualTo(START_MS + 1000));
        assertThat(shard.checkpoint.index()).isGreaterThan(1000);
    }

    @Test
    void aCutClosesTheBatchBeforeTheEntryThatReachesIt() {
        long cutMs = shard.spec().calendar().cutMs(shard.spec().calendar().periodOf(START_MS));
        shard.wallClockMs = OptionalLong.of(cutMs - 1);
        shard.store(click("before", START_MS));
        shard.wallClockMs = OptionalLong.of(cutMs);
        shard.store(click("after", START_MS));
        shard.settle();
        DeltaBatch atCut = ledger.batches.stream()
                .filter(batch -> batch.throughMs() >= cutMs)
                .findFirst()
                .orElseThrow();
        assertThat(atCut.endPosition()).isOne();
        assertThat(shard.files().list())
                .filteredOn(name -> name.endsWith(".parquet"))
                .hasSize(2);
    }

    @Test
    void losingTheLeadRefusesWhatWasQueuedAsCertainlyNotStored() {
        shard.proposalResult = new CompletableFuture<>();
        CompletableFuture<Stored> inFlight = shard.send(oneClick);
        shard.loop().run(0);
        CompletableFuture<Stored> queued = shard.send(oneClick);
        shard.lead(false);
        shard.proposalResult.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "another node leads"));
        assertThat(refusalOf(inFlight)).isEqualTo(Refusal.Code.UNKNOWN);
        assertThat(refusalOf(queued)).isEqualTo(Refusal.Code.NOT_LEADER);
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.NOT_LEADER);
    }

    @Test
    void aStalledLogRefusesWritesOnceTheQueueIsFull() {
        shard.proposalResult = new CompletableFuture<>();
        StoreAttempts large = LoneShard.request(List.of(coldClicks("c", 10_000)));
        List<CompletableFuture<Stored>> answers = new ArrayList<>();
        Stream.generate(() -> shard.send(large)).limit(400).forEach(answers::add);
        assertThat(answers.getFirst()).isNotDone();
        assertThat(refusalOf(answers.getLast())).isEqualTo(Refusal.Code.OVERLOADED);
        assertThat(shard.status().queuedBytes()).isLessThan(33 << 20);
    }

    @Test
    void aStalledLogRefusesWritesOnceTheOldestHasWaitedLong() {
        shard.proposalResult = new CompletableFuture<>();
        shard.send(oneClick);
        shard.loop().run(2000);
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.OVERLOADED);
    }

    @Test
    void aLowDiskRefusesClicksAndTicksGoOn() {
        shard.diskLow = true;
        shard.wallClockMs = OptionalLong.of(START_MS + 7);
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.OVERLOADED);
        shard.settle();
        assertThat(ledger.batches.getLast().throughMs()).isEqualTo(START_MS + 7);
    }

    @Test
    void batchesWaitOnDiskForALedgerShardThatIsAwayUpToTheBound() {
        ledger.away = true;
        int stored = 0;
        for (; shard.status().outboxBytes() < MAX_OUTBOX_BYTES; stored += 10_000) {
            assertThat(shard.store(coldClicks(stored + "-", 10_000))).containsOnly(ACCEPTED);
            shard.settle();
        }
        assertThat(refusalOf(shard.send(oneClick))).isEqualTo(Refusal.Code.OVERLOADED);
        assertThat(shard.files().list()).anyMatch(name -> name.startsWith("outbox-0-"));
        assertThat(shard.ledgers.getLast().netClicks()).isPositive();

        shard.restart();
        ledger.away = false;

        assertThat(shard.netClicks()).isEqualTo(stored);
        assertThat(shard.call(oneClick).status(0)).isEqualTo(ACCEPTED);
        shard.loop().run(601_000);
        assertThat(shard.files().list()).noneMatch(name -> name.startsWith("outbox-"));
    }

    @Test
    void batchesWaitForTheLedgersRoundUnlessTheyAreLargeOrPassACut() {
        ledger.pauseMs = 9000;
        shard.loop().run(20_000);
        assertThat(ledger.deliveries).isEqualTo(3);
        assertThat(ledger.batches).hasSizeGreaterThan(35);

        for (int request = 0; request < 8; request++) {
            shard.store(coldClicks(request + "-", 10_000));
        }
        shard.settle();
        assertThat(ledger.deliveries).isEqualTo(4);

        long cutMs = shard.spec().calendar().cutMs(shard.spec().firstPeriod());
        shard.wallClockMs = OptionalLong.of(cutMs);
        shard.settle();
        assertThat(ledger.batches.getLast().throughMs()).isEqualTo(cutMs);
    }

    @Test
    void whatClosedWhileADeliveryWasHeldUpWaitsForNoRound() {
        RecordingLedger ledger = shard.ledgers.getFirst();
        shard.settle();
        ledger.pauseMs = 9000;
        ledger.heldUntil = new CompletableFuture<>();
        shard.loop().run(3000);
        int before = ledger.batches.size();

        ledger.heldUntil.complete(null);
        shard.loop().run(10);
        assertThat(ledger.batches).hasSizeGreaterThan(before + 4);
    }

    @Test
    void clicksAreConfirmedWhileACheckpointIsStalled() {
        shard.loop().holdBackground(true);
        Attempt[] first = coldClicks("a", 20_000);
        shard.store(first);
        assertThat(shard.store(coldClicks("b", 20_000))).containsOnly(ACCEPTED);
        assertThat(shard.store(first)).doesNotContain(ACCEPTED);
        assertThat(shard.checkpoint).isNull();

        shard.loop().holdBackground(false);
        shard.settle();
        shard.restart();

        assertThat(shard.checkpoint).isNotNull();
        assertThat(shard.store(first)).doesNotContain(ACCEPTED);
        assertThat(shard.netClicks()).isEqualTo(40_000);
    }

    @Test
    void aDamagedFileRefusesTheWriteThatNeedsItAndStopsTheReplica() {
        shard.store(coldClicks("a", 20_000));
        shard.settle();
        shard.restart();
        shard.settle();
        shard.files().list().stream()
                .filter(name -> name.endsWith(".parquet"))
                .forEach(name -> Arrays.fill(shard.files().bytes(name), (byte) 0));
        int entries = shard.log.size();

        CompletableFuture<Stored> answer = shard.send(new StoreVerdicts(List.of(voidOf("v1", "a7", null))));

        assertThatThrownBy(shard::settle).isInstanceOf(DamagedFileException.class);
        assertThat(Refusal.of(answer.exceptionNow()).code()).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(shard.log).hasSize(entries);
    }

    @Test
    void aFileThatIsDamagedEverywhereRefusesOnlyTheRequestsThatNeedIt() {
        shard.store(coldClicks("a", 20_000));
        shard.settle();
        shard.restart();
        shard.settle();
        shard.files().list().stream().filter(name -> name.endsWith(".parquet")).forEach(name -> {
            Arrays.fill(shard.files().bytes(name), (byte) 0);
            shard.lost.add(new FileRef(name, 0, 0));
        });

        List<CompletableFuture<Stored>> needy = List.of(
                shard.send(LoneShard.request(List.of(coldClicks("a", 10)))),
                shard.send(new StoreVerdicts(List.of(voidOf("v1", "a7", null)))));
        assertThat(shard.store(coldClicks("b", 10))).containsOnly(ACCEPTED);
        assertThat(shard.store(voidOf("v1", "b7", null))).containsOnly(ACCEPTED);

        assertThat(needy)
                .allSatisfy(answer -> assertThatThrownBy(() -> shard.await(answer))
                        .hasMessageContaining(".parquet is put back from a backup"));
        assertThat(shard.status().counters().attempts()).isEqualTo(20_010);
    }

    @Test
    void aLoggedDuplicateIsReplayedWithoutTheFileThatHasItsClick() {
        shard.store(coldClicks("a", 20_000));
        shard.settle();
        shard.restart();
        shard.settle();
        shard.store(coldClicks("a", 10));
        shard.files().list().stream().filter(name -> name.endsWith(".parquet")).forEach(name -> {
            Arrays.fill(shard.files().bytes(name), (byte) 0);
            shard.lost.add(new FileRef(name, 0, 0));
        });

        shard.restart();

        assertThat(shard.store(coldClicks("b", 10))).containsOnly(ACCEPTED);
        assertThat(shard.status().counters().duplicates()).isEqualTo(10);
    }

    @Test
    void clicksPassABurstOfVerdictsAndNoneOfItIsRefused() {
        List<CompletableFuture<Stored>> burst = IntStream.range(0, 100)
                .mapToObj(request -> IntStream.range(0, 1000)
                        .mapToObj(i -> voidOf("v1", request + "-" + i, null))
                        .toList())
                .map(verdicts -> shard.send(new StoreVerdicts(verdicts)))
                .toList();
        assertThat(shard.status().queuedBytes()).isGreaterThan(10 << 20);

        CompletableFuture<Boolean> passed =
                shard.send(oneClick).thenApply(_ -> !burst.get(10).isDone());

        assertThat(shard.await(passed)).isTrue();
        burst.forEach(
                answer -> assertThat(LoneShard.statuses(shard.await(answer))).containsOnly(ItemStatus.PENDING));
    }

    @Test
    void findingsHoldOnlyWhereTheyWereFound() {
        shard.call(oneClick);
        shard.log.add(shard.log.getLast());

        shard.restart();

        assertThat(shard.status().counters().duplicates()).isOne();
        assertThat(shard.netClicks()).isOne();
    }

    private Refusal.Code refusalOf(CompletableFuture<?> answer) {
        return Refusal.of(shard.await(answer.handle((_, failure) -> failure))).code();
    }
}
