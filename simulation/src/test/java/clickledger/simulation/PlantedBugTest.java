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

import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Violation;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Shows that the simulation can fail: each bug must break its invariant within the seeds that every build runs. */
@Order(1)
class PlantedBugTest {
    private static final int SEEDS = 1000;
    private static final int SEEDS_AT_ONCE = 8;

    @Test
    void everyPlantedBugIsCaught() {
        List<PlantedBug> bugs = List.of(PlantedBug.values());

        List<OptionalLong> seeds = Runs.all(bugs, PlantedBug::name, PlantedBugTest::firstSeedThatCatches);

        for (int i = 0; i < bugs.size(); i++) {
            System.out.println(bugs.get(i) + " breaks " + brokenBy(bugs.get(i)) + " first at seed "
                    + seeds.get(i).orElse(-1));
        }
        assertThat(seeds).allMatch(OptionalLong::isPresent);
    }

    /** Most bugs fall to the first seeds. A rare one takes hundreds, so then a few are tried ahead. They are judged in order. */
    private static OptionalLong firstSeedThatCatches(PlantedBug bug) {
        OptionalLong early = firstSeedThatCatches(bug, LongStream.range(0, SEEDS_AT_ONCE), 1);
        return early.isPresent()
                ? early
                : firstSeedThatCatches(bug, LongStream.range(SEEDS_AT_ONCE, SEEDS), SEEDS_AT_ONCE);
    }

    private static OptionalLong firstSeedThatCatches(PlantedBug bug, LongStream seeds, int atOnce) {
        return seeds.boxed()
                .gather(Gatherers.mapConcurrent(
                        atOnce, seed -> catches(seed, bug) ? OptionalLong.of(seed) : OptionalLong.empty()))
                .filter(OptionalLong::isPresent)
                .findFirst()
                .orElse(OptionalLong.empty());
    }

    private static boolean catches(long seed, PlantedBug bug) {
        try {
            new Schedule(seed, Setup.draw(seed), bug::in).run();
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
