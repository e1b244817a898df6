package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.ledger.CountReads.ReadStatus;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.EntryReads.ReadEntries;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.TimeRange;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.storage.archive.ParquetArchive;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers are shown between one wrong value in a leader's memory and its mend, and what is billed. */
class BelievedLeaderTest {
    private static final Setup SETUP = Setup.small(16, false, 200);
    private static final long NOW_MS = SETUP.spec().createdAtMs();
    private static final ShardId CLICKS = ShardId.click(0);
    private static final ShardId LEDGER = SETUP.spec().initialMap().ledgerShardOf(1);

    private final Trigger trigger = new Trigger(Trigger.Role.LEADER, 0);
    private FaultSchedule schedule;
    private World world;
    private Inspector inspector;
    private boolean wrong;
    private boolean alsoOnFollowers;

    /** Followers take the leader's lookups from the log, so only the recount finds this. */
    @Test
    void aDuplicateThatTheLeaderMissesIsNotBilled() {
        start(deciding(WrongDecision.MISSED_DUPLICATE));
        click();
        wrong = true;
        click();

        assertTheRecountCorrectsTheBillTo(1);
    }

    @Test
    @KnownIssue(failsWith = "the clicks shown for one id")
    void norIsItShown() {
        start(deciding(WrongDecision.MISSED_DUPLICATE));
        click();
        wrong = true;
        click();

        assertThat(entries().getLast().total().clicks())
                .as("the clicks shown for one id")
                .isOne();
    }

    @Test
    void aVoidThatTheLeaderForgetsTakesNoTotalBelowZero() {
        voidTwiceAndForgetTheFirst();

        assertNoTotalBelowZero();
    }

    @Test
    @KnownIssue(failsWith = "the totals of a click that is voided twice")
    void norDoesOneThatAllReplicasForget() {
        alsoOnFollowers = true;
        voidTwiceAndForgetTheFirst();

        assertNoTotalBelowZero();
    }

    private void assertNoTotalBelowZero() {
        assertThat(entries())
                .as("the totals of a click that is voided twice")
                .allMatch(entry -> entry.total().clicks() >= 0);
    }

    @Test
    void aVoidThatAllReplicasForgetIsCreditedOnce() {
        alsoOnFollowers = true;
        voidTwiceAndForgetTheFirst();

        assertTheRecountCorrectsTheBillTo(0);
    }

    private void voidTwiceAndForgetTheFirst() {
        start(deciding(WrongDecision.VERDICT_IS_NOT_KEPT));
        click();
        wrong = true;
        voidIt("first");
        wrong = false;
        voidIt("second");
    }

    @Test
    void aWrongEntryOfTheOnlyReplicaThatServesIsNeverShown() {
        Set<Integer> opensNothing = new HashSet<>();
        start(real -> (context, checkpoint) -> {
            if (context.shard().equals(LEDGER) && opensNothing.contains(context.node())) {
                throw new UncheckedIOException(new IOException("planted"));
            }
            return WrongValue.LEDGER_ENTRY.in(real, trigger).open(context, checkpoint);
        });
        for (SimulatedNode follower : followers(LEDGER)) {
            opensNothing.add(follower.id());
            follower.crash();
            follower.start();
            world.scheduler().runFor(10_000);
        }
        trigger.arm(world);
        click();
        world.scheduler().runFor(60_000);
        assertThat(trigger.victim()).as("the replica with the wrong entry").isNotNull();
        assertThat(entries()).as("what is shown while it serves alone").isEmpty();
        opensNothing.clear();

        assertThat(firstShown())
                .singleElement()
                .matches(entry -> entry.total().costMicros().equals(costOf(1)));
        assertThat(assertBilled(1).recount().adjustments()).isZero();
    }

    @Test
    @KnownIssue(failsWith = "the cost shown of one click")
    void aLeadersWrongSumOfABatchIsNotShown() {
        start(real -> (context, checkpoint) -> real.open(delivering(context, PlantedBug::doubled), checkpoint));
        wrong = true;
        click();

        assertThat(entries().getLast().total().costMicros())
                .as("the cost shown of one click")
                .isEqualTo(costOf(1));
    }

    @Test
    void aReplicaThatReadsNonsenseForAVerdictIsMended() {
        start(real -> (context, checkpoint) ->
                (context.shard().equals(CLICKS) ? readingNonsense(context) : real).open(context, checkpoint));
        click();
        voidIt("first");
        trigger.arm(world);
        voidIt("second");

        assertThat(trigger.victim().node().report().mends())
                .singleElement()
                .matches(mend -> mend.lastDetail().endsWith("so it replayed its log"));
        assertThat(assertBilled(0).recount().adjustments()).isZero();
    }

    /** From when the trigger fires until the replica starts again. */
    private Replica.Factory readingNonsense(ReplicaContext context) {
        ClickShard.Builder real = Product.clicks(context.node(), new ParquetArchive());
        AtomicBoolean spoiled = new AtomicBoolean();
        UnaryOperator<Object> spoil = history -> {
            spoiled.compareAndSet(false, history != null && trigger.fires(context));
            return history != null && spoiled.get() ? Arrays.copyOf((byte[]) history, 2) : history;
        };
        VerdictStore.Factory verdicts = Interposer.wrap(
                VerdictStore.Factory.class,
                real.verdicts(),
                "open",
                (own, open) -> Interposer.wrap(
                        VerdictStore.class,
                        (VerdictStore) open.apply(own),
                        "get",
                        (id, get) -> spoil.apply(get.apply(id))));
        return new ClickShard.Builder(real.ids(), verdicts, real.archive(), real.maxOutboxBytes());
    }

    private void assertTheRecountCorrectsTheBillTo(long clicks) {
        wrong = false;
        List<LedgerEntry> shown = entries();

        assertThat(assertBilled(clicks).recount().adjustments()).isOne();
        assertThat(entries())
                .as("what was read, and its correction")
                .startsWith(shown.toArray(LedgerEntry[]::new))
                .hasSize(shown.size() + 1);
    }

    private Seal assertBilled(long clicks) {
        schedule.auditBills(schedule.sealAll());
        Seal seal = inspector
                .ask(ShardId.CONTROL, new GetPeriod(SETUP.spec().calendar().periodOf(NOW_MS)))
                .seal();
        assertThat(seal.clicks()).isEqualTo(clicks);
        assertThat(seal.costMicros()).isEqualTo(costOf(clicks));
        assertThat(entries().getLast().total().clicks()).isEqualTo(clicks);
        assertThat(entries().getLast().total().costMicros()).isEqualTo(costOf(clicks));
        return seal;
    }

    private static BigInteger costOf(long clicks) {
        return BigInteger.valueOf(clicks * 250_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryThatAWrongLedgerLeaderHasShownStays(boolean oneNodeIsDown) {
        start(real -> WrongValue.LEDGER_ENTRY.in(real, trigger));
        if (oneNodeIsDown) {
            followers(LEDGER).getFirst().crash();
            world.scheduler().runFor(10_000);
        }
        trigger.arm(world);
        inspector.ask(CLICKS, attempt());
        List<LedgerEntry> shown = firstShown();
        world.scheduler().runFor(30_000);

        assertThat(shown).as("the entries that were read before the mend").isEqualTo(entries());
    }

    @Test
    void aWrongTimeInABatchDoesNotMoveTheWatermark() {
        start(real -> (context, checkpoint) -> real.open(delivering(context, BelievedLeaderTest::later), checkpoint));
        wrong = true;
        click();

        assertThat(inspector.ask(LEDGER, new ReadStatus()).watermarkMs())
                .as("the watermark after a batch with a wrong time")
                .isLessThanOrEqualTo(NOW_MS);
    }

    @Test
    void whileFollowersApplyNothingAClickIsConfirmedAndShowsOnceTheyGoOn() {
        AtomicBoolean stuck = new AtomicBoolean();
        start(real -> (context, checkpoint) -> Interposer.wrap(
                Replica.class,
                real.open(context, checkpoint),
                "isCongested",
                (_, congested) -> (stuck.get()
                                && !world.group(context.shard())
                                        .on(context.node())
                                        .believesItLeads())
                        || (boolean) congested.apply(null)));
        stuck.set(true);
        click();
        world.scheduler().runFor(10_000);
        assertThat(entries()).as("what only the leaders have made").isEmpty();
        stuck.set(false);
        world.scheduler().runFor(10_000);

        assertThat(entries()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void withAnyOneNodeDownAClickIsConfirmedAndShown(int down) {
        start(real -> real);
        world.node(down).crash();
        click();
        world.scheduler().runFor(10_000);

        assertThat(entries()).hasSize(1);
        world.node(down).start();
        assertBilled(1);
    }

    private List<SimulatedNode> followers(ShardId shard) {
        return world.group(shard).members().stream()
                .filter(member -> !member.believesItLeads())
                .map(SimulatedMember::node)
                .toList();
    }

    private void start(UnaryOperator<Replica.Factory> tamper) {
        schedule = new FaultSchedule(0, SETUP, tamper);
        world = schedule.world();
        inspector = new Inspector(world);
        world.nodes().forEach(SimulatedNode::noteWrongState);
        inspector.ask(CLICKS, new ReadClickStatus());
        world.scheduler().runFor(60_000);
    }

    private UnaryOperator<Replica.Factory> deciding(WrongDecision fault) {
        return real -> (context, checkpoint) -> (context.shard().equals(CLICKS)
                        ? fault.in(Product.clicks(context.node(), new ParquetArchive()), _ -> isWrong(context))
                        : real)
                .open(context, checkpoint);
    }

    private ReplicaContext delivering(ReplicaContext context, UnaryOperator<DeltaBatch> spoil) {
        return Interposer.wrap(
                ReplicaContext.class,
                context,
                "shards",
                (_, shards) ->
                        Interposer.around(Shards.class, (Shards) shards.apply(null), (method, arguments, call) -> {
                            if (method.equals("callLeader")
                                    && arguments[1]
                                            instanceof DeliverBatches(int source, List<DeltaBatch> batches, var _)
                                    && isWrong(context)) {
                                arguments[1] = new DeliverBatches(
                                        source, batches.stream().map(spoil).toList());
                            }
                            return call.get();
                        }));
    }

    private static DeltaBatch later(DeltaBatch batch) {
        long wrongMs = batch.throughMs() + (batch.rows().length > 0 ? 1 << 20 : 0);
        return new DeltaBatch(batch.number(), wrongMs, batch.endPosition(), batch.rows(), batch.turns(), batch.check());
    }

    private boolean isWrong(ReplicaContext context) {
        return wrong
                && (alsoOnFollowers
                        || world.group(context.shard()).on(context.node()).believesItLeads());
    }

    private void click() {
        store(attempt());
    }

    private void voidIt(String verdictId) {
        store(new StoreVerdicts(
                List.of(new FraudVerdict(verdictId, "c", FraudVerdict.Action.VOID, null, NOW_MS, "test"))));
    }

    private void store(Request<?> request) {
        inspector.ask(CLICKS, request);
        world.scheduler().runFor(5000);
    }

    private static StoreAttempts attempt() {
        return new StoreAttempts(AttemptRows.pack(List.of(new Attempt("c", 1, 1, NOW_MS, 250_000, null))), 1);
    }

    private List<LedgerEntry> entries() {
        return inspector.ask(LEDGER, readEntries()).entries();
    }

    private List<LedgerEntry> firstShown() {
        return inspector
                .await(LEDGER, readEntries(), read -> !read.entries().isEmpty())
                .entries();
    }

    private static ReadEntries readEntries() {
        return new ReadEntries(1, null, TimeRange.ALL, null, Readers.EVERYTHING);
    }
}
