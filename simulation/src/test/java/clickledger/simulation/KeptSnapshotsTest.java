package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupLocation;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.blob.BlobStore;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots of which only some list a file, as a run that replicas merge at different times. */
class KeptSnapshotsTest {
    private static final ShardId LEDGER = ShardId.ledger(0);
    private static final String RUN = "passing.run";
    private static final byte[] CONTENT = {1, 2, 3};

    private final FaultSchedule schedule = new FaultSchedule(0);
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
    private final BlobStore bucket = new SimulatedBucket(new BackupFolder(disk).store(), () -> {}, () -> false);

    @Test
    void aDeleteThatArrivesAfterItsFileHasReturnedHarmsNoSnapshot() throws IOException {
        List<String> late = new ArrayList<>();
        BackupFolder folder = new BackupFolder(Interposer.around(BlobStore.class, bucket, (method, arguments, call) -> {
            if (method.equals("delete") && arguments[0].toString().contains(RUN)) {
                late.add(arguments[0].toString());
                return null;
            }
            return call.get();
        }));
        backUp(folder, 1, true);
        backUp(folder, 1, false);
        backUp(folder, 1, true);

        assertThat(late).isNotEmpty();
        for (String key : late) {
            bucket.delete(key);
        }

        assertThat(new BackupAudit(disk).lacking()).isEmpty();
        Restore restore = Restore.of(new BackupFolder(bucket), null, Map.of());
        restore.check(restore.snapshot().shardMap().allShards());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damageThatOnlyAnOlderSnapshotSuffersIsNamedUntilItIsMended(boolean isBucket) throws IOException {
        BackupFolder folder = isBucket ? new BackupFolder(bucket) : new BackupFolder(disk);
        backUp(folder, 9, true);
        assertThat(backUp(folder, 9, false).lostOfOlderSnapshots()).isEmpty();
        String path = disk.paths(".*" + RUN + ".*").getFirst();
        disk.flipBit(path);

        for (int backup = 0; backup < 2; backup++) {
            Backup.Result result = backUp(folder, 9, false);
            assertThat(result.lostOfOlderSnapshots()).isEqualTo(Map.of(path, "000001"));
            assertThat(result.loss(new BackupLocation.Local(Path.of("backups"))).orElseThrow())
                    .contains(path, "Only snapshot 000001");
        }

        disk.replace(path, CONTENT);
        assertThat(backUp(folder, 9, false).lostOfOlderSnapshots()).isEmpty();
    }

    @Test
    @KnownIssue(failsWith = "the files that no snapshot needs")
    void aBackupThatIsOvertakenAndThenCrashesLeavesNoFile() throws IOException {
        BackupFolder folder = new BackupFolder(bucket);
        AtomicBoolean hasCrashed = new AtomicBoolean();
        BackupFolder slow = new BackupFolder(Interposer.around(BlobStore.class, bucket, (method, arguments, call) -> {
            if (hasCrashed.get()) {
                throw new IllegalStateException("crashed");
            }
            if (method.equals("upload") && arguments[0].toString().contains(RUN)) {
                assertThatNoException().isThrownBy(() -> backUpThrice(folder));
                hasCrashed.set(true);
            }
            return call.get();
        }));
        backUp(folder, 1, false);
        assertThatThrownBy(() -> backUp(slow, 1, true)).hasMessageContaining("crashed");
        backUpThrice(folder);

        assertThat(disk.paths(".*" + RUN + ".*"))
                .as("the files that no snapshot needs")
                .isEmpty();
    }

    private void backUpThrice(BackupFolder folder) throws IOException {
        for (int backup = 0; backup < 3; backup++) {
            backUp(folder, 1, false);
        }
    }

    private Backup.Result backUp(BackupFolder folder, int keep, boolean listsTheRun) throws IOException {
        if (folder.snapshots().isEmpty()) {
            schedule.work(8, 4);
        }
        BackupSource plain = new SimulatedBackupSource(
                schedule, () -> schedule.world().scheduler().runFor(100));
        BackupSource source = !listsTheRun
                ? plain
                : Interposer.around(BackupSource.class, plain, (method, arguments, call) -> {
                    if (method.equals("checkpoint") && arguments[0].equals(LEDGER)) {
                        return ((Optional<?>) call.get()).map(real -> withTheRun((Checkpoint) real));
                    }
                    return method.equals("piece") && arguments[2].equals(run()) ? CONTENT : call.get();
                });
        return new Backup(source, folder, _ -> {}).take(keep, false);
    }

    private static Checkpoint withTheRun(Checkpoint real) {
        return new Checkpoint(
                real.index(),
                real.state(),
                Stream.concat(real.files().stream(), Stream.of(run())).toList());
    }

    private static FileRef run() {
        try (FileStore.Sink sink = new MemoryFileStore().create(RUN)) {
            sink.write(CONTENT);
            return sink.finish();
        }
    }
}
