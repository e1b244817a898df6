package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.credits.CreditRequests;
import clickledger.core.credits.GivenCredit;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.Sealing;
import clickledger.core.model.Attempt;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.core.time.AdvanceClock;
import clickledger.simulation.world.Group;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Some shards lose the history in which days were sealed, and the others keep it. */
class LostSealTest {
    /** One for each mix of the four shards, but for that in which none loses. */
    private static final int MIXES = 15;

    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 2 * MIXES);

    @Test
    void whenTheOtherHistoryIsGone() {
        run(false);
    }

    @Test
    void inAFork() {
        run(true);
    }

    /** The first day's rows are all there, and only the files that its seal carries are lost. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSealThatStaysHasItsCarriedFiles(boolean fork) throws IOException {
        Story story = new Story(0, List.of(ShardId.click(0)), fork);
        story.run(2);
        story.carriedFileChecks.forEach(Runnable::run);
    }

    @Test
    void alsoIfTheNewestSealCarriesNothing() throws IOException {

        Story story = new Story(0, List.of(ShardId.click(0)), false);
        int first = story.world.spec().firstPeriod();
        story.lose(() -> {
            story.seal(first);
            story.seal(first + 1);
        });
        story.time.advanceTo(story.time.nowMs() + 1);
        story.seal(first + 2);

        story.audit(first + 2);
        story.carriedFileChecks.forEach(Runnable::run);
    }

    @Test
    void aFollowerDoesNotWaitForAnEntryOfTheLostHistory() throws IOException {
        Story story = new Story(72, List.of(ShardId.click(0), ShardId.ledger(1), ShardId.CONTROL), false);
        story.run(1 + story.scheduler.random().nextInt(2));
        story.carriedFileChecks.forEach(Runnable::run);
    }

    /** The ledger has had more of the click shard's batches than that has now made. */
    @Test
    void theLedgerFollowsAClickShardThatLostTenMinutes() throws IOException {
        Story story = new Story(0, List.of(ShardId.click(0)), false);
        story.lose(() -> story.scheduler.runFor(600_000));
        story.time.advanceTo(story.time.nowMs() + 1000);
        story.scheduler.runFor(20_000);

        assertThat(story.inspector
                        .ask(ShardId.ledger(0), new CountReads.ReadStatus())
                        .watermarkMs())
                .isEqualTo(story.time.nowMs());
    }

    /** A ledger shard may have closed the day with credits that the control shard has lost, or have lost that close. */
    @ParameterizedTest
    @ValueSource(ints = {2, 8, 9, 10, 15})
    void creditsThatAreSentAgainAreBilledOnce(int mix) throws IOException {
        List<ShardId> shards = List.of(ShardId.click(0), ShardId.ledger(0), ShardId.ledger(1), ShardId.CONTROL);
        Story story = new Story(
                mix,
                shards.stream()
                        .filter(shard -> (mix >> shards.indexOf(shard) & 1) == 1)
                        .toList(),
                false);
        int first = story.world.spec().firstPeriod();
        CreditRequests.Store credits = CreditRequests.Store.of(
                "finance",
                IntStream.rangeClosed(1, 12)
                        .mapToObj(id -> new GivenCredit(
                                "k" + id, id, 50_000, GivenCredit.Kind.GOODWILL, "why", null, null, null))
                        .toList(),
                false);
        story.lose(() -> {
            story.inspector.ask(ShardId.CONTROL, credits);
            story.seal(first);
        });
        story.time.advanceTo(story.time.nowMs() + 1);
        story.scheduler.runFor(2000);
        story.inspector.ask(ShardId.CONTROL, credits);
        story.seal(first + 1);

        story.audit(first + 1);
        int billedTo = story.losers.contains(ShardId.CONTROL) ? first + 1 : first;
        assertThat(CreditSenders.modelOf(story.inspector).billedTo(billedTo)).hasSize(12);
    }

    /** The child has inherited the clicks that its parent has lost, so it takes their repeats for duplicates, which no shard counts. */
    @Test
    @KnownIssue(failsWith = "the seal after a lost hand-over")
    void clicksThatAParentHasLostWithItsFenceAreBilledOnceWhenTheyAreSentAgain() throws IOException {
        Story story = new Story(0, List.of(ShardId.click(0)), false);
        story.loseOnAllNodes(() -> {
            story.write();
            GrowthOperator operator = new GrowthOperator(story.world);
            operator.want(1);
            operator.awaitEnd();
        });
        story.time.advanceTo(story.time.nowMs() + 10);
        story.scheduler.runFor(2000);
        ShardMap map = story.world.roster().shardMap(story.world.spec());
        for (ShardId owner : map.clickShards()) {
            List<Attempt> own = story.clicks.stream()
                    .filter(click -> map.rangeOf(owner).containsClickId(click.clickId()))
                    .toList();
            story.inspector.ask(owner, new StoreAttempts(AttemptRows.pack(own), own.size()));
        }
        int first = story.world.spec().firstPeriod();
        story.time.advanceTo(story.calendar.cutMs(first));
        story.inspector.ask(ShardId.click(0), new AdvanceClock(story.time.nowMs()));
        story.scheduler.runFor(30_000);

        PeriodStatus status = story.inspector.ask(ShardId.CONTROL, new GetPeriod(first));
        assertThat(status.seal())
                .as("the seal after a lost hand-over, in %s", status)
                .isNotNull();
        assertThat(status.seal().clicks()).isEqualTo(story.clicks.size());
    }

    private static void run(boolean fork) {
        List<ShardId> shards = Setup.small(16, false, 0).spec().initialMap().allShards();
        Runs.all(LongStream.range(0, SCHEDULES).boxed().toList(), seed -> "seed " + seed, seed -> {
            List<ShardId> losers = IntStream.range(0, shards.size())
                    .filter(bit -> ((seed % MIXES + 1) >> bit & 1) == 1)
                    .mapToObj(shards::get)
                    .toList();
            try {
                Story story = new Story(seed, losers, fork);
                story.run(1 + story.scheduler.random().nextInt(2));
                story.carriedFileChecks.forEach(Runnable::run);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return seed;
        });
    }

    private static final class Story {
        final Scheduler scheduler;
        final World world;
        final Timekeeper time;
        final Inspector inspector;
        final Writers writers;
        final BillingCalendar calendar;
        final ArchiveRows archive = new ArchiveRows();
        final List<Attempt> clicks = new ArrayList<>();
        final List<ShardId> losers;
        final boolean fork;

        /** What {@link #run} leaves to its caller: one for each seal, oldest first. */
        final List<Runnable> carriedFileChecks = new ArrayList<>();

        Story(long seed, List<ShardId> losers, boolean fork) {

            this.losers = losers;
            this.fork = fork;
            scheduler = new Scheduler(seed);
            Setup setup = Setup.small(scheduler.chance(0.5) ? 4 : 1024, false, 0);
            world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));
            world.serveNodeRequests(new ModelRecount(world, archive));
            time = new Timekeeper(world);
            writers = new Writers(world);
            inspector = new Inspector(world);
            calendar = world.spec().calendar();
            // There are two histories for a while. The audit shows that one is left.
            world.trustEveryDisk();
            scheduler.demandOnly(EnumSet.complementOf(
                    EnumSet.of(Invariant.ONE_HISTORY, Invariant.REPLICAS_AGREE, Invariant.READS_ARE_FRESH)));
        }

        void run(int lostDays) throws IOException {
            int first = world.spec().firstPeriod();
            int lastLost = first + lostDays - 1;
            lose(() -> {
                for (int period = first; period <= lastLost; period++) {
                    // So late in its day, a click is not too old after the cut.
                    time.advanceTo(calendar.startMs(period + 1) - 1000);
                    scheduler.runFor(1000);
                    if (period == lastLost) {
                        write();
                    }
                    seal(period);
                }
                if (scheduler.chance(0.5)) {
                    world.spec().initialMap().allShards().forEach(shard -> inspector.ask(shard, new SaveCheckpoint()));
                }
            });
            // The last moves of the manual clock may have been lost too.
            time.advanceTo(time.nowMs() + 1);
            scheduler.runFor(2000);
            if (!fork) {
                send(List.copyOf(clicks.subList(20, clicks.size())));
            }
            write();
            new SetAsideOperator(world).resendAll();
            world.groups().forEach(Group::forgetApplied);
            // A read that is under way would be held to the lost history.
            scheduler.runFor(1000);
            scheduler.demandOnly(EnumSet.complementOf(EnumSet.of(Invariant.ONE_HISTORY)));
            seal(lastLost + 1);
            world.nodes().forEach(SimulatedNode::crash);
            world.nodes().forEach(SimulatedNode::start);
            seal(lastLost + 2);
            audit(lastLost + 2);
        }

        /** The losers go on from a node that has only the first clicks. */
        void lose(Runnable losing) throws IOException {
            SimulatedNode witness = world.node(1);
            SimulatedNode forgetful = world.node(2);
            SimulatedNode behind = world.node(3);
            awaitReady(world.nodes());
            write();
            scheduler.runFor(2000);
            world.network().isolate(behind);
            SimulatedDisk oldData = forgetful.dataDisk().copy();
            SimulatedDisk oldConfig = forgetful.configDisk().copy();
            SimulatedDisk earlyMarks = witness.configDisk().copy();
            losing.run();
            scheduler.runFor(2000);
            SimulatedDisk data = withLosersOf(oldData, forgetful);
            world.network().heal();
            world.network().isolate(witness);
            if (!fork) {
                witness.mount(witness.newDisk(), earlyMarks);
            }
            assertThat(forgetful.promises().putBackMachine(data, oldConfig, false))
                    .isTrue();
            forgetful.expectDamage();
            forgetful.start();
            awaitReady(List.of(forgetful, behind));
            scheduler.runFor(5000);
            witness.start();
            world.network().heal();
            scheduler.runFor(10_000);
            awaitReady(world.nodes());
        }

        /** A growth needs all nodes, so none can be left behind. */
        void loseOnAllNodes(Runnable losing) throws IOException {
            awaitReady(world.nodes());
            write();
            scheduler.runFor(2000);
            List<SimulatedDisk> oldData =
                    world.nodes().stream().map(node -> node.dataDisk().copy()).toList();
            List<SimulatedDisk> oldConfig =
                    world.nodes().stream().map(node -> node.configDisk().copy()).toList();
            losing.run();
            scheduler.runFor(2000);
            world.nodes().forEach(SimulatedNode::kill);
            for (SimulatedNode node : world.nodes()) {
                SimulatedDisk data = withLosersOf(oldData.get(node.id() - 1), node);
                assertThat(node.promises().putBackMachine(data, oldConfig.get(node.id() - 1), false))
                        .isTrue();
                node.expectDamage();
            }
            world.nodes().forEach(SimulatedNode::start);
            awaitReady(world.nodes());
        }

        private SimulatedDisk withLosersOf(SimulatedDisk oldData, SimulatedNode node) throws IOException {
            SimulatedDisk data = node.dataDisk().copy();
            for (ShardId shard : losers) {
                for (String path : data.paths(shard + "/.*")) {
                    data.delete(path);
                }
                for (String path : oldData.paths(shard + "/.*")) {
                    data.replace(path, oldData.peek(path));
                }
            }
            return data;
        }

        void audit(int lastPeriod) {
            Truth truth = new ArchiveAudit(inspector, archive, writers)
                    .truths(calendar.cutMs(lastPeriod))
                    .getFirst();
            SealAudit audit = new SealAudit(inspector, List.of(truth));
            long billed = 0;
            for (int period = world.spec().firstPeriod(); period <= lastPeriod; period++) {
                Seal seal =
                        inspector.ask(ShardId.CONTROL, new GetPeriod(period)).seal();
                audit.checkFigures(seal);
                carriedFileChecks.add(() -> audit.checkCarried(seal));
                billed += seal.clicks();
                for (ShardId ledger : world.spec().initialMap().ledgerShards()) {
                    Seal.LedgerClose sealed = seal.ledgers().get(ledger);
                    Sealing.HashedPeriod held =
                            inspector.ask(ledger, new Sealing.HashPeriod(period, sealed.firstInvoiceNumber()));
                    assertThat(List.of(held.closed().chainHead(), held.invoicesRoot(), held.evidenceHash()))
                            .containsExactly(sealed.chainHead(), sealed.invoicesRoot(), sealed.evidenceHash());
                }
            }
            assertThat(billed).as("the clicks that are billed").isEqualTo(clicks.size());
        }

        void write() {
            List<Attempt> some = IntStream.range(clicks.size(), clicks.size() + 20)
                    .mapToObj(id -> new Attempt("c" + id, 1 + id % 7, 1, time.nowMs(), 1000, null))
                    .toList();
            clicks.addAll(some);
            send(some);
        }

        void send(List<Attempt> some) {
            writers.sendAttempts(some);
            await(writers::allAnswered);
        }

        void seal(int period) {
            time.advanceTo(calendar.cutMs(period));
            inspector.await(ShardId.CONTROL, new GetPeriod(period), status -> status.seal() != null);
        }

        void awaitReady(List<SimulatedNode> nodes) {
            assertThat(scheduler.runUntil(() -> nodes.stream().allMatch(SimulatedNode::ready), Inspector.PATIENCE_MS))
                    .as("a node is not ready")
                    .isTrue();
        }

        void await(BooleanSupplier condition) {
            assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS)).isTrue();
        }
    }
}
