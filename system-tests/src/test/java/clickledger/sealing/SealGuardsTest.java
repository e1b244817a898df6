package clickledger.sealing;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.sealing.SealingTest.CUT_MS;
import static clickledger.sealing.SealingTest.PERIOD;
import static clickledger.sealing.SealingTest.SPEC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.group.RaftMember;
import clickledger.core.backup.Gap;
import clickledger.core.backup.GapKeeper;
import clickledger.core.clicks.archive.CarriedFile;
import clickledger.core.clicks.archive.RecountEvidence;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.WindowKey;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetFirstOwnPeriod;
import clickledger.core.sealing.GetNumbering;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Reconciliation;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Seal;
import clickledger.core.sealing.SealDocument;
import clickledger.core.time.SetClock;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each comparison on the way to a seal, with the one wrong answer that only it stops. */
class SealGuardsTest {
    private static final Amounts CLICK = new Amounts(1, 0, BigInteger.valueOf(100));

    private UnaryOperator<Object> tampering = UnaryOperator.identity();
    private List<Integer> serving = List.of(0, 1, 2);
    private int silentRecounter = -1;
    private long bucketScanMs;
    private final List<Integer> recountedOn = new ArrayList<>();

    private final ScriptedCluster cluster = new ScriptedCluster(SPEC) {
        @Override
        Object answer(int node, Request<?> request) {
            return tampering.apply(super.answer(node, request));
        }

        @Override
        public List<Integer> servingNodes(ShardId shard) {
            return serving;
        }

        @Override
        public List<Integer> votingNodes(ShardId shard) {
            return voters();
        }

        @Override
        public <R> CompletableFuture<R> callNode(int node, Request<R> request, long timeoutMs) {
            boolean isRecount = request instanceof Recounting.Recount;
            if (isRecount) {
                recountedOn.add(node);
            }
            if ((isRecount && node == silentRecounter)
                    || (request instanceof Sealing.SumBuckets && timeoutMs < bucketScanMs)) {
                CompletableFuture<R> silence = new CompletableFuture<>();
                Refusal timeout = new Refusal(Refusal.Code.UNAVAILABLE, "no answer");
                loop.schedule(timeoutMs, () -> silence.completeExceptionally(timeout));
                return silence;
            }
            return super.callNode(node, request, timeoutMs);
        }
    };

    @Test
    void equalTotalsInOtherWindowsAreNotSealed() {
        tamper(
                Sealing.PartitionSums.class,
                sums -> new Sealing.PartitionSums(
                        sums.adjustments(),
                        List.of(new Sealing.PartitionSum(
                                0, sums.partitions().getFirst().total(), 1))));

        assertHeldUpBy("their partitions differed, but no part of them does");
        assertThat(cluster.answered).noneMatch(Sealing.ClosePeriod.class::isInstance);
    }

    @Test
    void invoicesThatAddUpToAnotherTotalAreNotSealed() {
        tamperWithCloses(closed -> with(closed, closed.total().minus(CLICK), closed.priorPeriod()));

        assertHeldUpBy("closing ledger-0: its invoices add up to");
    }

    @Test
    void invoicesThatPutAClickInAnotherPeriodAreNotSealed() {
        tamperWithCloses(closed -> with(closed, closed.total(), CLICK));

        assertHeldUpBy("prior-period lines are invoiced as");
    }

    @Test
    void aCloseThatOnlyTheLeaderHasIsNotSealed() {
        tamper(Sealing.ClosedPeriod.class, closed -> with(closed, closed.total(), CLICK));

        assertHeldUpBy("other invoices on two replicas than on its leader");
    }

    @Test
    void oneReplicasHashesAreNotSealed() {
        serving = List.of(0);

        assertHeldUpBy("no second replica of ledger-0 serves to confirm its invoices");
        serving = List.of(0, 2);
        cluster.loop.run(2000);
        assertThat(status(PERIOD).seal()).isNotNull();
    }

    @Test
    void oneReplicasRecountAdjustsNothing() {
        Arrays.fill(cluster.ledgerClicks, 7);
        serving = List.of(0);

        assertHeldUpBy("a second recount of click-0 (no replica serves)");
    }

    @Test
    void sumsThatOnlyTheLeaderHasAdjustNothing() {
        cluster.ledgerClicks[0] = 7;
        serving = List.of(1, 2);

        assertHeldUpBy("other sums on two replicas than on its leader");
    }

    @Test
    void bucketsThatAnotherLeaderHasAdjustedMeanwhileAdjustNothing() {
        Arrays.fill(cluster.ledgerClicks, 7);
        tamper(Sealing.BucketSums.class, sums -> new Sealing.BucketSums(sums.adjustments() + 1, sums.buckets()));

        assertHeldUpBy("ledger-0 was adjusted meanwhile");
    }

    @Test
    void windowsThatAnotherLeaderHasAdjustedMeanwhileAdjustNothing() {
        Arrays.fill(cluster.ledgerClicks, 7);
        tamper(Sealing.WindowSums.class, sums -> new Sealing.WindowSums(sums.adjustments() + 1, sums.windows()));

        assertHeldUpBy("ledger-0 was adjusted meanwhile");
    }

    @Test
    void anAdjustmentSaysWhatWasCountedAndWhere() {
        Arrays.fill(cluster.ledgerClicks, 7);

        advanceTo(CUT_MS);

        assertThat(cluster.answered)
                .filteredOn(Sealing.Adjust.class::isInstance)
                .map(Sealing.Adjust.class::cast)
                .singleElement()
                .satisfies(adjust -> {
                    assertThat(adjust.round()).isOne();
                    assertThat(adjust.adjustments().getFirst().evidence())
                            .isEqualTo("the archive bills 5 clicks, 0 voided, 500 micros; the ledger billed 7 clicks,"
                                    + " 0 voided, 700 micros; recounted on nodes [0] and [1]");
                });
    }

    @Test
    void aScanThatTakesAMinuteIsGivenTheTime() {
        Arrays.fill(cluster.ledgerClicks, 7);
        bucketScanMs = 60_000;

        advanceTo(CUT_MS);
        cluster.loop.run(60_000);

        assertThat(status(PERIOD).seal().recount().adjustments()).isOne();
    }

    @Test
    void aSilentNodeIsAskedForAWhileAndThenTheNext() {
        silentRecounter = 0;

        advanceTo(CUT_MS);

        assertThat(recountedOn).containsExactly(0, 0, 1);
        assertThat(status(PERIOD).seal()).isNotNull();
    }

    /** The stale node has another place in each shard's list, so no one way to pick pairs avoids it in both. */
    @Test
    void oneStaleLedgerReplicaHoldsNothingUp() {
        ScriptedCluster fourNodes = new ScriptedCluster(specOf(1, 2)) {
            @Override
            public List<Integer> servingNodes(ShardId shard) {
                return shard.equals(ShardId.ledger(1)) ? List.of(1, 2, 3) : List.of(0, 1, 2);
            }

            @Override
            public <R> CompletableFuture<R> callReplica(int node, ShardId shard, Request<R> request, long timeoutMs) {
                return node == 1
                        ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.CONFLICT, "it has not closed"))
                        : super.callReplica(node % 3, shard, request, timeoutMs);
            }
        };
        Arrays.fill(fourNodes.recountedClicks, 10);

        assertSeals(fourNodes);
    }

    @Test
    void aNodeThatNeverGivesItsCarriedFilesIsLeft() {
        CarriedFile file = new CarriedFile(new FileRef("attempts_carried", 1, 1), "f", 1);

        assertSeals(new ScriptedCluster(SPEC) {
            @Override
            public <R> CompletableFuture<R> callLeader(ShardId shard, Request<R> request, long timeoutMs) {
                return request instanceof RecountEvidence.Keep(var _, int from) && from == 0
                        ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no answer"))
                        : super.callLeader(shard, request, timeoutMs);
            }

            @Override
            Object answer(int node, Request<?> request) {
                Object answer = request instanceof RecountEvidence.Keep ? Done.DONE : super.answer(node, request);
                return answer instanceof Recounting.Progress(Recounting.Result sound)
                        ? result(
                                sound.partitions(),
                                new Seal.ArchiveCut(
                                        5, 1, "f", List.of(), List.of(), 0L, 7L, List.of(file), null, null, null))
                        : answer;
            }
        });
    }

    @Test
    void twoRecountsThatDifferOnlyInSumsOfZeroAgree() {
        ScriptedCluster sliced = new ScriptedCluster(SPEC) {
            @Override
            Object answer(int node, Request<?> request) {
                Object answer = super.answer(node, request);
                return answer instanceof Recounting.Progress(Recounting.Result sound)
                        ? result(
                                List.of(
                                        sound.partitions().getFirst(),
                                        new Sealing.PartitionSum(1 + node, Amounts.ZERO, 0)),
                                sound.archive())
                        : answer;
            }
        };
        Arrays.fill(sliced.ledgerClicks, 7);

        assertSeals(sliced);
    }

    @Test
    void aRoundOfAdjustmentsFitsOneLogEntryWithTheMostShards() {
        Amounts most = new Amounts(Long.MAX_VALUE, Long.MAX_VALUE, BigInteger.TEN.pow(30));
        List<Sealing.WindowSum> windows = LongStream.range(0, 25_000)
                .mapToObj(ad ->
                        new Sealing.WindowSum(new WindowKey(Long.MAX_VALUE, Long.MAX_VALUE - 25_000 + ad, 1), most))
                .toList();
        List<Sealing.Adjust> rounds = new ArrayList<>();
        ScriptedCluster wide = new ScriptedCluster(specOf(512, 1)) {
            @Override
            Object answer(int node, Request<?> request) {
                if (request instanceof Sealing.Adjust adjust) {
                    rounds.add(adjust);
                    away.add(ShardId.Kind.LEDGER);
                }
                return request instanceof Sealing.SumWindows
                        ? new Sealing.WindowSums(0, windows)
                        : super.answer(node, request);
            }
        };

        wide.ask(new SetClock(CUT_MS));
        wide.loop.run(2000);

        assertThat(Wire.encode(rounds.getFirst()).length).isBetween(1 << 20, RaftMember.MAX_ENTRY_BYTES);
    }

    private static void assertSeals(ScriptedCluster other) {
        other.ask(new SetClock(CUT_MS));
        other.loop.run(60_000);
        PeriodStatus status = other.ask(new GetPeriod(PERIOD));
        assertThat(status.seal()).as("%s", status.waitingFor()).isNotNull();
    }

    private static Recounting.Progress result(List<Sealing.PartitionSum> partitions, Seal.ArchiveCut archive) {
        return new Recounting.Progress(new Recounting.Result(partitions, Amounts.ZERO, 0, 0, 0, 0, archive, null));
    }

    private static ClusterSpec specOf(int clickShards, int ledgerShards) {
        return new ClusterSpec(
                "test",
                SPEC.createdAtMs(),
                true,
                SPEC.calendar(),
                "USD",
                2,
                clickShards,
                ledgerShards,
                ClusterSpec.Salting.HOT,
                0,
                1000);
    }

    @Test
    void theSealAccountsForEveryAttempt() {
        Amounts total = new Amounts(5, 30, BigInteger.valueOf(500));
        Amounts prior = new Amounts(2, 10, BigInteger.valueOf(200));
        List<Sealing.PartitionSum> partitions = List.of(new Sealing.PartitionSum(0, total, 7));
        tamperWithCloses(closed -> with(closed, total, prior));
        tamper(Sealing.PartitionSums.class, _ -> new Sealing.PartitionSums(0, partitions));
        tamper(
                Recounting.Progress.class,
                sound -> new Recounting.Progress(new Recounting.Result(
                        partitions, prior, 100, 1000, 4, 6, sound.result().archive(), null)));

        advanceTo(CUT_MS);

        BigInteger cost = total.costMicros();
        assertThat(status(PERIOD).seal().recount())
                .isEqualTo(new Reconciliation(
                        3 + 20 + 100 + 1000,
                        100,
                        1000,
                        4,
                        20,
                        2,
                        prior.costMicros(),
                        5,
                        cost,
                        6,
                        5,
                        cost,
                        0,
                        0,
                        BigInteger.ZERO,
                        null,
                        null));
    }

    @Test
    void aFormerLeadersSealOfASealedPeriodChangesNothing() {
        advanceTo(CUT_MS);
        Seal seal = status(PERIOD).seal();

        cluster.propose(Wire.encode(new ControlContext.Entry("periods", seal)));

        assertThat(status(PERIOD + 1).seal()).isNull();
    }

    @Test
    void aFormerLeaderStopsSealing() {
        cluster.away.add(ShardId.Kind.LEDGER);
        advanceTo(CUT_MS);

        cluster.restartFromCheckpoint();
        cluster.away.clear();
        cluster.loop.run(2000);

        assertThat(cluster.answered).containsOnlyOnce(new Sealing.ClosePeriod(PERIOD, 0));
    }

    @Test
    void invoiceNumbersRunThroughTheShardsAndThePeriods() {
        ScriptedCluster twoLedgers = new ScriptedCluster(specOf(1, 2));
        Arrays.fill(twoLedgers.recountedClicks, 10);

        twoLedgers.ask(new SetClock(CUT_MS + DAY_MS));
        twoLedgers.loop.run(2000);

        assertThat(twoLedgers.ask(new ListPeriods(PERIOD, 2)).periods())
                .flatMap(period -> period.seal().ledgers().values())
                .map(Seal.LedgerClose::firstInvoiceNumber)
                .containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void theSealOfAPeriodThatFollowsARestoreNamesTheGap() {
        cluster.propose(Wire.encode(new ControlContext.Entry(GapKeeper.NAME, new Gap("old", 7, "ann", CUT_MS))));

        advanceTo(CUT_MS);

        assertThat(new String(SealDocument.bytes(SPEC, status(PERIOD).seal()), UTF_8))
                .contains("""
                        "gaps":[{"old_cluster_id":"old","complete_through_ms":7,"accepted_by":"ann","accepted_at_ms":%d}]""".formatted(CUT_MS));
    }

    @Test
    void aRangeOfSegmentsIncludesBothEnds() {
        assertThat(LongStream.range(0, 6).filter(new Seal.Segments(2, 3)::holds))
                .containsExactly(2L, 3L);
    }

    @Test
    void knowsEachPeriodFromTheFirstToToday() {
        advanceTo(CUT_MS + 2 * DAY_MS);

        assertThat(cluster.ask(new ListPeriods(PERIOD + 1, 2)))
                .isEqualTo(new ListPeriods.Page(List.of(status(PERIOD + 1), status(PERIOD + 2)), PERIOD + 3));
        assertThat(cluster.ask(new GetNumbering(0, List.of(PERIOD + 2, PERIOD))).periods())
                .containsExactly(new GetNumbering.Numbering("test", 3), new GetNumbering.Numbering("test", 1));
        assertThat(cluster.ask(new GetFirstOwnPeriod()).period()).isEqualTo(PERIOD);
        for (int period : List.of(PERIOD - 1, PERIOD + 4)) {
            assertThatThrownBy(() -> status(period)).hasMessageContaining("run from 2027-07-01 to 2027-07-04");
        }
    }

    private <T> void tamper(Class<T> type, UnaryOperator<T> change) {
        UnaryOperator<Object> earlier = tampering;
        tampering = answer -> type.isInstance(answer) ? change.apply(type.cast(answer)) : earlier.apply(answer);
    }

    /** On every replica. */
    private void tamperWithCloses(UnaryOperator<Sealing.ClosedPeriod> change) {
        tamper(Sealing.ClosedPeriod.class, change);
        tamper(
                Sealing.HashedPeriod.class,
                hashed -> new Sealing.HashedPeriod(
                        change.apply(hashed.closed()), hashed.invoicesRoot(), hashed.evidenceHash()));
    }

    private static Sealing.ClosedPeriod with(Sealing.ClosedPeriod closed, Amounts total, Amounts priorPeriod) {
        return new Sealing.ClosedPeriod(
                closed.period(),
                closed.chainHead(),
                closed.entries(),
                closed.adjustments(),
                total,
                priorPeriod,
                closed.adjusted(),
                closed.invoices());
    }

    private void assertHeldUpBy(String problem) {
        advanceTo(CUT_MS);

        assertThat(status(PERIOD).waitingFor()).anyMatch(line -> line.contains(problem));
        assertThat(cluster.answered).noneMatch(Sealing.Adjust.class::isInstance);
    }

    private void advanceTo(long nowMs) {
        cluster.ask(new SetClock(nowMs));
        cluster.loop.run(60_000);
    }

    private PeriodStatus status(int period) {
        return cluster.ask(new GetPeriod(period));
    }
}
