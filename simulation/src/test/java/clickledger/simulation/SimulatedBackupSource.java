package clickledger.simulation;

import clickledger.cluster.backup.ShardsBackupSource;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.simulation.world.Invariant;
import clickledger.simulation.world.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Traffic and faults go on while the backup waits, and the faults end if they stall it for long. */
final class SimulatedBackupSource extends ShardsBackupSource {
    private static final long STALLED_MS = 20_000;

    private final FaultSchedule schedule;
    private final Scheduler scheduler;
    private final Runnable meanwhile;

    SimulatedBackupSource(FaultSchedule schedule, int days) {
        this(schedule, () -> schedule.work(1, days));
    }

    /** {@code meanwhile} lets time pass between its calls. */
    SimulatedBackupSource(FaultSchedule schedule, Runnable meanwhile) {
        super(schedule.world().spec(), schedule.world().outside());
        this.schedule = schedule;
        this.meanwhile = meanwhile;
        scheduler = schedule.world().scheduler();
    }

    /** Only the choice of the snapshots that stay depends on it, and {@code PruningTest} has that. */
    @Override
    public long leaptMs() {
        return 0;
    }

    @Override
    public long elapsedMs() {
        return scheduler.nowMs();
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

    @Override
    protected List<ShardId> clickShards() {
        return schedule.world().shardMap().clickShards();
    }

    @Override
    protected <R> R once(CompletableFuture<R> call) {
        scheduler.runUntil(call::isDone, Inspector.PATIENCE_MS);
        return switch (call.state()) {
            case SUCCESS -> call.resultNow();
            case FAILED -> throw Refusal.of(call.exceptionNow());
            default -> throw new Refusal(Refusal.Code.UNAVAILABLE, "no answer");
        };
    }

    @Override
    protected <R> R repeated(Supplier<CompletableFuture<R>> call) {
        long startMs = scheduler.nowMs();
        while (true) {
            meanwhile.run();
            try {
                return once(call.get());
            } catch (Refusal refusal) {
                scheduler.trace(() -> "a backup's request is refused: " + refusal.getMessage());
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
