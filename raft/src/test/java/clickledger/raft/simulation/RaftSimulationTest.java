package clickledger.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded schedules of the core alone. {@code -Draft.schedules=N} runs more, from {@code -Draft.seed=S}, and a single one is
 * printed step by step. {@code -Draft.manners=false} checks only outcomes.
 */
@Tag("slow")
class RaftSimulationTest {
    @ParameterizedTest(name = "machines are put back: {0}")
    @ValueSource(booleans = {false, true})
    void everyScheduleIsSafeAndRecovers(boolean putsBack) throws Exception {
        long count = Long.getLong("raft.schedules", 20_000);
        boolean checksManners = Boolean.parseBoolean(System.getProperty("raft.manners", "true"));
        Schedules schedules = new Schedules(putsBack, checksManners, count == 1 ? System.out::println : _ -> {});

        schedules.run(Long.getLong("raft.seed", 1), count, Runtime.getRuntime().availableProcessors());

        System.out.printf(
                "%d schedules: %s elections, %s committed entries, %s reads%n",
                count, schedules.elections, schedules.commits, schedules.reads);
        assertThat(schedules.reads.sum()).isGreaterThanOrEqualTo(count);
    }

    @Test
    void aSeedAlwaysGivesTheSameSchedule() {
        for (long seed = 1; seed <= 100; seed++) {
            assertThat(trace(seed)).isEqualTo(trace(seed));
        }
    }

    private static List<Object> trace(long seed) {
        List<Object> events = new ArrayList<>();
        new Simulation(seed, seed > 50, true, events::add).run();
        return events;
    }
}
