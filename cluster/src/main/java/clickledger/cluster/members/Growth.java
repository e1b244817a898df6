package clickledger.cluster.members;

import clickledger.core.io.Format;
import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link Roster} that says how the click shards have grown, and are to grow.
 *
 * @param births those whose hand-over is finished. They make the {@link ShardMap}
 * @param wantedShards a plan for any more than these is called off
 * @param founders the first voters of the next click shard, once they are logged. They outlive a plan that is called off
 * @param lastPlan the highest number that a plan has had
 */
public record Growth(
        List<Birth> births,
        int wantedShards,
        List<MemberId> founders,
        long lastPlan,
        @Nullable Plan plan) {
    static final Growth NONE = new Growth(List.of(), 0, List.of(), 0, null);

    /** Asks the control shard's leader why the plan's last step failed. */
    @Format(value = "roster.ask-growth", since = 3)
    public record AskHindrance() implements Request<Hindrance> {}

    @Format(value = "roster.growth-hindrance", since = 3)
    public record Hindrance(@Nullable String text) {}

    /** The parent is to give the child its keys from {@code border} on. */
    public record Plan(long number, ShardId parent, ShardId child, long border) {
        /**
         * Divides the widest range. It first shares the wanted shards out among the ranges, so that they end up as even as they can: a
         * range that is to become ten is halved, and one that is to become three gives a third.
         */
        static Plan toward(int wantedShards, ShardMap map, long number) {
            Map<ShardId, Integer> pieces = new HashMap<>();
            Comparator<ShardId> byPiece =
                    Comparator.comparingLong(shard -> map.rangeOf(shard).size() / pieces.getOrDefault(shard, 1));
            ShardId parent = Collections.max(map.clickShards(), byPiece);
            for (int shards = map.clickShards().size(); shards < wantedShards; shards++) {
                pieces.merge(Collections.max(map.clickShards(), byPiece), 2, (before, _) -> before + 1);
            }
            int ofParent = pieces.getOrDefault(parent, 2);
            KeyRange keys = map.rangeOf(parent);
            // Clients route by whole partitions.
            int partitions = (int) (keys.size() / Partitions.firstKey(1));
            return new Plan(
                    number,
                    parent,
                    map.nextClickShard(),
                    keys.end() - Partitions.firstKey(partitions * (ofParent / 2) / ofParent));
        }
    }

    Growth wanting(int shards) {
        return new Growth(births, shards, founders, lastPlan, plan);
    }

    Growth planning(Plan next) {
        return new Growth(births, wantedShards, founders, next.number(), next);
    }

    Growth foundedBy(List<MemberId> voters) {
        return new Growth(births, wantedShards, voters, lastPlan, plan);
    }

    Growth calledOff() {
        return new Growth(births, wantedShards, founders, lastPlan, null);
    }

    Growth finishedWith(ShardMap map) {
        return new Growth(map.births(), wantedShards, List.of(), lastPlan, null);
    }
}
