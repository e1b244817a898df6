package clickledger.core.clicks;

import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * The click ids that a shard may store. A click that any other shard stored would count again when its retry reached this one.
 *
 * <p>The check when an entry is applied decides. The leader also checks each request, so that one doesn't spoil a joined entry.
 */
record OwnIds(ShardId shard, KeyRange keys) {
    boolean include(String clickId) {
        return keys.contains(Partitions.keyOfClickId(clickId));
    }

    boolean include(AttemptRows row) {
        byte[] text = new byte[ClickIds.MAX_LENGTH];
        while (row.next()) {
            int length = ClickIds.unpack(row.array(), row.start(), text, 0);
            if (!keys.contains(Partitions.keyOfClickId(text, 0, length))) {
                return false;
            }
        }
        return true;
    }

    boolean include(List<Verdict> verdicts) {
        return verdicts.stream().allMatch(verdict -> include(verdict.clickId()));
    }

    boolean include(ClickEntry entry) {
        return include(entry.attempts())
                && entry.writes().verdicts().stream().allMatch(group -> include(group.verdicts()));
    }

    boolean include(ClickEntry.Histories entry) {
        return entry.clickIds().stream().allMatch(this::include);
    }

    Refusal refusal() {
        return new Refusal(
                Refusal.Code.UNAVAILABLE, shard + " stored nothing of a write that holds another shard's click id");
    }
}
