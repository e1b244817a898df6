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

/** What this node has learned of seals. A seal never changes, so the control shard is asked for each only once. */
public final class SealCache {
    private static final int MAX_KEPT = 400;

    private final NodeServices node;
    private final Map<Integer, Seal> kept = new ConcurrentHashMap<>();

    public SealCache(NodeServices node) {
        this.node = node;
    }

    /** Fails with 409 until the period is sealed, and with 404 if it is before the first. */
    public CompletableFuture<Seal> of(int period) {
        Seal known = kept.get(period);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return node.ask(ShardId.CONTROL, new GetPeriod(period)).handle((status, failure) -> {
            if (failure != null) {
                Refusal refusal = Refusal.of(failure);
                boolean toCome = refusal.code() == Refusal.Code.NOT_FOUND
                        && period >= node.spec().firstPeriod();
                throw toCome ? notSealed(period) : Problem.of(refusal);
            }
            if (status.seal() == null) {
                throw notSealed(period);
            }
            if (kept.size() >= MAX_KEPT) {
                kept.clear();
            }
            kept.put(period, status.seal());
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
