package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatException;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.backup.Gap;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.tokens.TokenRequests;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the shipping backup a few times amid traffic and faults, while its own machine loses power. Then it restores one of the
 * snapshots that are left. That cluster must hold all that was confirmed before its backup began, and keep every invariant through
 * faults of its own.
 */
class RestoreTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 100);
    private static final int DAYS = 4;

    @Test
    void aRestoredBackupHoldsAllThatWasConfirmedBeforeItAndGivesAnExactCluster() {
        List<Outcome> outcomes = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new Run(seed, false).run());
        int misfits = outcomes.stream().mapToInt(Outcome::misfits).sum();
        int powerCuts = outcomes.stream().mapToInt(Outcome::powerCuts).sum();
        int pruned = outcomes.stream().mapToInt(Outcome::pruned).sum();
        System.out.printf(
                "%d restores: %d rounds did not fit, %d backups lost power, %d snapshots were pruned%n",
                SCHEDULES, misfits, powerCuts, pruned);
        assertThat(misfits).as("leader changes spoil some holds").isPositive();
        assertThat(powerCuts).isPositive();
        assertThat(pruned).isPositive();
    }

    @Test
    void soDoesOneOfAClusterThatIsGrowingAndThatClusterGrowsFurther() {
        List<Outcome> outcomes = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + Math.ceilDiv(SCHEDULES, 8))
                        .boxed()
                        .toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new Run(seed, true).run());
        assertThat(outcomes).anyMatch(outcome -> outcome.births() > 0);
    }

    @Test
    void aBackupThatHasNoRoomStillDropsTheSnapshotsThatAreNotToBeKept() throws IOException {
        FaultSchedule schedule = new FaultSchedule(0);
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
        BackupFolder folder = new BackupFolder(disk);
        for (int night = 0; night < 3; night++) {
            schedule.work(20, DAYS);
            new Backup(new SimulatedBackupSource(schedule, DAYS), folder, _ -> {}).take(3, false);
        }
        disk.setFull(true);

        assertThatException()
                .isThrownBy(
                        () -> new Backup(new SimulatedBackupSource(schedule, DAYS), folder, _ -> {}).take(1, false));

        assertThat(folder.snapshots()).containsExactly("000003");
        BackupAudit audit = new BackupAudit(disk);
        assertThat(audit.lacking()).isEmpty();
        assertThat(audit.surplus()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"000001.snapshot", "000002.snapshot"})
    void aReadThatFailsCostsNoSnapshot(String unreadable) throws IOException {
        FaultSchedule schedule = new FaultSchedule(0);
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
        BackupFolder folder = new BackupFolder(disk);
        for (int night = 0; night < 2; night++) {
            schedule.work(20, DAYS);
            new Backup(new SimulatedBackupSource(schedule, DAYS), folder, _ -> {}).take(3, false);
        }
        disk.makeUnreadable(unreadable);

        assertThatException()
                .isThrownBy(() -> new Backup(new SimulatedBackupSource(schedule, DAYS), folder, _ -> {}).take(3, false))
                .withMessageContainingAll(unreadable, "nothing was pruned");

        disk.mendSectors();
        assertThat(folder.snapshots()).containsExactly("000001", "000002", "000003");
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    record Outcome(int misfits, int powerCuts, int pruned, int births) {}

    static final class Run {
        private final long seed;
        private final boolean grows;
        private final FaultSchedule old;
        private final Scheduler scheduler;
        private final SplittableRandom random;
        private final SimulatedDisk disk;
        private final BackupFolder folder;
        private final int keep;

        /** By snapshot, what had been confirmed when its backup began. */
        private final Map<String, FaultSchedule.Confirmed> confirmedBefore = new HashMap<>();

        private int misfits;
        private int powerCuts;

        Run(long seed, boolean grows) {
            this.grows = grows;
            this.seed = seed;
            old = new FaultSchedule(seed);
            scheduler = old.world().scheduler();
            random = scheduler.random().split();
            disk = new SimulatedDisk(random.split());
            folder = new BackupFolder(disk);
            keep = 1 + random.nextInt(2);
        }

        Run withBudgets() {
            old.withBudgets();
            return this;
        }

        Outcome run() {
            try {
                old.faults().start();
                if (grows) {
                    new GrowthOperator(old.world()).start();
                }
                for (int backups = 1 + random.nextInt(3); backups > 0; backups--) {
                    old.work(20, DAYS);
                    backUpUntilItSucceeds();
                }
                List<String> left = folder.snapshots();
                int births = restore(left.get(random.nextInt(left.size())));
                return new Outcome(misfits, powerCuts, confirmedBefore.size() - left.size(), births);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Faults may make a backup give up, but not once they are over. */
        private void backUpUntilItSucceeds() throws IOException {
            boolean healed = false;
            while (true) {
                FaultSchedule.Confirmed confirmed = old.confirmed();
                disk.cutPowerAtStep(random.nextInt(3) == 0 ? 1 + random.nextInt(150) : 0);
                boolean finished = false;
                try {
                    new Backup(new SimulatedBackupSource(old, DAYS), folder, this::note)
                            .take(keep, random.nextInt(8) == 0);
                    finished = true;
                } catch (SimulatedDisk.PowerCut _) {
                    powerCuts++;
                } catch (IOException gaveUp) {
                    scheduler.check(!healed, Invariant.LIVE_AFTER_HEALING, () -> "a backup fails: " + gaveUp);
                    old.faults().heal();
                    old.faults().awaitRecovery();
                    healed = true;
                }
                disk.powerOn();
                folder.snapshots().forEach(name -> confirmedBefore.putIfAbsent(name, confirmed));
                audit(finished);
                if (finished) {
                    return;
                }
            }
        }

        private void note(String progress) {
            scheduler.trace(() -> "the backup says: " + progress);
            misfits += progress.contains("stands at batch") ? 1 : 0;
        }

        private void audit(boolean finished) throws IOException {
            BackupAudit audit = new BackupAudit(disk);
            Set<String> lacking = new TreeSet<>(audit.lacking());
            if (!finished) {
                // It is written after the snapshot, and the power may fail between the two.
                lacking.remove(BackupAudit.HISTORY);
            }
            scheduler.check(lacking.isEmpty(), Invariant.BACKUP_IS_WHOLE, () -> "the snapshots lack " + lacking);
            Set<String> surplus = finished ? audit.surplus() : Set.of();
            scheduler.check(surplus.isEmpty(), Invariant.BACKUP_IS_WHOLE, () -> "no snapshot needs " + surplus);
        }

        /** Gives how many shards had been born by the snapshot. */
        private int restore(String name) throws IOException {
            Restore restore = Restore.of(folder, name, Map.of());
            long throughMs = restore.snapshot().completeThroughMs();
            FaultSchedule restored = new FaultSchedule(
                    seed, Setup.draw(seed).withSpec(restore.snapshot().spec()), UnaryOperator.identity());
            restored.world().restore(restore);
            restored.continueFrom(old, throughMs, confirmedBefore.get(name));
            accept(restored.world(), new Gap.Accept(throughMs, "test"));
            accept(restored.world(), new TokenRequests.AcceptRestored("test"));
            if (grows) {
                GrowthOperator operator = new GrowthOperator(restored.world());
                operator.want(1);
                operator.awaitEnd();
            }
            restored.run();
            return restore.snapshot().shardMap().version();
        }
    }

    static void accept(World world, Request<?> acceptance) {
        var _ = world.outside().callLeader(ShardId.CONTROL, acceptance, 2000).exceptionally(_ -> {
            world.scheduler().after(500, () -> accept(world, acceptance));
            return null;
        });
    }
}
