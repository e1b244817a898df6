package clickledger.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import clickledger.faults.clients.Auditor;
import clickledger.faults.clients.RecoveryWait;
import clickledger.faults.rig.Disks;
import clickledger.faults.rig.SmallDisk;
import clickledger.faults.rig.Trial;
import clickledger.faults.rig.TrialCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Tag("faults")
@Execution(ExecutionMode.CONCURRENT)
class DamagedDiskTest {
    private static final String PARQUET = ".*\\.parquet";

    @Test
    void bitsFlipInLogsAndVotes() throws Exception {
        new TrialCluster("flipped-log", 401).check(trial -> {
            flipWhileDown(trial, 1, ".*/log_.*");
            flipWhileDown(trial, 2, ".*/raft-meta.*");
            flipWhileDown(trial, 3, ".*/log_.*");
        });
    }

    @Test
    void bitsFlipInIndexesCheckpointsAndAllElse() throws Exception {
        new TrialCluster("flipped-files", 402).check(trial -> {
            trial.clients.awaitSealed(trial.cut());
            flipWhileDown(trial, 1, "click-.*/ids-.*");
            flipWhileDown(trial, 2, ".*/checkpoint");
            flipWhileDown(trial, 3, ".*/files/.*");
            flipWhileDown(trial, 1, ".*");
        });
    }

    /** Two of the three copies of every archive file rot under running nodes, just before a recount reads them. */
    @Test
    void aRottenArchiveIsRepairedAndSealedRight() throws Exception {
        new TrialCluster("flipped-archive", 403).check(trial -> {
            trial.clients.awaitSealed(trial.cut());
            trial.expectService(1, 2, 3);
            Path sound = trial.machines.node(3).dataDir();
            List<Path> files =
                    Disks.find(sound, PARQUET).stream().map(sound::relativize).toList();
            assertThat(files).isNotEmpty();
            List<Path> copies = List.of(
                            trial.machines.node(1).dataDir(),
                            trial.machines.node(2).dataDir())
                    .stream()
                    .flatMap(disk -> files.stream().map(disk::resolve))
                    .toList();
            for (Path copy : copies) {
                RecoveryWait.until(copy + " is there", () -> Files.exists(copy));
                trial.note("flip " + Disks.flipBit(copy, trial.random));
            }
            trial.clients.awaitSealed(trial.cut());
            for (Path copy : copies) {
                RecoveryWait.until(
                        copy + " is repaired",
                        () -> copy.toString()
                                .endsWith(
                                        Auditor.sha256(Files.readAllBytes(copy)).substring(0, 16) + ".parquet"));
            }
        });
    }

    @Test
    void atTheReserveClicksAreRefusedAndThePeriodIsStillSealed() throws Exception {
        new TrialCluster("disk-reserve", 404).check(trial -> {
            restartWithReserve(trial, "1000000g");
            trial.clients.awaitRefusals(1, 2, 3);
            LocalDate period = trial.cut();
            trial.expectNoRoom(1, 2, 3);
            trial.clients.awaitSealed(period);
            restartWithReserve(trial, "64m");
        });
    }

    /** A node whose writes fail may stop; it must come back once it has room. */
    @Test
    void realDisksFillToTheReserveAndThenToTheLastByte(@TempDir Path probe) throws Exception {
        assumeTrue(SmallDisk.isPossible(probe), "this machine allows no unprivileged mount namespace");
        new TrialCluster("disk-full", 405).onSmallDisks(256).check(trial -> {
            for (int node : trial.machines.all()) {
                trial.machines.smallDisk(node).fill(48 << 20);
            }
            trial.clients.awaitRefusals(1, 2, 3);
            trial.clients.awaitSealed(trial.cut());
            trial.expectNoRoom(1, 2, 3);
            freeRoom(trial, 1, 2, 3);

            trial.machines.smallDisk(1).fill(0);
            RecoveryWait.hold(5000);
            freeRoom(trial, 1);

            for (int node : trial.machines.all()) {
                trial.machines.smallDisk(node).fill(0);
            }
            trial.cut();
            RecoveryWait.hold(5000);
            freeRoom(trial, 1, 2, 3);
        });
    }

    private static void freeRoom(Trial trial, int... nodes) throws IOException {
        trial.note("free room");
        for (int node : nodes) {
            trial.machines.smallDisk(node).free();
        }
        trial.recover(nodes);
    }

    private static void restartWithReserve(Trial trial, String reserve) throws IOException {
        trial.machines.kill(trial.machines.all());
        for (int node : trial.machines.all()) {
            trial.machines.set(node, "disk.reserve", reserve);
        }
        trial.machines.start(trial.machines.all());
        trial.machines.awaitReady(trial.machines.all());
    }

    /** Flips a bit in every file that matches, and then makes the cluster depend on the damaged node. */
    private static void flipWhileDown(Trial trial, int node, String pattern) throws IOException {
        trial.machines.kill(node);
        List<Path> files = Disks.find(trial.machines.node(node).dataDir(), pattern);
        assertThat(files).as(pattern).isNotEmpty();
        for (Path file : files) {
            trial.note("flip " + Disks.flipBit(file, trial.random));
        }
        trial.recover(node);
        int other = node % 3 + 1;
        trial.machines.kill(other);
        trial.expectService(trial.machines.allBut(other));
        trial.recover(other);
    }
}
