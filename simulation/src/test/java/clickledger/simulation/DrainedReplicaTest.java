package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.Attempt;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A node that was drained while it was away sets aside what only it holds, and goes without taking a copy. */
class DrainedReplicaTest {
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 12);
    private static final ShardId CLICKS = ShardId.click(0);

    @Test
    void aWitnessWhoseLogIsSetAsideLosesNoClick() {
        run(seed -> new ForkSchedule(seed).drainTheWitness(DrainedReplicaTest::damageLog));
    }

    @Test
    void withNoForkItGoesAndSetsNothingAside() {
        run(seed -> new PlainDrain(seed).play(DrainedReplicaTest::leaveNoRoomForACopy));
    }

    @Test
    void alsoIfItsLogIsSetAside() {
        run(seed -> new PlainDrain(seed).play(DrainedReplicaTest::damageLog));
    }

    @Test
    void aWitnessLosesNoClickBeforeAnUpgradeIsFinished() {
        new ForkSchedule(1, FormatVersion.OLDEST_WRITTEN).drainTheWitness();
    }

    /** About one schedule in twenty ends the losing history with a void. */
    @Test
    void norAVoid() {
        Runs.all(LongStream.rangeClosed(2, 200).boxed().toList(), seed -> "seed " + seed, seed -> {
            new ForkSchedule(seed, FormatVersion.OLDEST_WRITTEN).drainTheWitness();
            return seed;
        });
    }

    @Test
    void itGoesThoughItsDiskHasNoByteFree() {
        new ForkSchedule(1).drainTheWitness(node -> {
            node.expectDiskErrors();
            node.dataDisk().setFull(true);
        });
    }

    @Test
    void alsoIfItsLogIsDamagedThen() {
        new ForkSchedule(1).drainTheWitness(node -> {
            damageLog(node);
            node.dataDisk().setFull(true);
        });
    }

    static void damageLog(SimulatedNode node) {
        node.expectDamage();
        node.dataDisk().flipBit("click-0/log/raft-meta");
    }

    static void leaveNoRoomForACopy(SimulatedNode node) {
        node.expectDiskErrors();
        node.crashWhen(step -> {
            if (step.matches("disk: writes click-\\d+/files/.*")) {
                node.dataDisk().setFull(true);
            }
            return false;
        });
    }

    private static void run(Consumer<Long> story) {
        Runs.all(LongStream.range(0, SCHEDULES).boxed().toList(), seed -> "seed " + seed, seed -> {
            story.accept(seed);
            return seed;
        });
    }

    /** The shard changes its leader, closes days and trims its log while the node is away. */
    private static final class PlainDrain {
        private final Scheduler scheduler;
        private final World world;
        private final Timekeeper time;
        private final Writers writers;
        private final Inspector inspector;
        private int clicks;

        PlainDrain(long seed) {
            scheduler = new Scheduler(seed);
            Setup setup = Setup.small(seed % 2 == 0 ? 16 : 1024, false, 0);
            world = new World(scheduler, setup.spec(), 3, Product.compared(setup.replicas()));
            world.serveNodeRequests(new ModelRecount(world, new ArchiveRows()));
            time = new Timekeeper(world);
            writers = new Writers(world);
            inspector = new Inspector(world);
        }

        void play(Consumer<SimulatedNode> beforeItReturns) {
            await(() -> world.nodes().stream().allMatch(SimulatedNode::ready));
            writeForDays(2);
            write();
            scheduler.runFor(1000);
            SimulatedNode drained = world.group(CLICKS).leaders().getFirst().node();
            drained.crash();
            world.enlist(() -> inspector.ask(ShardId.CONTROL, new RosterChange.Add("new:1", "", null)))
                    .start();
            inspector.ask(ShardId.CONTROL, new RosterChange.Assign(drained.id(), Roster.Duty.DRAINED));
            await(() -> world.group(CLICKS).leaders().stream()
                    .flatMap(leader -> leader.report().stream())
                    .anyMatch(report -> !report.voters().contains(drained.id())));
            writeForDays(4);
            long stored = attempts();

            beforeItReturns.accept(drained);
            drained.start();
            await(() -> drained.dataDisk().paths("click-.*").isEmpty());

            assertThat(attempts()).isEqualTo(stored);
            assertThat(drained.report().mends()).noneMatch(mend -> mend.kind().equals("forked_history"));
        }

        private long attempts() {
            return inspector.ask(CLICKS, new ReadClickStatus()).counters().attempts();
        }

        private void writeForDays(int days) {
            for (int day = 0; day < days; day++) {
                write();
                time.advanceTo(time.nowMs() + 24 * 3_600_000L);
                scheduler.runFor(2000);
                inspector.ask(CLICKS, new SaveCheckpoint());
            }
        }

        private void write() {
            for (int request = 0; request < 10; request++) {
                writers.sendAttempts(IntStream.range(0, 5)
                        .mapToObj(_ -> new Attempt("c" + clicks++, 1, 1, time.nowMs(), 1000, null))
                        .toList());
                await(writers::allAnswered);
            }
        }

        private void await(BooleanSupplier condition) {
            assertThat(scheduler.runUntil(condition, Inspector.PATIENCE_MS))
                    .as("%s", world.groups())
                    .isTrue();
        }
    }
}
