package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The random schedules of faults, with backfilled attempts among the others. */
class BackfillSimulationTest {
    private static final long FIRST_SEED = Long.getLong("backfill.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("backfill.schedules", 100);

    @Test
    void everyScheduleKeepsEveryInvariant() {
        assertThat(Runs.all(
                        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
                                .boxed()
                                .toList(),
                        seed -> "-Dbackfill.seed=" + seed + " -Dbackfill.schedules=1",
                        seed -> new FaultSchedule(seed).withBackfills().run()))
                .allMatch(outcome -> outcome.confirmed() > 0 && outcome.seals() > 0);
    }

    @Test
    void soDoesEveryScheduleInWhichTheShardsGrow() {
        assertThat(Runs.all(
                        LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SCHEDULES, 10))
                                .boxed()
                                .toList(),
                        seed -> "-Dbackfill.seed=" + seed + " -Dbackfill.schedules=1",
                        seed -> GrowthTest.run(seed, FaultSchedule::withBackfills)))
                .anyMatch(births -> births > 0);
    }

    @Test
    void backfilledDaysAreOffloadedAndALaterBackfillNeedsNoBucket() {
        OffloadScript script = new OffloadScript(FIRST_SEED, Setup.small(4, false, 40));
        FaultSchedule schedule = script.schedule.withBackfills();
        script.age(40);
        script.offloadAll();
        script.awaitEviction();
        assertThat(script.state().isEmpty()).isFalse();

        script.failingShare = 1;
        schedule.work(30, 0);
        assertThat(script.world.scheduler().runUntil(schedule.writers()::allAnswered, Inspector.PATIENCE_MS))
                .isTrue();
        script.failingShare = 0;

        schedule.audit(schedule.sealAll());
    }
}
