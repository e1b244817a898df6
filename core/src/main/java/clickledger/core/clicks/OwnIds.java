package clickledger.core.clicks;

import clickledger.core.clicks.growth.Ownership;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * The click ids that a shard may store. A click that any other shard stored would count again when its retry reached this one.
 *
 * <p>The check when an entry is applied decides. The leader also checks each request, so that one doesn't spoil a joined entry.
 */
record OwnIds(ShardId shard, Ownership ownership) {
    boolean include(String clickId) {
        return ownership.keys().containsClickId(clickId);
    }

    boolean include(AttemptRows row) {
        KeyRange keys = ownership.keys();
        int[] starts = new int[AttemptColumns.CAPACITY];
        for (int run = row.nextRun(starts.length); run > 0; run = row.nextRun(starts.length)) {
            row.readStarts(starts, 0);
            for (int i = 0; i < run; i++) {
                if (!keys.contains(Partitions.keyOfPackedId(row.array(), starts[i]))) {
                    return false;
                }
            }
        }
        return true;
    }

    boolean include(List<FraudVerdict> verdicts) {
        return verdicts.stream().allMatch(verdict -> include(verdict.clickId()));
    }

    boolean include(ClickEntry entry) {
        return include(entry.attempts())
                && entry.writes().verdicts().stream().allMatch(group -> include(group.verdicts()));
    }

    /** A mend counts nothing. It may be of any id in the shard's history, since the recount's digests cover all those. */
    boolean include(ClickEntry.Histories entry) {
        return entry.clickIds().stream().allMatch(ownership.firstKeys()::containsClickId);
    }

    Refusal refusal() {
        return new Refusal(
                ownership.births().isEmpty() ? Refusal.Code.UNAVAILABLE : Refusal.Code.MOVED,
                shard + " stored nothing of a write that holds another shard's click id");
    }
}
