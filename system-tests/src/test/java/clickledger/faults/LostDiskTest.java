package clickledger.faults;

import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Disks;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A node that returns with an empty or an old disk must neither vote nor answer until it has caught up. */
@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class LostDiskTest {
    private static final int A = 1;
    private static final int B = 2;
    private static final int C = 3;

    @Test
    void everyDiskIsEmptiedOrPutBackInTurn() throws Exception {
        new TrialCluster("emptied-and-old", 301).check(trial -> {
            for (int node : trial.machines.all()) {
                Path old = copy(trial, node, trial.machines.node(node).dataDir());
                trial.machines.kill(node);
                Disks.mirror(old, trial.machines.node(node).dataDir());
                trial.recover(node);

                trial.machines.destroy(node);
                trial.recover(node);
            }
        });
    }

    @Test
    void oneStartOfAllNodesWithoutTheirVolumesLosesNothing() throws Exception {
        new TrialCluster("unmounted", 307).check(trial -> {
            trial.machines.kill(A, B, C);
            for (int node : trial.machines.all()) {
                Disks.mirror(trial.machines.node(node).dataDir(), trial.scratch("volume-" + node));
            }
            trial.machines.destroy(A, B, C);
            trial.machines.start(A, B, C);
            for (int node : trial.machines.all()) {
                trial.shards(node);
            }
            trial.expectOutage(A, B, C);

            trial.machines.kill(A, B, C);
            for (int node : trial.machines.all()) {
                Disks.mirror(
                        trial.scratch("volume-" + node),
                        trial.machines.node(node).dataDir());
            }
            trial.recover(A, B, C);
        });
    }

    @Test
    void anEmptiedNodeMakesNoMajorityWithOneThatLags() throws Exception {
        new TrialCluster("hard-case-emptied", 302).check(trial -> {
            confirmWithoutC(trial);
            trial.machines.destroy(B);
            expectNoMajorityOfBAndC(trial);
        });
    }

    /** The copy is newer than all that C knows, so only the mark beside B's configuration gives it away. */
    @Test
    void anOldDiskMakesNoMajorityWithANodeThatLags() throws Exception {
        new TrialCluster("hard-case-old", 303).check(trial -> {
            confirmWithoutC(trial);
            Path old = copy(trial, B, trial.machines.node(B).dataDir());
            trial.clients.awaitEntriesInEveryShard(trial.endpoint(A));
            trial.expectService(A, B);
            trial.machines.kill(B);
            Disks.mirror(old, trial.machines.node(B).dataDir());
            expectNoMajorityOfBAndC(trial);
        });
    }

    /** The copy is of a running node, and lacks only its last moments. A replica that lacked nothing could serve. */
    @Test
    void aBarelyOldDiskMakesNoMajorityWithANodeThatLags() throws Exception {
        new TrialCluster("hard-case-barely-old", 305).check(trial -> {
            confirmWithoutC(trial);
            Path old = trial.scratch("old");
            trial.machines.pause(B);
            Disks.mirror(trial.machines.node(B).dataDir(), old);
            trial.machines.resume(B);
            trial.clients.awaitEntriesInEveryShard(trial.endpoint(A));
            trial.clients.awaitConfirmations(A);
            trial.machines.kill(B);
            Disks.mirror(old, trial.machines.node(B).dataDir());
            expectNoMajorityOfBAndC(trial);
        });
    }

    /** The configuration is put back too, so only C's copy of the mark gives it away. */
    @Test
    void anOldImageOfAWholeMachineMakesNoMajorityWithANodeThatLags() throws Exception {
        new TrialCluster("hard-case-image", 304).check(trial -> {
            putBackAnImageOfB(trial);
            expectNoMajorityOfBAndC(trial);
        });
    }

    /** B has started, and found nobody to ask about its disk, before C is there. */
    @Test
    void anOldImageThatStartsFirstMakesNoMajorityWithANodeThatLags() throws Exception {
        new TrialCluster("hard-case-image-first", 306).check(trial -> {
            putBackAnImageOfB(trial);
            trial.machines.isolate(A);
            trial.machines.start(B);
            trial.shards(B);
            RecoveryWait.hold(5000);
            expectNoMajorityOfBAndC(trial);
        });
    }

    private static void putBackAnImageOfB(Trial trial) throws IOException {
        Path machine = trial.machines.node(B).directory();
        Path old = copy(trial, B, machine);
        trial.recover();
        RecoveryWait.hold(3000);
        confirmWithoutC(trial);
        trial.machines.kill(B);
        Disks.mirror(old.resolve("data"), machine.resolve("data"));
        Disks.mirror(old.resolve("config"), machine.resolve("config"));
    }

    private static void confirmWithoutC(Trial trial) {
        trial.machines.kill(C);
        trial.expectService(A, B);
    }

    private static void expectNoMajorityOfBAndC(Trial trial) throws IOException {
        trial.machines.isolate(A);
        trial.machines.start(B, C);
        // Both must be up and answering, or their silence would prove nothing.
        trial.shards(B);
        trial.shards(C);
        trial.expectOutage(A, B, C);
        trial.expectOutage(A, B, C);
    }

    /** Copies a folder while its node is down, and lets the node serve again. */
    private static Path copy(Trial trial, int node, Path folder) throws IOException {
        Path copy = trial.scratch("old-" + node);
        trial.machines.kill(node);
        Disks.mirror(folder, copy);
        trial.machines.start(node);
        trial.machines.awaitReady(node);
        trial.expectService(node);
        return copy;
    }
}
