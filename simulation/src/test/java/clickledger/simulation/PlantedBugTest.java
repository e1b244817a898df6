package clickledger.simulation;

import static clickledger.simulation.world.Invariant.ARCHIVE_IS_WHOLE;
import static clickledger.simulation.world.Invariant.CHECKPOINT_IS_WHOLE;
import static clickledger.simulation.world.Invariant.CONFIRMED_IS_KEPT;
import static clickledger.simulation.world.Invariant.COUNTED_EXACTLY_ONCE;
import static clickledger.simulation.world.Invariant.LIVE_AFTER_HEALING;
import static clickledger.simulation.world.Invariant.REPLICAS_AGREE;
import static clickledger.simulation.world.Invariant.REVISIONS_ARE_ONLY_APPENDED;
import static clickledger.simulation.world.Invariant.SEAL_IS_EXACT_AND_FINAL;
import static clickledger.simulation.world.Invariant.WATERMARK_IS_TRUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.replica.Replica;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.SimulatedNetwork;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.Violation;
import clickledger.simulation.world.World;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Shows that the simulation can fail: each bug must break its invariant within the seeds that every build runs. */
@Order(1)
class PlantedBugTest {
    private static final int SEEDS = 1000;

    @Test
    void everyPlantedBugIsCaught() {
        List<PlantedBug> bugs = List.copyOf(EnumSet.complementOf(EnumSet.of(PlantedBug.READS_SKIP_THE_BARRIER)));

        List<OptionalLong> seeds = Runs.all(bugs, PlantedBug::name, PlantedBugTest::firstSeedThatCatches);

        for (int i = 0; i < bugs.size(); i++) {
            System.out.println(bugs.get(i) + " breaks " + brokenBy(bugs.get(i)) + " first at seed "
                    + seeds.get(i).orElse(-1));
        }
        assertThat(seeds).allMatch(OptionalLong::isPresent);
    }

    /** Only one random schedule in hundreds reads from a deposed leader at the right moment, so this one is forced. */
    @Test
    void aReadThatSkipsTheBarrierIsCaught() {
        readFromADeposedLeader(UnaryOperator.identity());

        assertThatThrownBy(() -> readFromADeposedLeader(PlantedBug.READS_SKIP_THE_BARRIER::in))
                .isInstanceOfSatisfying(
                        Violation.class,
                        violation -> assertThat(violation.invariant()).isEqualTo(WATERMARK_IS_TRUE));
    }

    private static void readFromADeposedLeader(UnaryOperator<Replica.Factory> bug) {
        FaultSchedule schedule = new FaultSchedule(0, Setup.small(16, false, 200), bug);
        World world = schedule.world();
        Scheduler scheduler = world.scheduler();
        schedule.sendThenSkip(8, 1000);
        scheduler.runFor(10_000);
        SimulatedNode deposed = world.group(world.spec().initialMap().ledgerShardOf(1))
                .leaders()
                .getFirst()
                .node();

        deposed.pause();
        world.network().isolate(deposed);
        world.network().cut(SimulatedNetwork.OUTSIDE, deposed.id());
        for (int second = 0; second < 30; second++) {
            schedule.sendThenSkip(1, 1000);
            schedule.readers().readCounts(1, 1);
            scheduler.runFor(1000);
        }
        world.network().heal();
        world.network().isolate(deposed);
        deposed.resume();
        // Each asks one of the two that believe that they lead.
        IntStream.range(0, 50).forEach(_ -> schedule.readers().readCounts(1, 1));
        scheduler.runFor(5000);
    }

    private static OptionalLong firstSeedThatCatches(PlantedBug bug) {
        return LongStream.range(0, SEEDS).filter(seed -> catches(seed, bug)).findFirst();
    }

    private static boolean catches(long seed, PlantedBug bug) {
        try {
            new FaultSchedule(seed, Setup.draw(seed), bug::in).run();
            return false;
        } catch (Violation violation) {
            return violation.invariant() == brokenBy(bug);
        }
    }

    private static Invariant brokenBy(PlantedBug bug) {
        return switch (bug) {
            case UNKNOWN_TAKEN_FOR_STORED, UNKNOWN_TAKEN_FOR_REFUSED -> CONFIRMED_IS_KEPT;
            case DELTAS_COUNT_TWICE -> COUNTED_EXACTLY_ONCE;
            case ENTRIES_ARE_REDATED -> REVISIONS_ARE_ONLY_APPENDED;
            case WATERMARK_RUNS_AHEAD, READS_SKIP_THE_BARRIER -> WATERMARK_IS_TRUE;
            case INVOICE_NUMBERS_SKIP -> SEAL_IS_EXACT_AND_FINAL;
            case CHECKPOINT_IS_NOT_AWAITED, STORING_REPLICA_FEIGNS_ITS_FILES -> CHECKPOINT_IS_WHOLE;
            case LAST_ENTRY_IS_REPLAYED -> REPLICAS_AGREE;
            case MANIFEST_LOSES_A_SEGMENT -> ARCHIVE_IS_WHOLE;
            case NEW_LEADERS_ARE_NOT_TOLD, STORING_REPLICA_MISSES_CHECKPOINTS -> LIVE_AFTER_HEALING;
        };
    }
}
