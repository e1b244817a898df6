package clickledger.server.billing;

import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.GetNextSeal;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.PeriodStatus;
import clickledger.core.sealing.Seal;
import clickledger.server.http.NodeServices;
import clickledger.server.http.Problem;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** What this node has learned of seals. A seal may be made anew after a fork, so it asks again now and then. */
public final class SealCache {
    private static final int MAX_KEPT = 400;
    private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** @param answered whether the question that was sent at {@code askedNanos} got an answer */
    private record Known(Seal seal, long askedNanos, boolean answered) {}

    private final NodeServices node;
    private final LongSupplier nanos;
    private final Map<Integer, Known> kept = new ConcurrentHashMap<>();

    public SealCache(NodeServices node) {
        this(node, System::nanoTime);
    }

    SealCache(NodeServices node, LongSupplier nanos) {
        this.node = node;
        this.nanos = nanos;
    }

    /** Fails with 409 until the period is sealed, and with 404 if it is before the first. */
    public CompletableFuture<Seal> of(int period) {
        long nowNanos = nanos.getAsLong();
        Known known = kept.get(period);
        if (known != null
                && nowNanos - known.askedNanos() < FRESH_NANOS
                && (known.answered()
                        || node.shards().votingNodes(ShardId.CONTROL).isEmpty())) {
            return CompletableFuture.completedFuture(known.seal());
        }
        return node.ask(ShardId.CONTROL, new GetPeriod(period)).handle((status, failure) -> {
            if (failure != null) {
                Refusal refusal = Refusal.of(failure);
                Known last = kept.get(period);
                if (last != null && refusal.code() != Refusal.Code.NOT_FOUND) {
                    // Invoices can be read while the control shard is away, and wait for it again once a leader is
                    // heard.
                    kept.replace(period, last, new Known(last.seal(), nowNanos, false));
                    return last.seal();
                }
                kept.remove(period);
                boolean toCome = refusal.code() == Refusal.Code.NOT_FOUND
                        && period >= node.spec().firstPeriod();
                throw toCome ? notSealed(period) : Problem.of(refusal);
            }
            if (status.seal() == null) {
                kept.remove(period);
                throw notSealed(period);
            }
            if (kept.size() >= MAX_KEPT) {
                kept.clear();
            }
            kept.put(period, new Known(status.seal(), nowNanos, true));
            return status.seal();
        });
    }

    /** The period that seals next. Today's is never sealed, so there is one. */
    public CompletableFuture<PeriodStatus> oldestUnsealed(long timeoutMs) {
        return node.shards().callLeader(ShardId.CONTROL, new GetNextSeal(), timeoutMs);
    }

    private static Problem notSealed(int period) {
        return Problem.conflict("period " + BillingCalendar.name(period) + " is not sealed yet");
    }
}
