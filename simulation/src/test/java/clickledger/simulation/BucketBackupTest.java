package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Backs up to a bucket that fails and lies. A backup may pause at any of its calls while others run, as a deposed leader's does.
 * Every snapshot must stay whole, and no file may be left for good.
 */
class BucketBackupTest {
    private static final long FIRST_SEED = Long.getLong("simulation.seed", 0);
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 24);
    private static final int DAYS = 4;

    @Test
    void backupsThatOverlapAndFailNeverHarmASnapshot() {
        List<List<String>> failures = Runs.all(
                LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES).boxed().toList(),
                seed -> "-Dsimulation.seed=" + seed + " -Dsimulation.schedules=1",
                seed -> new Run(seed).run());
        assertThat(failures.stream().flatMap(List::stream))
                .anyMatch(failure -> failure.contains("another backup has added a snapshot"))
                .anyMatch(failure -> failure.contains("the bucket doesn't answer"));
    }

    static final class Run {
        private final FaultSchedule schedule;
        private final SplittableRandom random;
        private final SimulatedDisk disk;
        private final BackupFolder folder;
        private final List<String> failures = new ArrayList<>();
        private boolean faulty = true;
        private boolean paused;

        Run(long seed) {
            schedule = new FaultSchedule(seed);
            random = schedule.world().scheduler().random().split();
            disk = new SimulatedDisk(random.split());
            folder = new BackupFolder(new SimulatedBucket(
                    new BackupFolder(disk).store(), this::pause, () -> faulty && random.nextInt(2000) == 0));
        }

        List<String> run() {
            for (int backup = 0; backup < 4; backup++) {
                backUp();
            }
            faulty = false;
            int failed = failures.size();
            for (int backup = 0; backup < 3; backup++) {
                backUp();
            }
            assertThat(failures).hasSize(failed);
            List<String> unneeded = List.copyOf(audit().surplus());
            backUp();
            backUp();
            assertThat(audit().surplus()).noneMatch(unneeded::contains);
            return failures;
        }

        private void pause() {
            if (faulty && !paused && random.nextInt(500) == 0) {
                paused = true;
                for (int others = 1 + random.nextInt(3); others > 0; others--) {
                    backUp();
                }
                paused = false;
            }
        }

        private void backUp() {
            schedule.work(8, DAYS);
            try {
                new Backup(new SimulatedBackupSource(schedule, DAYS), folder, _ -> {})
                        .take(1 + random.nextInt(2), false);
            } catch (IOException | UncheckedIOException | DamagedFileException e) {
                failures.add(e.toString());
            }
            assertThat(audit().lacking()).isSubsetOf(BackupAudit.HISTORY);
        }

        private BackupAudit audit() {
            try {
                return new BackupAudit(disk);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
