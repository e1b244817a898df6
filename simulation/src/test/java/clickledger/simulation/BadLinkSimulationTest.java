package clickledger.simulation;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Links are cut or starved, while every node runs. */
class BadLinkSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 100);

    @Test
    void clicksAreConfirmedAndWatermarksMove() {
        Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> {
                    new BadLinkSchedule(seed).run();
                    return seed;
                });
    }
}
