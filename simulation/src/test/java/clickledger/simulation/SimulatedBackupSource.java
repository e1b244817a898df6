package clickledger.simulation;

import clickledger.cluster.backup.BackupSource;
import clickledger.cluster.files.RemoteReplica;
import clickledger.core.clicks.outbox.HoldBatches;
import clickledger.core.io.FileRef;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Futures;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import clickledger.core.sealing.ListPeriods;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends what the backup routes do. Traffic and faults go on while the backup waits, and the faults end if they stall it for long. */
final class SimulatedBackupSource implements BackupSource {
    private static final long TIMEOUT_MS = 2000;
    private static final long STALLED_MS = 20_000;

    private final Schedule schedule;
    private final Scheduler scheduler;
    private final Shards shards;
    private final Runnable meanwhile;

    SimulatedBackupSource(Schedule schedule, int days) {
        this(schedule, () -> schedule.work(1, days));
    }

    /** {@code meanwhile} lets time pass between its calls. */
    SimulatedBackupSource(Schedule schedule, Runnable meanwhile) {
        this.schedule = schedule;
        this.meanwhile = meanwhile;
        scheduler = schedule.world().scheduler();
        shards = schedule.world().outside();
    }

    @Override
    public ClusterSpec spec() {
        return schedule.world().spec();
    }

    @Override
    public Optional<String> sealHash(int period) {
        return repeated(() -> shards.callLeader(ShardId.CONTROL, new ListPeriods(period, 1), TIMEOUT_MS))
                .periods()
                .stream()
                .findFirst()
                .map(PeriodStatus::seal)
                .map(Seal::hash);
    }

    @Override
    public List<Integer> nodes(ShardId shard) {
        return shards.servingNodes(shard);
    }

    @Override
    public List<Integer> voters(ShardId shard) {
        return shards.votingNodes(shard);
    }

    @Override
    public Optional<Checkpoint> checkpoint(ShardId shard, int node) {
        return once(new RemoteReplica(shards, shard, node).checkpoint());
    }

    @Override
    public long askForCheckpoint(ShardId shard) {
        return repeated(() -> shards.callLeader(shard, new SaveCheckpoint(), TIMEOUT_MS))
                .index();
    }

    @Override
    public byte[] piece(ShardId shard, int node, FileRef file, long offset) throws IOException {
        return once(new RemoteReplica(shards, shard, node).piece(file.name(), file.sizeBytes(), offset))
                .orElseThrow(() -> new IOException("node " + node + " doesn't give it"));
    }

    @Override
    public void hold(Duration time) {
        repeated(() -> Futures.each(
                schedule.world().shardMap().clickShards(),
                shard -> shards.callLeader(shard, new HoldBatches(time.toMillis()), TIMEOUT_MS)));
    }

    /** Only the choice of the snapshots that stay depends on it, and {@code PruningTest} has that. */
    @Override
    public long leaptMs() {
        return 0;
    }

    @Override
    public long earliestNowMs() {
        return schedule.world().wallClockMs();
    }

    @Override
    public boolean await(Duration limit, BooleanSupplier condition) {
        long startMs = scheduler.nowMs();
        while (!condition.getAsBoolean()) {
            if (scheduler.nowMs() - startMs > limit.toMillis()) {
                return false;
            }
            if (scheduler.nowMs() - startMs > STALLED_MS) {
                schedule.faults().heal();
            }
            meanwhile.run();
        }
        return true;
    }

    @Override
    public <R> List<R> forEach(List<ShardId> all, Function<ShardId, R> work) {
        return all.stream().map(work).toList();
    }

    private <R> Optional<R> once(CompletableFuture<R> call) {
        scheduler.runUntil(call::isDone, Inspector.PATIENCE_MS);
        return call.state() == CompletableFuture.State.SUCCESS ? Optional.of(call.resultNow()) : Optional.empty();
    }

    /** As the client repeats a request. */
    private <R> R repeated(Supplier<CompletableFuture<R>> call) {
        long startMs = scheduler.nowMs();
        while (true) {
            meanwhile.run();
            Optional<R> answer = once(call.get());
            if (answer.isPresent()) {
                return answer.get();
            }
            long waitedMs = scheduler.nowMs() - startMs;
            if (waitedMs > STALLED_MS) {
                schedule.faults().heal();
            }
            scheduler.check(
                    waitedMs < STALLED_MS + Inspector.PATIENCE_MS,
                    Invariant.LIVE_AFTER_HEALING,
                    () -> "a backup's request is never answered");
        }
    }
}
