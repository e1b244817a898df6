package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Random schedules of the consensus and identity layer. docs/internals/simulation.md says how to run more, or to follow one. */
class ConsensusSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 3000);

    @Test
    void everyScheduleKeepsOneHistory() {
        List<ConsensusSchedule.Outcome> outcomes = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new ConsensusSchedule(seed).run());
        System.out.printf(
                "%,d schedules: %,d writes confirmed, %,d reads%n",
                outcomes.size(),
                outcomes.stream()
                        .mapToLong(ConsensusSchedule.Outcome::confirmed)
                        .sum(),
                outcomes.stream().mapToLong(ConsensusSchedule.Outcome::reads).sum());
        assertThat(outcomes).allMatch(outcome -> outcome.confirmed() > 0 && outcome.reads() > 0);

        Map<Integer, Integer> putBacks = outcomes.stream()
                .collect(Collectors.groupingBy(
                        ConsensusSchedule.Outcome::nodes, Collectors.summingInt(ConsensusSchedule.Outcome::putBacks)));
        System.out.println("machines put back unwitnessed, by the number of nodes: " + putBacks);
        assertThat(putBacks.values()).allMatch(count -> SCHEDULES < 500 || count > 0);
    }

    @Test
    void aCheckpointNamesNoAbsentPart() {
        assertPasses(5_007_178);
    }

    @Test
    void aCheckpointNamesNoAbsentFile() {
        assertPasses(5_019_039);
    }

    @Test
    void norOneThatAStalledReplicaHasYetToWrite() {
        assertPasses(77_020_276);
    }

    private static void assertPasses(long seed) {
        assertThat(Runs.all(List.of(seed), each -> "seed " + each, each -> new ConsensusSchedule(each).run()))
                .allMatch(outcome -> outcome.confirmed() > 0);
    }

    @Test
    void everySchedulePastThePromiseKeepsTheRulesOfIdentity() {
        List<Boolean> founded = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SCHEDULES, 3))
                        .boxed()
                        .toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new IdentitySchedule(seed).run());
        assertThat(founded).matches(all -> all.size() < 100 || all.contains(true), "some schedule founds a cluster");
    }

    @Test
    void everyScheduleOfMembershipLeavesTheSurvivorsServing() {
        List<Integer> destroyed = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SCHEDULES, 6))
                        .boxed()
                        .toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new MembershipSchedule(seed).run());
        assertThat(destroyed).matches(all -> all.size() < 100 || all.contains(2), "some schedule destroys two nodes");
    }

    @ParameterizedTest
    @EnumSource
    void everyScheduleOfLostDisksKeepsWhatASurvivorHas(LostDisksSchedule.Change change) {
        Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SCHEDULES, 60))
                        .boxed()
                        .toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new LostDisksSchedule(seed, change).run());
    }

    @Test
    void aSeedAlwaysTakesTheSameCourse() {
        for (long seed = 0; seed < 10; seed++) {
            assertThat(new ConsensusSchedule(seed).run())
                    .as("seed %d", seed)
                    .isEqualTo(new ConsensusSchedule(seed).run());
        }
    }
}
