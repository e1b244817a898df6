package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import clickledger.core.io.Cursors;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.EntryReads;
import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.SpendReads;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.publish.Draft;
import clickledger.core.ledger.publish.PendingSums;
import clickledger.core.ledger.publish.Publisher;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import java.lang.ref.WeakReference;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LedgerReplicaTest {
    private static final long NOON_MS = Instant.parse("2027-01-05T12:00:00Z").toEpochMilli();
    private static final int MINUTE = (int) (NOON_MS / 60_000);
    private static final int DAY = MINUTE / 1440;
    private static final Delta CLICK = new Delta(17, 4211, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000);

    private TestShard shard = shard(1, true, LedgerLimits.TINY);
    private long batches;

    @Test
    void anUnreachableSourceHoldsTheWatermarkWhileOthersArePublished() {
        shard = shard(2, false, LedgerLimits.DEFAULT);
        send(NOON_MS + 5000, CLICK);
        shard.loop().run(3000);
        assertThat(counts().watermarkMs()).isEqualTo(NOON_MS);
        assertThat(counts().windows())
                .singleElement()
                .extracting(window -> window.total().clicks())
                .isEqualTo(1L);

        shard.deliver(1, new DeltaBatch(1, NOON_MS + 4000, 0, new byte[0]));
        assertThat(counts().watermarkMs()).isEqualTo(NOON_MS + 4000);
    }

    @Test
    void batchesOfAllSourcesShareOneLogEntry() {
        shard = shard(5, false, LedgerLimits.DEFAULT);
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int source = 0; source < 5; source++) {
            DeltaBatch batch = new DeltaBatch(1, NOON_MS + 500, 1, Delta.pack(List.of(CLICK)));
            answers.add(shard.replica().handle(new DeliverBatches(source, List.of(batch))));
            shard.loop().run(10);
        }
        answers.forEach(answer -> assertThat(((DeliverBatches.Applied) answer.resultNow()).number())
                .isOne());
        assertThat(shard.log).hasSize(1);
    }

    @Test
    void allSourcesAreAskedBackForTheSameRoundWhichPublishes() {
        shard = shard(2, false, LedgerLimits.DEFAULT);
        long roundMs = nextRoundMs(0, 1, NOON_MS + 500);
        shard.loop().run(300);
        assertThat(nextRoundMs(1, 1, NOON_MS + 500)).isCloseTo(roundMs, within(10L));
        assertThat(shard.status().publishes()).isZero();

        shard.loop().run(roundMs - shard.loop().elapsedMs());
        int entries = shard.log.size();
        shard.replica().handle(new DeliverBatches(0, List.of(batchOfOneClick(2, NOON_MS + 1500))));
        assertThat(nextRoundMs(1, 2, NOON_MS + 1500)).isGreaterThanOrEqualTo(roundMs + 1500);
        assertThat(shard.log).hasSize(entries + 1);
        assertThat(shard.status().watermarkMs()).isEqualTo(NOON_MS + 1500);
    }

    @Test
    void aSourceThatMissedItsRoundIsPublishedWhenItComes() {
        shard = shard(2, false, LedgerLimits.DEFAULT);
        shard.loop().run(1500);
        long roundMs = nextRoundMs(0, 1, NOON_MS + 1500);
        assertThat(shard.status().watermarkMs()).isEqualTo(NOON_MS);

        assertThat(nextRoundMs(1, 1, NOON_MS + 3000)).isCloseTo(roundMs, within(10L));
        assertThat(shard.status().watermarkMs()).isEqualTo(NOON_MS + 1500);
        assertThat(counts().windows().getFirst().total().clicks()).isEqualTo(2);
    }

    @Test
    void pendingSumsThatPass64BitsStayExact() {
        Delta dear = new Delta(17, 4211, MINUTE, DAY, DeltaRows.ON_TIME, 1, Long.MAX_VALUE - 1);
        send(NOON_MS + 1, dear, CLICK, dear, dear);
        assertThat(counts().windows().getFirst().total().costMicros())
                .isEqualTo(BigInteger.valueOf(Long.MAX_VALUE - 1)
                        .multiply(BigInteger.valueOf(3))
                        .add(BigInteger.valueOf(5000)));
    }

    @Test
    void aVoidAndARetractionInOneWindowEachGetTheirEntry() {
        send(NOON_MS + 1, CLICK, CLICK, CLICK.as(DeltaRows.VOID, DAY));
        send(NOON_MS + 2, CLICK.as(DeltaRows.REINSTATE, DAY), CLICK.as(DeltaRows.VOID, DAY));

        assertThat(entries())
                .extracting(LedgerEntry::reason, entry -> entry.total().clicks())
                .containsExactly(
                        tuple(Reason.ON_TIME, 2L),
                        tuple(Reason.FRAUD, 1L),
                        tuple(Reason.FRAUD, 0L),
                        tuple(Reason.REINSTATED, 1L));
    }

    /** Such a file may be lost on all replicas, or lie on a cold disk that hangs. */
    @Test
    void aVoidIsPublishedWithoutTheFileThatHasItsClick() {
        send(NOON_MS + 1, CLICK);
        shard.call(new SaveCheckpoint());
        shard.loop().run(0);
        shard.restart();
        assertThat(shard.files().list()).isNotEmpty().allSatisfy(shard.files()::delete);

        send(NOON_MS + 2, CLICK.as(DeltaRows.VOID, DAY));

        assertThat(shard.status().watermarkMs()).isEqualTo(NOON_MS + 2);
    }

    @Test
    void aQuietShardGivesALaterDaysSpendAndTheFeedsEndWithoutItsFiles() {
        send(NOON_MS + 1, CLICK);
        String end = shard.call(new EntryReads.ReadFeed(Page.first(10))).nextCursor();
        shard.call(new SaveCheckpoint());
        shard.loop().run(0);
        shard.restart();
        assertThat(shard.files().list()).isNotEmpty().allSatisfy(shard.files()::delete);

        List<Request<?>> reads = List.of(
                new SpendReads.ReadSpend(DAY + 100, SpendReads.Place.START, 10),
                new EntryReads.ReadFeed(new Page(10, end)));

        for (Request<?> read : reads) {
            assertThat(catchThrowable(() -> shard.call(read)))
                    .as("the failure of a read that needs no old entry")
                    .isNull();
        }
    }

    /** They may be in a bucket that is down. */
    @ParameterizedTest(name = "its run begins on day {0}")
    @ValueSource(ints = {10, 90})
    void aRecentEntryIsFoundByPeriodTimeOrPositionWithoutTheOldFiles(int firstDay) {
        for (int i = 1; i <= 16; i++) {
            send(NOON_MS + i, CLICK);
        }
        shard.call(new SaveCheckpoint());
        shard.loop().run(0);
        shard.restart();
        assertThat(shard.files().list()).isNotEmpty().allSatisfy(shard.files()::delete);
        send(
                NOON_MS + firstDay * 86_400_000L,
                new Delta(17, 4211, MINUTE + firstDay * 1440, DAY + firstDay, DeltaRows.ON_TIME, 1, 5000));
        long laterMs = NOON_MS + 100 * 86_400_000L;
        int minute = MINUTE + 100 * 1440;
        Delta today = new Delta(17, 4211, minute, DAY + 100, DeltaRows.ON_TIME, 1, 5000);
        send(laterMs, today);
        send(laterMs + 1, today);

        List<LedgerEntry> billed = shard.call(
                        new EntryReads.ReadEntries(17, null, TimeRange.ALL, DAY + 100, Page.first(10)))
                .entries();
        String start = shard.call(new EntryReads.FindFeedStart(laterMs)).cursor();

        assertThat(billed).extracting(LedgerEntry::revision).containsExactly(1L, 2L);
        assertThat(shard.call(new EntryReads.ReadFeed(new Page(10, start))).entries())
                .isEqualTo(billed);
        assertThat(shard.call(new EntryReads.ReadEntriesAt(17, 4211, minute, 0, batches * 100 - 1, 0))
                        .entries())
                .containsExactly(billed.getLast());
    }

    @Test
    void norDoesItNeedThatFileBesideAVoidAndARetractionOfAnotherDay() {
        send(NOON_MS + 1, CLICK);
        shard.call(new SaveCheckpoint());
        shard.loop().run(0);
        shard.restart();
        assertThat(shard.files().list()).isNotEmpty().allSatisfy(shard.files()::delete);

        int day = DAY + 3;
        long laterMs = NOON_MS + 3 * 86_400_000;
        Delta today = new Delta(17, 4211, MINUTE + 3 * 1440, day, DeltaRows.ON_TIME, 1, 5000);
        send(
                laterMs,
                CLICK.as(DeltaRows.VOID, day),
                today,
                today.as(DeltaRows.VOID, day),
                today.as(DeltaRows.REINSTATE, day));

        assertThat(shard.status().watermarkMs()).isEqualTo(laterMs);
        assertThat(shard.mends()).isEmpty();
    }

    @Test
    void anOldNumberWithANewTimeIsTaken() {
        send(NOON_MS + 1, CLICK);
        send(NOON_MS + 2, CLICK);
        int entries = shard.log.size();

        assertThat(shard.deliver(0, batchOfOneClick(1, NOON_MS + 3))).isEqualTo(1);

        assertThat(shard.log).hasSize(entries + 1);
        assertThat(counts().windows().getFirst().total().clicks()).isEqualTo(3);
    }

    @Test
    void aPublishThatTheLastReleaseLoggedStillNetsThem() {
        byte[] deltas = Delta.pack(List.of(CLICK, CLICK.as(DeltaRows.VOID, DAY), CLICK.as(DeltaRows.REINSTATE, DAY)));
        Draft netting = new Draft(1, NOON_MS, NOON_MS, ByShard.none(), DAY, List.of(deltas), true, 0, List.of(), 0);

        assertThat(Publisher.publish(
                                shard,
                                netting,
                                new PendingSums(),
                                Map.of(),
                                List.of(),
                                new PackedRunStore(shard.files(), shard))
                        .run()
                        .summary()
                        .entries())
                .isOne();
    }

    @Test
    void aClickThatIsReinstatedAndVoidedAgainGetsAnEntryAndNoNegativeTotal() {
        send(NOON_MS + 1, CLICK, CLICK.as(DeltaRows.VOID, DAY));
        send(NOON_MS + 2, CLICK.as(DeltaRows.REINSTATE, DAY), CLICK.as(DeltaRows.VOID, DAY));

        assertThat(entries()).hasSize(3);
        assertThat(entries().getLast().delta()).isEqualTo(Amounts.ZERO);
    }

    @Test
    void aReadFromBeforeTheFirstPublishClaimsNoWatermarkThatItLacksClicksFor() {
        send(NOON_MS + 10);
        send(NOON_MS + 5000, CLICK);

        CountReads.Counts counts = shard.call(new CountReads.ReadCounts(
                17, null, TimeRange.ALL, CountReads.Step.MINUTE, NOON_MS + 4000, Page.first(10)));
        assertThat(counts.windows()).isEmpty();
        assertThat(counts.watermarkMs()).isEqualTo(NOON_MS + 10);
        assertThat(shard.call(new CountReads.ReadTopAds(17, TimeRange.ALL, NOON_MS + 4000, Page.first(1)))
                        .watermarkMs())
                .isEqualTo(NOON_MS + 10);
    }

    @ParameterizedTest
    @CsvSource({"MINUTE, 1, 0", "HOUR, 60, 40", "DAY, 1440, 600"})
    void aLaterPageOfCountsHasTheClicksThatCameSinceTheFirst(CountReads.Step step, int minutes, int intoStep) {
        int first = (DAY - 3) * 1440;
        send(NOON_MS + 1, lateClickAt(first + minutes - 1), lateClickAt(first + 2 * minutes + intoStep));
        String cursor = shard.call(new CountReads.ReadCounts(17, null, TimeRange.ALL, step, null, Page.first(1)))
                .nextCursor();

        send(NOON_MS + 2, lateClickAt(first + minutes), lateClickAt(first + 2 * minutes));

        assertThat(shard.call(new CountReads.ReadCounts(17, null, TimeRange.ALL, step, null, new Page(10, cursor)))
                        .windows())
                .extracting(CountReads.Window::startMs, window -> window.total().clicks())
                .containsExactly(tuple((first + minutes) * 60_000L, 1L), tuple((first + 2 * minutes) * 60_000L, 2L));
    }

    private static Delta clickOfAd(long adId) {
        return new Delta(17, adId, MINUTE, DAY, DeltaRows.ON_TIME, 1, 5000);
    }

    private static Delta lateClickAt(int minute) {
        return new Delta(17, 4211, minute, DAY, DeltaRows.LATE, 1, 5000);
    }

    @Test
    void aBacklogOfNewKeysIsPublishedInPartsWhileSummingTrails() {
        shard = shard(1, false, LedgerLimits.forHeap(64 << 20, 1));
        shard.loop().holdBackground(true);
        send(
                NOON_MS + 1,
                IntStream.range(1, 40_000)
                        .mapToObj(ad -> new Delta(17, ad, MINUTE, DAY, DeltaRows.ON_TIME, 1, 1))
                        .toArray(Delta[]::new));

        assertThat(shard.status().pendingBytes()).isZero();
    }

    @Test
    void aLogEntryThatIsRepeatedCountsOnce() {
        send(NOON_MS + 1, CLICK);
        shard.append(shard.log.getLast());
        assertThat(counts().windows().getFirst().total()).isEqualTo(new Amounts(1, 0, BigInteger.valueOf(5000)));
    }

    @Test
    void theIntervalGrowsWithTheRateWhetherTheClicksAreLateOrNot() {
        assertThat(longestIntervalMs(5, DeltaRows.ON_TIME)).isBetween(1000L, 2000L);
        assertThat(longestIntervalMs(18_000, DeltaRows.ON_TIME)).isBetween(1000L, 2500L);
        assertThat(longestIntervalMs(70_000, DeltaRows.ON_TIME)).isBetween(4000L, 10_000L);
        assertThat(longestIntervalMs(18_000, DeltaRows.LATE)).isBetween(1000L, 2500L);
        assertThat(longestIntervalMs(70_000, DeltaRows.LATE)).isBetween(4000L, 10_000L);
    }

    @Test
    void aCutIsPublishedAtOnce() {
        shard = shard(1, false, LedgerLimits.DEFAULT);
        send(cutMs(DAY) - 1, CLICK);
        assertThat(shard.status().publishes()).isZero();
        send(cutMs(DAY), CLICK);
        assertThat(shard.status().watermarkMs()).isEqualTo(cutMs(DAY));
    }

    @Test
    void onlyANewLeaderWaitsForAPublishThatIsStillBeingSorted() {
        shard.loop().holdBackground(true);
        send(NOON_MS + 1, CLICK);
        assertThat(shard.status().watermarkMs()).isEqualTo(NOON_MS);
        assertThat(counts().windows()).isEmpty();

        shard.replica().leadershipChanged(false);
        shard.replica().leadershipChanged(true);
        CompletableFuture<?> status = shard.replica().handle(new CountReads.ReadStatus());
        shard.loop().run(1000);
        assertThat(status).isNotDone();
        shard.loop().holdBackground(false);
        assertThat(((CountReads.Status) shard.await(status)).entries()).isEqualTo(1);
    }

    @Test
    void aStalledDiskHoldsBatchesBackAndThenRefusesThem() {
        shard.loop().holdBackground(true);
        List<CompletableFuture<?>> answers = new ArrayList<>();
        for (int number = 1; number <= 20; number++) {
            DeltaBatch batch = new DeltaBatch(number, NOON_MS + number, number, Delta.pack(List.of(CLICK)));
            answers.add(shard.replica().handle(new DeliverBatches(0, List.of(batch))));
            shard.loop().run(100);
        }
        assertThat(shard.log.size()).isLessThan(10);
        assertThat(Refusal.of(answers.getLast().exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);

        shard.replica().leadershipChanged(false);
        assertThat(answers).allMatch(CompletableFuture::isDone);
        assertThat(refusalOf(new DeliverBatches(0, List.of()))).isEqualTo(Refusal.Code.NOT_LEADER);
    }

    @Test
    void aReplayThatOutrunsItsPublishesAsksForAPause() {
        for (int i = 1; i <= 20; i++) {
            send(NOON_MS + i, CLICK);
            assertThat(shard.replica().isCongested()).isFalse();
        }
        TestShard follower = shard(1, true, LedgerLimits.TINY);
        shard.log.forEach(follower::append);
        assertThat(follower.replica().isCongested()).isTrue();
        follower.loop().run(0);
        assertThat(follower.replica().isCongested()).isFalse();
    }

    @Test
    void aPublishNamesWhatItWasSummedFrom() {
        send(NOON_MS + 10);
        send(NOON_MS + 20, CLICK);
        assertThat(shard.call(new EntryReads.ReadPublish(1)).sources().values())
                .containsExactly(new Publish.SourceRange(100, 200, NOON_MS + 10, NOON_MS + 20));
        assertThat(refusalOf(new EntryReads.ReadPublish(2))).isEqualTo(Refusal.Code.NOT_FOUND);
    }

    @Test
    void roundingNeverPilesUpAndACreditCancelsItsCharge() {
        List<Long> due = new ArrayList<>();
        for (int day = DAY; day < DAY + 4; day++) {
            send(cutMs(day), CLICK.as(DeltaRows.LATE, day));
            due.add(closeAndRead(day).amountDue().longValueExact());
        }
        assertThat(due).as("0.5, 1, 1.5 and 2 cents so far").containsExactly(0L, 1L, 1L, 0L);

        send(cutMs(DAY + 4));
        assertThat(shard.call(new Sealing.ClosePeriod(DAY + 4, 0)).invoices()).isZero();
        assertThat(refusalOf(new InvoiceReads.ReadInvoice(DAY + 4, 1, 17, Page.first(1))))
                .isEqualTo(Refusal.Code.NOT_FOUND);

        send(cutMs(DAY + 5), new Delta(17, 4211, MINUTE, DAY + 5, DeltaRows.VOID, 4, 20_000));
        assertThat(closeAndRead(DAY + 5).amountDue()).isEqualTo(-2);
    }

    @Test
    void aPeriodClosesOnlyDrainedInOrderAndAsItWasCompared() {
        send(cutMs(DAY) - 1, CLICK);
        assertThat(refusalOf(new Sealing.SumPartitions(DAY))).isEqualTo(Refusal.Code.UNAVAILABLE);
        assertThat(refusalOf(new Sealing.ClosePeriod(DAY, 0))).isEqualTo(Refusal.Code.UNAVAILABLE);
        send(cutMs(DAY + 1));
        assertThat(refusalOf(new Sealing.ClosePeriod(DAY + 1, 0))).isEqualTo(Refusal.Code.CONFLICT);
        assertThat(refusalOf(new InvoiceReads.ListInvoices(DAY, 1, Page.first(1))))
                .isEqualTo(Refusal.Code.CONFLICT);

        Adjustment one = new Adjustment(17, 4211, MINUTE, new Amounts(1, 0, BigInteger.ONE), "evidence");
        assertThat(refusalOf(new Sealing.Adjust(DAY, 1, 0, List.of(one, one)))).isEqualTo(Refusal.Code.INVALID);
        shard.call(new Sealing.Adjust(DAY, 1, 0, List.of(one)));
        assertThat(refusalOf(new Sealing.ClosePeriod(DAY, 0))).isEqualTo(Refusal.Code.CONFLICT);
        assertThat(shard.call(new Sealing.ClosePeriod(DAY, 1)).total().costMicros())
                .isEqualTo(5001);
    }

    @Test
    void nothingChangesAClosedPeriod() {
        send(cutMs(DAY), CLICK);
        shard.call(new Sealing.ClosePeriod(DAY, 0));
        Sealing.PartitionSums closed = shard.call(new Sealing.SumPartitions(DAY));

        send(cutMs(DAY + 1), CLICK);
        shard.call(new Sealing.Adjust(
                DAY, 1, 0, List.of(new Adjustment(17, 1, MINUTE, new Amounts(1, 0, BigInteger.ONE), ""))));
        shard.restart();
        assertThat(shard.call(new Sealing.SumPartitions(DAY))).isEqualTo(closed);
        assertThat(shard.call(new Sealing.ClosePeriod(DAY + 1, 0)).priorPeriod().clicks())
                .isEqualTo(1);
    }

    @Test
    void publishingGoesOnWhileTheSealsPassesWaitForAThread() {
        send(cutMs(DAY), CLICK);
        shard.loop().holdLongPasses(true);
        CompletableFuture<?> summed = shard.replica().handle(new Sealing.SumPartitions(DAY));
        CompletableFuture<?> closed = shard.replica().handle(new Sealing.ClosePeriod(DAY, 0));
        for (int i = 1; i <= 100; i++) {
            send(cutMs(DAY) + i, new Delta(17, 4211, MINUTE, DAY + 1, DeltaRows.LATE, 1, 5000));
        }
        assertThat(counts().windows().getFirst().total().clicks()).isEqualTo(101);
        assertThat(summed).isNotDone();
        assertThat(closed).isNotDone();

        shard.loop().holdLongPasses(false);
        assertThat(((Sealing.ClosedPeriod) shard.await(closed)).total().clicks())
                .isEqualTo(1);
        assertThat(summed).isCompleted();
    }

    @Test
    void aStatementThatACheckpointLacksIsWrittenAgain() {
        send(cutMs(DAY), CLICK);
        shard.status();
        shard.loop().holdBackground(true);
        shard.replica().handle(new Sealing.ClosePeriod(DAY, 0));
        shard.loop().run(0);
        shard.restart();
        assertThat(closeAndRead(DAY).total().clicks()).isEqualTo(1);
    }

    @Test
    void filesStayFewAndTicksAloneLetTheLogBeTrimmed() {
        for (int i = 1; i <= 1000; i++) {
            send(NOON_MS + i, CLICK);
        }
        for (int i = 1; i <= 100; i++) {
            send(NOON_MS + 1000 + i);
        }
        shard.loop().run(0);
        assertThat(shard.files().list()).hasSize(shard.status().runs()).hasSizeLessThan(16);
        assertThat(shard.checkpoint.index()).isGreaterThan(shard.log.size() - 20);
        assertThat(counts().windows().getFirst().revision()).isEqualTo(1000);
    }

    @Test
    void aMergedFileOutlivesTheReadsThatUseIt() {
        for (int i = 1; i <= 6; i++) {
            send(NOON_MS + i, CLICK);
        }
        List<String> before = shard.files().list();
        shard.loop().holdQueries(true);
        CompletableFuture<?> read =
                shard.replica().handle(new EntryReads.ReadEntries(17, null, TimeRange.ALL, null, Page.first(100)));
        for (int i = 7; i <= 12; i++) {
            send(NOON_MS + i, CLICK);
        }
        shard.loop().holdQueries(false);
        assertThat(((EntryReads.Entries) shard.await(read)).entries()).hasSize(6);

        send(NOON_MS + 13, CLICK);
        send(NOON_MS + 14, CLICK);
        assertThat(shard.files().list()).doesNotContainAnyElementsOf(before);
    }

    @Test
    void aCursorOfAnotherListOrAChangedOneIsRefused() {
        send(NOON_MS + 1, CLICK, CLICK.as(DeltaRows.LATE, DAY));
        String cursor = shard.call(new EntryReads.ReadEntries(17, null, TimeRange.ALL, null, Page.first(1)))
                .nextCursor();
        for (String bad : List.of("", "x", "1.2.3.4", "1" + cursor, cursor + ".0", "z".repeat(500))) {
            assertThat(refusalOf(new EntryReads.ReadEntries(17, null, TimeRange.ALL, null, new Page(1, bad))))
                    .isEqualTo(Refusal.Code.INVALID);
        }
        assertThat(refusalOf(new CountReads.ReadTopAds(17, TimeRange.ALL, null, new Page(1, cursor))))
                .isEqualTo(Refusal.Code.INVALID);
    }

    @Test
    void aPageOfCountsReadsNoFileOfLaterDays() {
        for (int day = 0; day < 40; day++) {
            send(
                    NOON_MS + day * BillingCalendar.DAY_MS + 1,
                    new Delta(17, 4211, MINUTE + day * 1440, DAY + day, DeltaRows.ON_TIME, 1, 1));
        }
        shard.loop().run(0);
        shard.restart();
        shard.files().delete("publishes-33-40.run");

        assertThat(counts().windows()).hasSize(10);
    }

    @Test
    void aPublishFreesTheKeptAnswersThoughNobodyReadsAgain() {
        send(NOON_MS + 1, CLICK);
        WeakReference<?> answer = new WeakReference<>(shard.await(shard.replica()
                .handle(new CountReads.ReadCounts(17, null, TimeRange.ALL, CountReads.Step.DAY, null, Page.first(1)))));

        send(NOON_MS + 2, CLICK);
        shard.loop().run(0);
        System.gc();

        assertThat(answer.get()).isNull();
    }

    @Test
    void oneTokensReadsDelayAnothersByAFewAtMost() {
        send(NOON_MS + 1, CLICK);
        EntryReads.ReadEntries read = new EntryReads.ReadEntries(17, null, TimeRange.ALL, null, Page.first(1));
        List<CompletableFuture<?>> flood = Stream.<CompletableFuture<?>>generate(
                        () -> shard.replica().handle(new Query<>("flood", read)))
                .limit(500)
                .toList();

        long answeredFirst = shard.await(shard.replica()
                .handle(new Query<>("other", read))
                .thenApply(_ -> flood.stream().filter(CompletableFuture::isDone).count()));
        assertThat(answeredFirst).isLessThan(10);
    }

    @Test
    void aFlippedBitIsNeverServed() {
        send(NOON_MS + 1, CLICK);
        send(NOON_MS + 2, CLICK);
        shard.loop().run(0);
        ((MemoryFileStore) shard.files()).bytes(shard.files().list().getFirst())[7] ^= 1;
        shard.restart();
        assertThatThrownBy(this::counts).isInstanceOf(DamagedFileException.class);
    }

    private long longestIntervalMs(int rowsPerTick, int kind) {
        shard = shard(1, false, LedgerLimits.DEFAULT);
        batches = 0;
        long longestMs = 0;
        for (int tick = 1; tick <= 130; tick++) {
            int firstAd = tick * rowsPerTick;
            long nowMs = NOON_MS + tick * 500L;
            send(
                    nowMs,
                    IntStream.range(firstAd, firstAd + rowsPerTick)
                            .mapToObj(ad -> new Delta(100_000, ad, MINUTE, DAY, kind, 1, 250_000))
                            .toArray(Delta[]::new));
            shard.loop().run(500);
            longestMs = Math.max(longestMs, nowMs + 500 - shard.status().watermarkMs());
        }
        return longestMs;
    }

    private long nextRoundMs(int source, long number, long throughMs) {
        DeliverBatches delivery = new DeliverBatches(source, List.of(batchOfOneClick(number, throughMs)));
        return shard.call(delivery).pauseMs() + shard.loop().elapsedMs();
    }

    @Test
    void cursorsOfAnotherHistoryAreRefusedHoweverFarTheLedgerGets() {
        send(NOON_MS + 1, CLICK);
        int day = shard.spec().calendar().periodOf(NOON_MS);
        String fed = shard.call(new EntryReads.ReadFeed(Page.first(10))).nextCursor();
        String found = shard.call(new EntryReads.FindFeedStart(NOON_MS + 5)).cursor();
        SpendReads.Spend spend = shard.call(new SpendReads.ReadSpend(day, SpendReads.Place.START, 10));
        List<Request<?>> reads = List.of(
                new EntryReads.ReadFeed(new Page(10, fed)),
                new EntryReads.ReadFeed(new Page(10, found)),
                new SpendReads.ReadSpend(day, spend.next(SpendReads.Place.START), 10, spend.through()));
        reads.forEach(read -> assertThat(shard.call(read)).isNotNull());

        shard = shard(1, true, LedgerLimits.TINY);
        batches = 0;
        for (int publishes = 0; publishes < 4; publishes++) {
            for (Request<?> read : reads) {
                assertThatThrownBy(() -> shard.call(read)).hasMessageContaining("history that this ledger has lost");
            }
            // The first has the time of the lost one, as it can under a manual clock.
            send(NOON_MS + 1 + publishes, lateClickAt(MINUTE - 5));
        }
    }

    @Test
    void soAreThoseOfTopAds() {
        requireRefusedAfterALoss(page -> shard.call(new CountReads.ReadTopAds(17, TimeRange.ALL, null, page))
                .nextCursor());
    }

    @Test
    void andThoseOfAdsByStep() {
        requireRefusedAfterALoss(page -> shard.call(
                        new CountReads.ReadAdSteps(17, TimeRange.ALL, CountReads.Step.HOUR, null, page, null))
                .nextCursor());
    }

    private void requireRefusedAfterALoss(Function<Page, @Nullable String> nextCursor) {
        send(NOON_MS + 1, clickOfAd(1), clickOfAd(2), clickOfAd(3));
        Page second = new Page(1, nextCursor.apply(Page.first(1)));
        send(NOON_MS + 2, CLICK);
        Page third = new Page(1, nextCursor.apply(second));
        assertThat(nextCursor.apply(third)).isNull();

        shard = shard(1, true, LedgerLimits.TINY);
        batches = 0;
        for (int publishes = 0; publishes < 3; publishes++) {
            send(NOON_MS + 1 + publishes, clickOfAd(4), clickOfAd(5), clickOfAd(6));
            for (Page page : List.of(second, third)) {
                assertThatThrownBy(() -> nextCursor.apply(page))
                        .hasMessageContaining("history that this ledger has lost");
            }
        }
    }

    @Test
    void aFeedCursorOfTheLastReleaseGoesOnAndGainsADigestThatNeverChanges() {
        send(NOON_MS + 1, CLICK);
        send(NOON_MS + 2, CLICK);

        EntryReads.Feed feed = shard.call(new EntryReads.ReadFeed(
                new Page(10, Cursors.encode("feed entries", new long[] {1, 1, 0, 0, 0, 0}))));

        assertThat(feed.entries()).hasSize(1);
        assertThat(Cursors.decode("feed entries", feed.nextCursor(), long[].class)
                        .orElseThrow())
                .containsExactly(2, 2, 0, 0, 0, 0, 1_327_278);
    }

    private static DeltaBatch batchOfOneClick(long number, long throughMs) {
        return new DeltaBatch(number, throughMs, number, Delta.pack(List.of(CLICK)));
    }

    private static TestShard shard(int sources, boolean manualClock, LedgerLimits limits) {
        return new TestShard(TestShard.spec("UTC", NOON_MS, sources, manualClock), limits);
    }

    private void send(long throughMs, Delta... deltas) {
        batches++;
        shard.deliver(0, new DeltaBatch(batches, throughMs, batches * 100, Delta.pack(List.of(deltas))));
    }

    private long cutMs(int period) {
        return shard.spec().calendar().cutMs(period);
    }

    private List<LedgerEntry> entries() {
        return shard.call(new EntryReads.ReadEntries(17, null, TimeRange.ALL, null, Page.first(100)))
                .entries();
    }

    private CountReads.Counts counts() {
        return shard.call(
                new CountReads.ReadCounts(17, 4211L, TimeRange.ALL, CountReads.Step.MINUTE, null, Page.first(10)));
    }

    private InvoiceReads.Invoice closeAndRead(int period) {
        shard.call(new Sealing.ClosePeriod(period, 0));
        return shard.call(new InvoiceReads.ReadInvoice(period, 1, 17, Page.first(10)))
                .invoice();
    }

    private Refusal.Code refusalOf(Request<?> request) {
        return catchThrowableOfType(Refusal.class, () -> shard.call(request)).code();
    }
}
