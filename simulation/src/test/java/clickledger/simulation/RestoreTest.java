package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.members.RosterKeeper;
import clickledger.core.backup.Snapshot;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.control.ControlReplica;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Disk;
import clickledger.simulation.world.Member;
import clickledger.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Takes the steps of a backup amid traffic and faults. Whenever {@link Snapshot#misfit} lets the result pass, a cluster
 * that starts from it must keep every invariant, through faults of its own.
 */
class RestoreTest {
    private static final int SCHEDULES = Integer.getInteger("simulation.schedules", 100);
    private static final long HOLD_MS = 60_000;
    private static final long TIMEOUT_MS = 2000;
    private static final int DAYS = 4;

    @Test
    void aSnapshotThatFitsGivesAnExactCluster() {
        List<Boolean> fitted =
                Runs.all(LongStream.range(0, SCHEDULES).boxed().toList(), seed -> "seed " + seed, RestoreTest::run);

        System.out.printf(
                "%d of %d snapshots fitted%n",
                fitted.stream().filter(fit -> fit).count(), SCHEDULES);
        assertThat(fitted).as("leader changes spoil some holds, and not all").contains(true, false);
    }

    private static boolean run(long seed) {
        Schedule old = new Schedule(seed);
        old.faults().start();
        old.work(40, DAYS);
        World world = old.world();
        Map<ShardId, Disk> backups = new HashMap<>();
        backups.put(ShardId.CONTROL, backUp(old, ShardId.CONTROL));
        // Half of the schedules go on without faults, so that enough holds last.
        if (seed % 2 == 0) {
            old.faults().heal();
        }
        for (ShardId shard : world.spec().shards(ShardId.Kind.CLICK)) {
            world.outside().callLeader(shard, new HoldBatches(HOLD_MS), TIMEOUT_MS);
        }
        for (ShardId.Kind kind : List.of(ShardId.Kind.LEDGER, ShardId.Kind.CLICK)) {
            world.spec().shards(kind).forEach(shard -> backups.put(shard, backUp(old, shard)));
        }
        Snapshot snapshot = new Snapshot(
                world.spec(),
                world.spec().allShards().stream()
                        .map(shard -> backups.get(shard).checkpoint())
                        .toList(),
                0);
        if (snapshot.misfit().isPresent()) {
            return false;
        }
        Schedule restored = new Schedule(seed);
        for (ShardId shard : world.spec().allShards()) {
            // As in a real restore, the old cluster's nodes don't carry over.
            byte[] state = shard.equals(ShardId.CONTROL)
                    ? ControlReplica.edit(snapshot.of(shard), concerns -> concerns.remove(RosterKeeper.NAME))
                    : snapshot.of(shard).state();
            restored.world().restore(shard, backups.get(shard), state);
        }
        restored.continueFrom(old, snapshot.completeThroughMs());
        restored.run();
        return true;
    }

    /** Traffic goes on while it waits. The faults end if they keep the shard from answering for long. */
    private static Disk backUp(Schedule schedule, ShardId shard) {
        World world = schedule.world();
        long deadlineMs = world.scheduler().nowMs() + Inspector.PATIENCE_MS;
        CompletableFuture<SaveCheckpoint.Logged> logged = null;
        while (true) {
            if (logged == null || logged.isCompletedExceptionally()) {
                logged = world.outside().callLeader(shard, new SaveCheckpoint(), TIMEOUT_MS);
            }
            schedule.work(1, DAYS);
            long index = logged.state() == CompletableFuture.State.SUCCESS
                    ? logged.resultNow().index()
                    : Long.MAX_VALUE;
            Optional<Disk> saved = world.group(shard).members().stream()
                    .map(Member::disk)
                    .filter(disk -> disk.isWhole() && disk.checkpoint().index() >= index)
                    .findFirst();
            if (saved.isPresent()) {
                return saved.get().backUp();
            }
            if (world.scheduler().nowMs() > deadlineMs) {
                schedule.faults().heal();
            }
            assertThat(world.scheduler().nowMs())
                    .as("%s saves a checkpoint", shard)
                    .isLessThan(deadlineMs + Inspector.PATIENCE_MS);
        }
    }
}
