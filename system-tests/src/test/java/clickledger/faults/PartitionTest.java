package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.TrialCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class PartitionTest {
    @Test
    void aCutOffNodeServesNothingWhileTheRestGoOn() throws Exception {
        new TrialCluster("two-way", 201).check(trial -> {
            for (int node : trial.machines.all()) {
                trial.machines.isolate(node);
                trial.expectOutage(node);
                trial.expectService(trial.machines.allBut(node));
                trial.recover();
            }
            trial.machines.isolate(1);
            trial.machines.isolate(2);
            trial.expectOutage(1, 2, 3);
        });
    }

    /** A deaf leader's entries are stored without its knowing; a mute one hears of its successor. */
    @Test
    void aNodeIsDeafOrMuteOrLacksOneLink() throws Exception {
        new TrialCluster("one-way", 202).check(trial -> {
            for (int node : new int[] {1, 2}) {
                int[] others = trial.machines.allBut(node);
                trial.machines.cut(others, new int[] {node});
                trial.expectOutage(node);
                trial.expectService(others);
                trial.recover();

                trial.machines.cut(new int[] {node}, others);
                trial.expectOutage(node);
                trial.expectService(others);
                trial.recover();
            }
            trial.machines.cut(new int[] {1}, new int[] {3});
            trial.machines.cut(new int[] {3}, new int[] {1});
            RecoveryWait.hold(5000);
            trial.expectService(2);
        });
    }

    @Test
    void anOverloadedNodeRefusesOnlyWhatItDoesNotStore() throws Exception {
        new TrialCluster("overload", 203).check(trial -> {
            // With its peers silent, a node's queues can only fill.
            trial.machines.pause(2);
            trial.machines.pause(3);
            RecoveryWait.until(
                    "an overload", () -> trial.clients.flood(1, 24, 4000, 0) || trial.clients.flood(1, 24, 500, 8000));
            trial.machines.resume(2);
            trial.machines.resume(3);
            trial.clients.flood(2, 24, 500, 8000);
        });
    }
}
