package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Machines;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults that overlap, with no time to recover between them. {@code -Dfaults.seed=N} tries another schedule. */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class RandomFaultsTest {
    private static final int STEPS = 40;

    @Test
    void faultsPileUp() throws Exception {
        long seed = Long.getLong("faults.seed", 701);
        new TrialCluster("random-" + seed, seed).check(trial -> {
            Set<Integer> paused = new HashSet<>();
            int losesDisk = 1 + trial.random.nextInt(3);
            for (int step = 0; step < STEPS; step++) {
                strike(trial, paused, losesDisk);
                RecoveryWait.hold(trial.random.nextInt(3000));
            }
            repair(trial.machines, paused);
        });
    }

    /** Only one node ever loses its disk, since two that did so before the first had caught up would be a majority. */
    private static void strike(Trial trial, Set<Integer> paused, int losesDisk) throws IOException {
        Machines machines = trial.machines;
        int node = 1 + trial.random.nextInt(3);
        int other = (node + trial.random.nextInt(2)) % 3 + 1;
        switch (trial.random.nextInt(12)) {
            case 0, 1 -> {
                machines.kill(node);
                machines.start(node);
            }
            case 2 -> {
                machines.pause(node);
                paused.add(node);
            }
            case 3 -> machines.isolate(node);
            case 4, 5 -> machines.cut(new int[] {node}, new int[] {other});
            case 6 -> {
                machines.destroy(losesDisk);
                machines.start(losesDisk);
            }
            case 7 -> trial.cut();
            default -> repair(machines, paused);
        }
    }

    private static void repair(Machines machines, Set<Integer> paused) throws IOException {
        machines.heal();
        for (int node : paused) {
            machines.resume(node);
        }
        paused.clear();
    }
}
