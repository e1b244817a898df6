package clickledger.cluster.members;

import clickledger.core.io.Format;
import clickledger.core.model.Birth;
import clickledger.core.model.KeyRange;
import clickledger.core.model.Partitions;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of the {@link Roster} that says how the click shards have grown, and are to grow.
 *
 * @param births those whose hand-over is finished. They make the {@link ShardMap}
 * @param wantedShards a plan for any more than these is called off
 * @param founded the groups of click shards that are not born yet. They outlive a plan that is called off
 * @param lastPlan the highest number that a plan has had
 */
public record Growth(
        List<Birth> births,
        int wantedShards,
        List<Founded> founded,
        long lastPlan,
        @Nullable Plan plan) {
    public static final int MAX_CLICK_SHARDS_A_NODE = 4;

    static final Growth NONE = new Growth(List.of(), 0, List.of(), 0, null);

    /** Asks the control shard's leader why the plan's last step failed. */
    @Format(value = "roster.ask-growth", since = 3)
    public record AskHindrance() implements Request<Hindrance> {}

    @Format(value = "roster.growth-hindrance", since = 3)
    public record Hindrance(@Nullable String text) {}

    /** A group's first voters, which are logged once. */
    public record Founded(ShardId shard, List<MemberId> voters) {}

    /** The parent is to give the child its keys from {@code border} on. */
    public record Plan(long number, ShardId parent, ShardId child, long border) {
        /**
         * Divides the widest range. It first shares the wanted shards out among the ranges, so that they end up as even as they can. A
         * range that is to become ten gives a tenth. So every child's parent exists already, and all can copy their files at once.
         */
        static Plan toward(int wantedShards, ShardMap map, long number) {
            Map<ShardId, Integer> pieces = new HashMap<>();
            Comparator<ShardId> byPiece =
                    Comparator.comparingLong(shard -> map.rangeOf(shard).size() / pieces.getOrDefault(shard, 1));
            ShardId parent = Collections.max(map.clickShards(), byPiece);
            PriorityQueue<ShardId> widest =
                    new PriorityQueue<>(byPiece.reversed().thenComparingInt(ShardId::index));
            widest.addAll(map.clickShards());
            for (int shards = map.clickShards().size(); shards < wantedShards; shards++) {
                ShardId divided = widest.remove();
                pieces.merge(divided, 2, (before, _) -> before + 1);
                widest.add(divided);
            }
            KeyRange keys = map.rangeOf(parent);
            // Clients route by whole partitions.
            int partitions = (int) (keys.size() / Partitions.firstKey(1));
            return new Plan(
                    number,
                    parent,
                    map.nextClickShard(),
                    keys.end() - Partitions.firstKey(partitions / pieces.getOrDefault(parent, 2)));
        }
    }

    /** The plan, and those that will follow it while the wanted number stays. */
    public List<Plan> forecast(ShardMap present) {
        List<Plan> plans = new ArrayList<>();
        ShardMap map = present;
        for (int shards = map.clickShards().size();
                shards < wantedShards || (plan != null && plans.isEmpty());
                shards++) {
            Plan next = plan != null && plans.isEmpty()
                    ? plan
                    : Plan.toward(
                            wantedShards,
                            map,
                            (plans.isEmpty() ? lastPlan : plans.getLast().number()) + 1);
            plans.add(next);
            map = map.with(List.of(
                    new Birth(next.parent(), next.child(), map.rangeOf(next.parent()), next.border(), 0, 0, 0)));
        }
        return plans;
    }

    public boolean hasFounded(ShardId child) {
        return founded.stream().anyMatch(group -> group.shard().equals(child));
    }

    Growth wanting(int shards) {
        return new Growth(births, shards, founded, lastPlan, plan);
    }

    Growth planning(Plan next) {
        return new Growth(births, wantedShards, founded, next.number(), next);
    }

    Growth founding(List<Founded> more) {
        return new Growth(
                births,
                wantedShards,
                Stream.concat(founded.stream(), more.stream()).toList(),
                lastPlan,
                plan);
    }

    Growth calledOff() {
        return new Growth(births, wantedShards, founded, lastPlan, null);
    }

    Growth finishedWith(ShardMap map) {
        List<Founded> unborn =
                founded.stream().filter(group -> !map.has(group.shard())).toList();
        return new Growth(map.births(), wantedShards, unborn, lastPlan, null);
    }
}
