package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.TrialCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class CrashTest {
    @Test
    void eachNodeIsKilledAndEachIsPaused() throws Exception {
        new TrialCluster("kill-and-pause", 101).check(trial -> {
            for (int node : trial.machines.all()) {
                trial.machines.kill(node);
                trial.expectService(trial.machines.allBut(node));
                trial.recover(node);

                trial.machines.pause(node);
                trial.expectService(trial.machines.allBut(node));
                RecoveryWait.hold(2000);
                trial.machines.resume(node);
                trial.recover();
            }
        });
    }

    @Test
    void allNodesAreKilledAtOnceAndAnyMajorityResumesAlone() throws Exception {
        new TrialCluster("kill-all", 102).check(trial -> {
            for (int last : trial.machines.all()) {
                trial.machines.kill(trial.machines.all());
                trial.machines.start(trial.machines.allBut(last));
                trial.expectService(trial.machines.allBut(last));
                trial.recover(last);
            }
        });
    }

    /** By the end no disk that the cluster started with is left. */
    @Test
    void fiveNodesServeWithTwoDestroyed() throws Exception {
        new TrialCluster("five-nodes", 103).nodes(5).check(trial -> {
            for (int[] pair : new int[][] {{1, 2}, {3, 5}, {4, 1}}) {
                trial.machines.destroy(pair);
                trial.expectService(trial.machines.allBut(pair));
                trial.recover(pair);
            }
        });
    }
}
