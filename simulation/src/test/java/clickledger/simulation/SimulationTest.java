package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.simulation.FaultSchedule.Outcome;
import clickledger.simulation.world.World;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Random schedules of faults. docs/internals/simulation.md says how to run more of them, or to follow one. */
class SimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 1000);

    @Test
    void everyScheduleKeepsEveryInvariant() {
        List<Outcome> outcomes = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new FaultSchedule(seed).run());

        System.out.printf(
                "%,d schedules: %,d items confirmed, %,d dashboard reads, %,d seals, %,d adjustments%n",
                outcomes.size(),
                outcomes.stream().mapToLong(Outcome::confirmed).sum(),
                outcomes.stream().mapToLong(Outcome::reads).sum(),
                outcomes.stream().mapToLong(Outcome::seals).sum(),
                outcomes.stream().mapToLong(Outcome::adjustments).sum());
        for (World.StoringStep step : World.StoringStep.values()) {
            long times = outcomes.stream()
                    .mapToLong(outcome -> outcome.storingSteps().getOrDefault(step, 0L))
                    .sum();
            System.out.printf("storing replicas, %s: %,d%n", step, times);
            assertThat(times).as("%s", step).isGreaterThanOrEqualTo(SCHEDULES / 100);
        }
        assertThat(outcomes).allMatch(outcome -> outcome.confirmed() > 0 && outcome.seals() > 0);
    }

    @Test
    void aSeedAlwaysTakesTheSameCourse() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(new FaultSchedule(seed).run()).as("seed %d", seed).isEqualTo(new FaultSchedule(seed).run());
        }
    }
}
