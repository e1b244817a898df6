package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs one short schedule without faults and notes each step of checkpointing, archiving and sealing. Then it runs the
 * schedule again for every step and crashes there: once that node alone, and once all nodes.
 */
class CrashAtEveryStepTest {
    private record Crash(int step, boolean allNodes) {}

    private static final int RESTART_MS = 300;
    private static final Pattern STEP = Pattern.compile(
            "writes|wrote|deletes|save|fetch|Segment|Recount|Sum|Adjust|ClosePeriod|control-0 (propose|applies)");
    /** Not the disk's own steps, since a log deletes its segments all the time. */
    private static final Pattern REPLICA_DELETES = Pattern.compile("-\\d+ deletes ");

    @Test
    void noCrashBreaksAnInvariant() {
        List<String> steps = run(new Crash(-1, false));
        assertThat(String.join("\n", steps))
                .contains("saved a checkpoint", ".parquet", "CopySegment", "answers Adjust", "ClosePeriod")
                .containsPattern(REPLICA_DELETES);
        List<Crash> crashes = IntStream.range(0, 2 * steps.size())
                .mapToObj(i -> new Crash(i / 2, i % 2 == 1))
                .toList();

        List<Boolean> reached = Runs.all(
                crashes,
                crash -> crash + " where " + steps.get(crash.step()),
                crash -> run(crash).get(crash.step()).equals(steps.get(crash.step())));

        System.out.printf("crashed at each of %,d steps%n", steps.size());
        assertThat(reached).containsOnly(true);
    }

    private static List<String> run(Crash crash) {
        FaultSchedule schedule = new FaultSchedule(0, Setup.small(16, true, 40), UnaryOperator.identity());
        World world = schedule.world();
        List<String> steps = new ArrayList<>();
        for (SimulatedNode node : world.nodes()) {
            node.crashWhen(step -> {
                if (!STEP.matcher(step).find()) {
                    return false;
                }
                steps.add(step);
                if (steps.size() != crash.step() + 1) {
                    return false;
                }
                if (crash.allNodes()) {
                    world.nodes().forEach(SimulatedNode::crash);
                }
                world.scheduler().after(RESTART_MS, () -> world.nodes().forEach(SimulatedNode::start));
                return true;
            });
        }
        schedule.work(20, 2);
        // Files are deleted only after a merge, and that takes several checkpoints with verdicts.
        for (int round = 0;
                round < 4 || (round < 12 && steps.stream().noneMatch(REPLICA_DELETES.asPredicate()));
                round++) {
            schedule.sendVerdicts(1);
            schedule.sendThenSkip(16, 1);
            if (round >= 4) {
                // They stay until a follower has confirmed a checkpoint without them, and it may trail by seconds.
                world.scheduler().runUntil(() -> steps.stream().anyMatch(REPLICA_DELETES.asPredicate()), 5000);
            }
        }
        long endMs = schedule.sealAll();
        List<String> beforeTheAudit = List.copyOf(steps);
        world.nodes().forEach(node -> node.crashWhen(_ -> false));
        schedule.audit(endMs);
        return beforeTheAudit;
    }
}
