package clickledger.cluster.backup;

import clickledger.cluster.machine.Waits;
import clickledger.cluster.time.ClockStatus;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** For the backups that a node takes. Any call throws a {@link CancellationException} once that is no longer its duty. */
public final class NodeBackupSource extends ShardsBackupSource {
    private static final Duration FAILOVER_LIMIT = Duration.ofSeconds(15);
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final int MAX_SHARDS_AT_ONCE = 4;

    private final int self;
    private final BooleanSupplier isOnDuty;

    public NodeBackupSource(ClusterSpec spec, Shards shards, int self, BooleanSupplier isOnDuty) {
        super(spec, shards);
        this.self = self;
        this.isOnDuty = isOnDuty;
    }

    @Override
    protected <R> R once(CompletableFuture<R> call) {
        requireDuty();
        try {
            return Waits.result(call);
        } catch (CompletionException e) {
            throw Refusal.of(e);
        }
    }

    @Override
    protected <R> R repeated(Supplier<CompletableFuture<R>> call) {
        long endNs = System.nanoTime() + FAILOVER_LIMIT.toNanos();
        while (true) {
            try {
                return once(call.get());
            } catch (Refusal refusal) {
                if (!pausesBefore(endNs)) {
                    throw refusal;
                }
            }
        }
    }

    @Override
    public long leaptMs() {
        return clock().leaptMs();
    }

    @Override
    public long earliestNowMs() {
        ClockStatus clock = clock();
        return Math.min(clock.wallMs(), Objects.requireNonNullElse(clock.nowMs(), Long.MAX_VALUE));
    }

    @Override
    public boolean await(Duration limit, BooleanSupplier condition) {
        long endNs = System.nanoTime() + limit.toNanos();
        while (!condition.getAsBoolean()) {
            if (!pausesBefore(endNs)) {
                return false;
            }
        }
        return true;
    }

    /** A checkpoint rolls a segment. Clicks would feel it if most shards wrote theirs together. */
    @Override
    public <R> List<R> forEach(List<ShardId> all, Function<ShardId, R> work) {
        int atOnce = Math.clamp(all.size() / MAX_SHARDS_AT_ONCE, 1, MAX_SHARDS_AT_ONCE);
        return all.stream().gather(Gatherers.mapConcurrent(atOnce, work)).toList();
    }

    private ClockStatus clock() {
        return repeated(() -> shards.callNode(self, new ClockStatus.Read(), TIMEOUT_MS));
    }

    private boolean pausesBefore(long endNs) {
        requireDuty();
        LockSupport.parkNanos(PAUSE.toNanos());
        return System.nanoTime() - endNs < 0;
    }

    private void requireDuty() {
        if (!isOnDuty.getAsBoolean() || Thread.currentThread().isInterrupted()) {
            throw new CancellationException("this node no longer takes the backups");
        }
    }
}
