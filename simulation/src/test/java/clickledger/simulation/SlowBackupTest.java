package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.io.FileRef;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedMember;
import clickledger.simulation.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** A backup over a link so slow that the replicas take many checkpoints, and merge its files, while it copies. */
class SlowBackupTest {
    private static final long MINUTE_MS = 60_000;

    /** Together they outlast a lease. */
    private static final int SLOW_PIECES = 4;

    private static final long PIECE_MS = 4 * MINUTE_MS;

    private final FaultSchedule schedule = new FaultSchedule(0, Setup.small(16, false, 200), UnaryOperator.identity());
    private final World world = schedule.world();
    private final List<String> progress = new ArrayList<>();
    private int slowPieces;

    @Test
    void itEndsInOneRoundAndTheReplicasThenDeleteWhatTheyKeptForIt() throws IOException {
        SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
        BackupFolder folder = new BackupFolder(disk);
        BackupSource slow = Interposer.around(
                BackupSource.class, new SimulatedBackupSource(schedule, this::click), (method, _, call) -> {
                    if (method.equals("askForCheckpoint")) {
                        slowPieces = SLOW_PIECES;
                    } else if (method.equals("piece") && slowPieces-- > 0) {
                        moveOn();
                        world.scheduler().runFor(PIECE_MS);
                        moveOn();
                    }
                    return call.get();
                });
        moveOn();

        new Backup(slow, folder, progress::add).take(1, false);

        assertThat(progress).noneMatch(line -> line.contains("again"));
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
        moveOn();
        ShardId ledger = ShardId.ledger(0);
        List<String> copied = folder.read("000001").of(ledger).files().stream()
                .map(FileRef::name)
                .toList();
        for (SimulatedMember member : world.group(ledger).members()) {
            List<String> needed =
                    member.disk().checkpointedFiles().map(FileRef::name).toList();
            assertThat(copied).anyMatch(name -> !needed.contains(name));
            assertThat(member.disk().files().list().stream().filter(copied::contains))
                    .allMatch(needed::contains);
        }
    }

    private void click() {
        schedule.work(4, 0);
    }

    private void moveOn() {
        for (int checkpoints = 0; checkpoints < 4; checkpoints++) {
            click();
            world.scheduler().runFor(3000);
            world.groups().forEach(group -> new Inspector(world).ask(group.shard(), new SaveCheckpoint()));
        }
        world.scheduler().runFor(5000);
    }
}
