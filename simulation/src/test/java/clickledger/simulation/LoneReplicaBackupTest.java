package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.cluster.backup.Backup;
import clickledger.cluster.backup.BackupAudit;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Interposer;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import clickledger.testkit.KnownIssue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One node of three is down, and another votes in a shard but can't start its replica of it. */
class LoneReplicaBackupTest {
    private static final long MINUTE_MS = 60_000;

    enum Start {
        FAILS,
        HALTS,
        HANGS
    }

    private ShardId broken;
    private Start start;
    private Instant completeThrough = Instant.EPOCH;

    private final FaultSchedule schedule = new FaultSchedule(
            0, Setup.small(16, false, 200), real -> (context, checkpoint) -> open(real, context, checkpoint));
    private final World world = schedule.world();
    private final SimulatedNode down = world.node(2);
    private final SimulatedNode voter = world.node(3);
    private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(0));
    private final BackupFolder folder = new BackupFolder(disk);

    @ParameterizedTest
    @EnumSource(names = {"FAILS", "HALTS"})
    void noBackupWaitsForALedgerReplicaWhoseStart(Start how) throws IOException {
        leaveAlone(ShardId.ledger(0), how);

        assertTakesANewerSnapshot();
        assertTakesANewerSnapshot();
    }

    @Test
    void norForOneThatHasBeenStartingForTenMinutes() throws IOException {
        leaveAlone(ShardId.ledger(0), Start.HANGS);
        world.scheduler().runFor(10 * MINUTE_MS);

        assertTakesANewerSnapshot();
        assertTakesANewerSnapshot();
    }

    @Test
    @KnownIssue(failsWith = "no replica of click-0 has saved its checkpoint")
    void aClickReplicaThatServesAloneGivesTheClicksThatItConfirms() throws IOException {
        leaveAlone(ShardId.click(0), Start.FAILS);

        assertTakesANewerSnapshot();
    }

    @Test
    void backupsGoOnOnceASecondClickReplicaServes() throws IOException {
        leaveAlone(ShardId.click(0), Start.FAILS);
        assertThatThrownBy(this::backUp).hasMessageContaining("nodes [1] serve it");
        assertThat(folder.snapshots()).hasSize(1);

        down.start();

        assertTakesANewerSnapshot();
    }

    private void leaveAlone(ShardId shard, Start how) throws IOException {
        assertTakesANewerSnapshot();
        voter.noteWrongState();
        voter.kill();
        broken = shard;
        start = how;
        schedule.sendThenSkip(8, MINUTE_MS);
        voter.start();
        world.scheduler().runFor(20_000);
        // Too few to end a segment, so they are confirmed but in no archive file.
        schedule.sendThenSkip(4, MINUTE_MS);
        down.kill();
        world.scheduler().runFor(10_000);
        assertThat(world.outside().servingNodes(shard)).containsExactly(1);
    }

    private Replica open(Replica.Factory real, ReplicaContext context, Checkpoint checkpoint) {
        if (!context.shard().equals(broken) || context.node() != voter.id()) {
            return real.open(context, checkpoint);
        }
        return switch (start) {
            case FAILS -> throw new UncheckedIOException(new IOException("planted"));
            case HALTS -> real.open(context, new Checkpoint(checkpoint.index(), new byte[] {1}, checkpoint.files()));
            case HANGS -> Interposer.wrap(Replica.class, real.open(context, checkpoint), "isCongested", (_, _) -> true);
        };
    }

    private void assertTakesANewerSnapshot() throws IOException {
        schedule.sendThenSkip(1, MINUTE_MS);
        Instant before = completeThrough;

        completeThrough = Instant.parse(backUp().completeThrough());

        assertThat(completeThrough).isAfter(before);
        assertThat(new BackupAudit(disk).lacking()).isEmpty();
    }

    /** The plain source would start the dead node after a while. */
    private Backup.Result backUp() throws IOException {
        BackupSource plain =
                new SimulatedBackupSource(schedule, () -> world.scheduler().runFor(100));
        BackupSource source = Interposer.around(
                BackupSource.class,
                plain,
                (method, arguments, call) -> method.equals("await")
                        ? await((Duration) arguments[0], (BooleanSupplier) arguments[1])
                        : call.get());
        boolean wasRunning = down.running();
        Backup.Result result = new Backup(source, folder, _ -> {}).take(3, false);
        assertThat(down.running()).isEqualTo(wasRunning);
        return result;
    }

    private boolean await(Duration limit, BooleanSupplier condition) {
        long endMs = world.scheduler().nowMs() + limit.toMillis();
        while (!condition.getAsBoolean()) {
            if (world.scheduler().nowMs() >= endMs) {
                return false;
            }
            world.scheduler().runFor(500);
        }
        return true;
    }
}
