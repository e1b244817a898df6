package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.host.HostReport;
import clickledger.core.replica.Derived;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One wrong value, on a leader or a follower, ends with right invoices, counts, stories, rules and chains, and no operator. */
class WrongStateTest {

    private static final long FIRST_SEED = Long.getLong("wrong.seed", 0);
    private static final int SEEDS = Integer.getInteger("wrong.schedules", 2);
    private static final String ONLY = System.getProperty("wrong.only", ".*");
    private static final long HOUR_MS = 3_600_000;

    private record Case(WrongValue value, Trigger.Role role, long seed) {
        @Override
        public String toString() {
            return value + " " + role.name().toLowerCase(Locale.ROOT) + " seed " + seed;
        }
    }

    @Test
    void everyWrongValueIsMendedAndTold() {
        List<Case> cases = Arrays.stream(WrongValue.values())
                .flatMap(value -> Arrays.stream(Trigger.Role.values())
                        .filter(value::strikes)
                        .flatMap(role -> LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                                .mapToObj(seed -> new Case(value, role, seed))))
                .filter(one -> one.toString().matches(ONLY))
                .toList();
        Map<String, Long> told =
                Runs.all(cases, Case::toString, one -> one.value() + " " + one.role() + " " + run(one)).stream()
                        .collect(Collectors.groupingBy(line -> line, TreeMap::new, Collectors.counting()));
        told.forEach((line, runs) -> System.out.println(line + ": " + runs));
    }

    /** This seed makes the next period to check one before the cluster's first. */
    @Test
    void aReplicaAsksForNoSealBeforeTheFirst() {
        run(new Case(WrongValue.CLICK_CHECKPOINT, Trigger.Role.LEADER, 40_093));
    }

    @Test
    void aWrongVerdictRunAmidFaultsSpoilsNoBill() {
        run(new Case(WrongValue.DISGUISED_VERDICT_RUN, Trigger.Role.FOLLOWER, 88_000_095));
    }

    @Test
    void aWrongCheckpointOverwritesNoVerdictRun() {
        run(new Case(WrongValue.CLICK_CHECKPOINT, Trigger.Role.LEADER, 88_000_030));
    }

    @Test
    void aWrongLengthInAVerdictRunGrowsNoFile() {
        run(new Case(WrongValue.DISGUISED_VERDICT_RUN, Trigger.Role.FOLLOWER, 88_000_117));
    }

    /** Gives the kinds of mend that the status shows. */
    private static Set<String> run(Case one) {
        Trigger trigger = new Trigger(one.role(), one.seed());
        FaultSchedule schedule = new FaultSchedule(
                one.seed(),
                Setup.small(16, false, 200),
                real -> trigger.watching(one.value().in(real, trigger)));
        World world = schedule.world();
        boolean amidFaults = one.seed() % 2 == 1;
        if (amidFaults) {
            schedule.faults().start();
        }
        int armedAt = 2 + trigger.random.nextInt(8);
        for (int step = 0; step < 30; step++) {
            if (step == armedAt) {
                trigger.arm(world);
            }
            if (step == 12 && one.value() == WrongValue.ROLL_UP) {
                schedule.clickAds(WrongValue.ROLLED_UP_AD);
            }
            if (!amidFaults && one.value().spoilsBatches()) {
                trigger.armAgainIfDiscarded();
            }
            schedule.sendVerdicts(2);
            schedule.sendThenSkip(8, HOUR_MS);
            world.scheduler().runFor(400);
        }
        schedule.faults().heal();
        schedule.sealAll();
        // A wrong row may be billed to tomorrow, whose recount corrects it.
        schedule.sendThenSkip(8, 24 * HOUR_MS);
        long endMs = schedule.sealAll();
        world.scheduler().runFor(20_000);
        schedule.auditEnd(endMs);
        new MendAudit(new Inspector(world)).runBeside(trigger.victim());
        // A crash may take the wrong value away unseen, and a lost disk the record of its mend.
        if (amidFaults && (trigger.victim() == null || trigger.victimStartedAgain())) {
            return Set.of("amid faults");
        }
        assertThat(trigger.victim()).as("the replica with the wrong value").isNotNull();
        // The others tell of a value that made its replica fail before any check had seen it.
        one.value()
                .toldAs
                .ifPresent(kind -> assertThat(mendsOf(trigger.victim()))
                        .as("its mends")
                        .containsAnyOf(
                                kind.label(),
                                (one.value().spoilsBatches() ? Derived.BATCH : kind).label(),
                                Derived.MEMORY.label(),
                                Derived.CHECKPOINT.label(),
                                Derived.DAMAGED_FILE.label()));
        return world.groups().stream()
                .flatMap(group -> group.members().stream())
                .flatMap(member -> mendsOf(member).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static List<String> mendsOf(SimulatedMember member) {
        return member.node().report().mends().stream()
                .filter(mend -> mend.shard().equals(member.shard()))
                .map(HostReport.Mended::kind)
                .toList();
    }
}
