package clickledger.core.ledger.publish;

import static clickledger.core.ledger.Sums.AD;
import static clickledger.core.ledger.Sums.ADVERTISER;
import static clickledger.core.ledger.Sums.COST;
import static clickledger.core.ledger.Sums.COUNT;
import static clickledger.core.ledger.Sums.SLICE;

import clickledger.core.ledger.Sums;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.replica.ShardId;

/**
 * The deltas that a click shard can have sent to this ledger shard by a publish. The recount could never correct another, or not for
 * years, so the publish leaves it out. The recount then adds what it should have been.
 *
 * @param lastPeriod the latest that they can be billed to
 */
public record PossibleDeltas(KeyRange keys, int lastPeriod) {
    /** A click may be a little early, and so belong to the next day. */
    public static PossibleDeltas of(ClusterSpec spec, ShardId shard, Draft draft) {
        return new PossibleDeltas(
                spec.initialMap().rangeOf(shard),
                Math.max(draft.period(), spec.calendar().periodOf(draft.recordedAtMs()) + 1));
    }

    /** Whether they include the {@link Sums sum} that starts there. */
    boolean include(long[] sums, int at) {
        long advertiserId = sums[at + ADVERTISER];
        long slice = sums[at + SLICE];
        return advertiserId > 0
                && sums[at + AD] > 0
                && (sums[at + COUNT] | sums[at + COST]) >= 0
                && Sums.minuteOf(slice) > 0
                && Sums.periodOf(slice) <= lastPeriod
                && keys.contains(Partitions.keyOfAdvertiser(advertiserId));
    }
}
