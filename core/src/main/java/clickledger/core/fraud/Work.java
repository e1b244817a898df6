package clickledger.core.fraud;

import clickledger.core.clicks.ids.IdHistory.ClickKey;
import clickledger.core.io.Since;
import clickledger.core.model.ByShard;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a new leader needs to go on with a rule. Voids are logged here before they are sent, so every void that any
 * leader may ever send is either stored or in the outbox.
 *
 * @param step rises with each change of the rule, and so shows a proposal that rests on an older state
 * @param voidsFrom for each click shard, a position before the rule's first void that is not withdrawn; empty until it is known
 * @param outbox for each click shard, the clicks whose voids may not be stored yet; or empty
 * @param reviewed how many of the {@link Review.Asked requests for a review} are answered
 * @param outboxCosts the costs of the outbox's clicks, if the rule's figures count them already
 * @param outboxRound how many voids of each of those clicks the rule itself has withdrawn. Each round has its own verdict ids
 */
record Work(
        long step,
        Pass pass,
        ByShard<Long> voidsFrom,
        ByShard<List<ClickKey>> outbox,
        @Since(1) long reviewed,
        @Since(2) @Nullable ByShard<List<Long>> outboxCosts,
        @Since(4) int outboxRound) {
    Work(long step, Pass pass, ByShard<Long> voidsFrom, ByShard<List<ClickKey>> outbox, long reviewed) {
        this(step, pass, voidsFrom, outbox, reviewed, null, 0);
    }

    Work withVoidsFrom(ByShard<Long> positions) {
        return new Work(step, pass, positions, outbox, reviewed, outboxCosts, outboxRound);
    }

    Work next() {
        return new Work(step + 1, pass, voidsFrom, outbox, reviewed, outboxCosts, outboxRound);
    }

    Work next(Pass newPass, ByShard<Long> newVoidsFrom, ByShard<List<ClickKey>> newOutbox) {
        return new Work(step + 1, newPass, newVoidsFrom, newOutbox, reviewed);
    }

    /** The outbox is stored, and these of its clicks need another void. */
    Work nextRound(ByShard<List<ClickKey>> clicks) {
        return new Work(step + 1, pass, voidsFrom, clicks, reviewed, null, outboxRound + 1);
    }

    /** The next step is the first again, and the rule's voids may be anywhere. */
    Work startedOver(ShardMap map) {
        return next(Pass.beforeFirst(map), Pass.starts(map), ByShard.none());
    }

    Work withReviewed(long times) {
        return new Work(step, pass, voidsFrom, outbox, times, outboxCosts, outboxRound);
    }

    Work withOutboxCosts(@Nullable ByShard<List<Long>> costs) {
        return new Work(step, pass, voidsFrom, outbox, reviewed, costs, outboxRound);
    }

    /** The same for a later map. */
    Work on(ShardMap map) {
        return new Work(
                step,
                pass.on(map),
                voidsFrom.inheritedIn(map),
                byOwner(outbox, map),
                reviewed,
                outboxCosts == null ? null : byOwner(outboxCosts, map),
                outboxRound);
    }

    /** Takes one value for each click of the outbox. */
    private <T> ByShard<List<T>> byOwner(ByShard<List<T>> values, ShardMap map) {
        if (outbox.isEmpty() || outbox.has(map.clickShards().getLast())) {
            return values;
        }
        ByShard<List<T>> cut = ByShard.of(map.clickShards(), _ -> new ArrayList<>());
        for (ShardId shard : outbox.shards(ShardId.Kind.CLICK)) {
            for (int i = 0; i < outbox.get(shard).size(); i++) {
                cut.get(map.clickShardOf(outbox.get(shard).get(i).clickId()))
                        .add(values.get(shard).get(i));
            }
        }
        return cut;
    }
}
