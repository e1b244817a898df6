package clickledger.cluster.time;

import java.util.List;

/**
 * Whether the clicks that a node is offered speak for every click shard. Ids are spread evenly, so one leader's share
 * shows every backlog. But a sender that waits for one shard repeats only that shard's rows, and shows the others nothing.
 */
public final class LeadWatch {
    private final int self;
    private final long settleMs;
    private List<Lead> leads = List.of();
    private long sinceMs;

    /** Who leads a click shard. */
    public record Lead(int node, long term) {}

    LeadWatch(int self, boolean local) {
        this.self = self;
        settleMs = ClockCatchUp.longestUnseenMs(local);
    }

    void note(List<Lead> now, long elapsedMs) {
        if (!now.equals(leads)) {
            leads = now;
            sinceMs = elapsedMs;
        }
    }

    boolean coversEveryShard(long elapsedMs) {
        return elapsedMs - sinceMs >= settleMs && leads.stream().anyMatch(lead -> lead.node() == self);
    }
}
