package clickledger.core.time;

import clickledger.core.io.Format;
import clickledger.core.io.Wire;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Concern;
import clickledger.core.replica.ControlContext;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.OfKeys;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time. A manual time is logged here first and then handed to each click shard until it has it, so that
 * a request that fails half-way leaves no shard behind for good.
 */
public final class ClusterClock implements Concern {
    /** The manual time, as it is logged and saved. */
    @Format("time.manual")
    public record Time(long nowMs) {}

    private static final long HAND_ON_TIMEOUT_MS = 3000;
    private static final long RETRY_MS = 500;

    /** Every period that a jump passes must be sealed, so a slip of the finger must not ask for millions. */
    private static final long MAX_JUMP_MS = 3660 * 86_400_000L;

    private final ControlContext control;
    private final ReplicaContext replica;
    private long manualMs;
    private boolean leading;
    private boolean retryPlanned;

    public ClusterClock(ControlContext control, byte @Nullable [] saved) {
        this.control = control;
        this.replica = control.replica();
        this.manualMs = saved == null
                ? replica.spec().createdAtMs()
                : Wire.decode(saved, Time.class).nowMs();
    }

    /** Empty while this node's clock can't be trusted. Never use it while applying an entry. */
    public OptionalLong nowMs() {
        return replica.spec().manualClock() ? OptionalLong.of(manualMs) : replica.trustedNowMs();
    }

    /** The time, for answering a request. */
    public long nowMsOrRefuse() {
        return nowMs().orElseThrow(() ->
                new Refusal(Refusal.Code.UNAVAILABLE, "the control leader's clock differs from the other nodes'"));
    }

    /** The latest that the time may be in the world. After an outage or a restore, the cluster time is behind that. */
    public long worldMsOrRefuse() {
        // In this order, a leap between the two can only make the sum later.
        return lagMs() + nowMsOrRefuse();
    }

    public long lagMs() {
        return replica.spec().manualClock() ? 0 : replica.clockLagMs();
    }

    @Override
    public Object apply(Object entry) {
        manualMs = Math.max(manualMs, ((Time) entry).nowMs());
        return Done.DONE;
    }

    @Override
    public byte[] state() {
        return Wire.encode(new Time(manualMs));
    }

    @Override
    public @Nullable CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case GetClusterTime _ -> control.read(() -> new GetClusterTime.Now(nowMsOrRefuse()));
            case SetClock(long nowMs) -> replica.readBarrier().thenCompose(_ -> set(nowMs));
            default -> null;
        };
    }

    @Override
    public void leadershipChanged(boolean nowLeading) {
        leading = nowLeading;
        if (leading && replica.spec().manualClock()) {
            Futures.mayBeRefused(handOn());
        }
    }

    private CompletableFuture<Done> set(long nowMs) {
        if (!replica.spec().manualClock()) {
            throw new Refusal(Refusal.Code.CONFLICT, "this cluster runs on the real clock");
        }
        if (nowMs < manualMs || nowMs > manualMs + MAX_JUMP_MS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "the clock moves forward only, by ten years at most, and it is " + Instant.ofEpochMilli(manualMs));
        }
        return control.propose(new Time(nowMs)).thenCompose(_ -> handOn()).thenApply(_ -> Done.DONE);
    }

    private CompletableFuture<?> handOn() {
        ShardMap map = replica.shardMap();
        return Futures.each(map.clickShards(), shard -> handTo(map, shard));
    }

    private CompletableFuture<Done> handTo(ShardMap map, ShardId shard) {
        return replica.shards()
                .callLeader(shard, OfKeys.in(map, shard, new AdvanceClock(manualMs)), HAND_ON_TIMEOUT_MS)
                .exceptionally(failure -> {
                    planRetry();
                    throw new Refusal(
                            Refusal.Code.UNAVAILABLE,
                            shard + " doesn't have the time yet: "
                                    + Refusal.of(failure).getMessage());
                });
    }

    private void planRetry() {
        if (!retryPlanned) {
            retryPlanned = true;
            replica.loop().schedule(RETRY_MS, () -> {
                retryPlanned = false;
                if (leading) {
                    Futures.mayBeRefused(handOn());
                }
            });
        }
    }
}
