package clickledger.cluster.time;

import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * How far back a node must look to have seen every backlog. Ids are spread evenly, so one leader's share shows them all.
 * But a sender that waits for one shard repeats only that shard's rows, and shows the others nothing.
 */
public final class LeadWatch {
    /**
     * Amid faults, a sender is missed only if the node that takes its request is lost before it can tell of the failure. That
     * would have to happen a dozen times in a row.
     */
    static final long LONG_VIEW_MS = 10 * 60_000;

    private final int self;
    private final long calmViewMs;
    private Leads leads = new Leads(List.of(), false, false);
    private long calmSinceMs;
    private long leadingSinceMs;
    private long toldSinceMs;

    /** Who leads a click shard. */
    public record Lead(ShardId shard, int node, long term) {}

    /**
     * What a node knows of the click shards in one round.
     *
     * @param areWhole whether every click shard's is known, and none can be stale
     * @param failuresAreTold whether heartbeats tell of failed clicks, and no node is known to run out of this one's hearing
     */
    public record Leads(List<Lead> known, boolean areWhole, boolean failuresAreTold) {}

    /** The span in which every sender has shown its backlog, to this node or to one that told it. */
    enum View {
        NONE,
        /** The last {@link #LONG_VIEW_MS}, in which this node has always led some click shard and been told of failures. */
        LONG,
        /** The last {@link ClockCatchUp#longestUnseenMs}, in which no lead has moved and no write has failed. */
        CALM
    }

    LeadWatch(int self, boolean local) {
        this.self = self;
        calmViewMs = ClockCatchUp.longestUnseenMs(local);
    }

    void note(Leads now, long elapsedMs) {
        if (!leads.areWhole() || !now.areWhole() || !now.known().equals(leads.known())) {
            calmSinceMs = elapsedMs;
        }
        if (now.known().stream()
                .noneMatch(lead -> lead.node() == self && leads.known().contains(lead))) {
            leadingSinceMs = elapsedMs;
        }
        if (!leads.failuresAreTold() || !now.failuresAreTold()) {
            toldSinceMs = elapsedMs;
        }
        leads = now;
    }

    void clicksFailed(long elapsedMs) {
        calmSinceMs = elapsedMs;
    }

    /** Whether it has led some click shard all the while that a sender may go unseen. */
    boolean hasWatched(long elapsedMs) {
        return elapsedMs - leadingSinceMs >= calmViewMs
                && leads.known().stream().anyMatch(lead -> lead.node() == self);
    }

    View view(long elapsedMs) {
        if (!hasWatched(elapsedMs)) {
            return View.NONE;
        }
        if (elapsedMs - calmSinceMs >= calmViewMs) {
            return View.CALM;
        }
        return elapsedMs - Math.max(leadingSinceMs, toldSinceMs) >= LONG_VIEW_MS ? View.LONG : View.NONE;
    }
}
