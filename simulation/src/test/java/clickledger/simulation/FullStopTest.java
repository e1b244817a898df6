package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.time.ClockStatus;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All nodes crash under load, and start again hours later by their clocks. Faults of every kind follow, and every seal must be exact. */
class FullStopTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long TIMEOUT_MS = 4000;

    /** A stop costs the time since the last save, and the start takes some more. */
    private static final long LOST_MS = 60_000;

    @Test
    void theTimeFollowsStopsOfUpToHalfADayInAllWithNoOperator() {
        run(story -> {
            long firstMs = story.scheduler.random().nextLong(HOUR_MS / 10, 11 * HOUR_MS);
            story.stop(firstMs, 0);
            story.assertAheadBy(0, 2000);
            story.stop(12 * HOUR_MS - firstMs - 2 * LOST_MS, 0);
            story.assertAheadBy(0, 2000);
            story.sendUntilAnswered();

            story.stop(HOUR_MS, 0);
            story.assertAheadBy(-HOUR_MS, LOST_MS);
        });
    }

    @Test
    void aFalseLeapCostsNoClickAndNoCent() {
        run(story -> {
            long errorMs = story.scheduler.random().nextLong(HOUR_MS / 10, 12 * HOUR_MS - LOST_MS);
            story.time.mayRunAheadBy(errorMs);
            story.stop(0, errorMs);
            story.assertAheadBy(errorMs, 2000);
            story.sendUntilAnswered();
            story.stop(0, 12 * HOUR_MS + LOST_MS);
            story.assertAheadBy(errorMs, LOST_MS);
        });
    }

    @Test
    void clocksThatAreYearsAheadMoveNothing() {
        run(story -> {
            story.stop(0, 24 * 500 * HOUR_MS);
            story.assertAheadBy(0, LOST_MS);
        });
    }

    private static void run(Consumer<Story> stops) {
        List<Long> seeds = LongStream.range(0, Long.getLong("fullStop.schedules", 15))
                .boxed()
                .toList();
        Runs.all(seeds, seed -> "seed " + seed, seed -> new Story(seed).run(stops));
    }

    private static final class Story {
        private final FaultSchedule schedule;
        private final World world;
        private final Scheduler scheduler;
        private final Timekeeper time;

        Story(long seed) {
            Setup drawn = LongStream.iterate(100 * seed, next -> next + 1)
                    .mapToObj(Setup::draw)
                    .filter(setup -> !setup.spec().manualClock())
                    .findFirst()
                    .orElseThrow();
            schedule = new FaultSchedule(seed, drawn, UnaryOperator.identity());
            world = schedule.world();
            scheduler = world.scheduler();
            time = schedule.time();
        }

        FaultSchedule.Outcome run(Consumer<Story> stops) {
            time.setOperatorAway(true);
            schedule.faults().awaitRecovery();
            schedule.work(20, 1);
            scheduler.runFor(6000);
            stops.accept(this);
            world.nodes().forEach(node -> node.skewClock(0));
            scheduler.runFor(2000);
            time.setOperatorAway(false);

            schedule.faults().start();
            schedule.work(60, 4);
            schedule.faults().heal();
            schedule.faults().awaitRecovery();
            time.endRunningAhead();
            return schedule.audit(schedule.sealAll());
        }

        /** Afterwards all wall clocks are ahead by {@code errorMs}. */
        void stop(long forMs, long errorMs) {
            schedule.work(10, 0);
            world.nodes().forEach(SimulatedNode::crash);
            world.skipWallClocks(forMs);
            world.nodes().forEach(node -> node.skewClock(errorMs));
            world.nodes().forEach(SimulatedNode::start);
            scheduler.runFor(10_000);
        }

        void sendUntilAnswered() {
            schedule.work(20, 0);
            assertThat(scheduler.runUntil(schedule.writers()::allAnswered, Inspector.PATIENCE_MS))
                    .isTrue();
        }

        void assertAheadBy(long aheadMs, long toleranceMs) {
            for (SimulatedNode node : world.nodes()) {
                CompletableFuture<ClockStatus> status =
                        world.outside().callNode(node.id(), new ClockStatus.Read(), TIMEOUT_MS);
                scheduler.runUntil(status::isDone, TIMEOUT_MS);
                assertThat(Objects.requireNonNull(status.join().nowMs()) - world.wallClockMs())
                        .isBetween(aheadMs - toleranceMs, aheadMs + 2000);
            }
        }
    }
}
