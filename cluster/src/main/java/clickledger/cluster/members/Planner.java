package clickledger.cluster.members;

import clickledger.cluster.config.Member;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Makes a change of the roster, and then one plan for all replicas, also those of the click shards that are yet to be born.
 *
 * @param votersByLeader a shard's voters by the word of its leader, or none if no leader is heard
 */
public record Planner(ClusterSpec spec, Function<ShardId, List<Integer>> votersByLeader) {
    public Roster apply(RosterChange change, Roster before) {
        return apply(change, before, Room.UNKNOWN);
    }

    Roster apply(RosterChange change, Roster before, Room room) {
        Roster next = withoutExcessGrowth(before, change.applyTo(before));
        if (!needsPlan(before, next)) {
            return next;
        }
        Set<Integer> resumed = before.resumedBy(next.seats());
        // What takes a change back is planned from where the replicas are, so that it keeps no move that waits for
        // room.
        Roster from = next.replicas() < before.replicas() || !resumed.isEmpty() ? next.asPlaced(votersByLeader) : next;
        List<Growth.Plan> forecast = next.growthOrNone().forecast(next.shardMap(spec));
        Rebalancing rebalancing =
                new Rebalancing(Holders.after(before, next.seats(), next.replicas()), resumed, room, forecast);
        return next.placed(rebalancing.plan(targetsOf(from), next.replicas()));
    }

    /**
     * Gives the node's replicas to those that have told their room, and moves no other. Throws a {@link Refusal} unless all find a place.
     */
    Roster lose(Member node, Roster before, Room room) {
        Roster next = new RosterChange.Assign(node.id(), Roster.Duty.LOST).applyTo(before);
        List<Growth.Plan> forecast = next.growthOrNone().forecast(next.shardMap(spec));
        return next.placed(new Rebalancing(Roster.active(next.seats()), Set.of(), room.withSlack(), forecast)
                .replace(node, next.targets(), votersByLeader));
    }

    /** Shards can't be taken away, so a growth that was meant for more nodes than stay is stopped, not cut to size. */
    private Roster withoutExcessGrowth(Roster before, Roster next) {
        int nodes = Roster.staying(next.seats()).size();
        Growth growth = next.growthOrNone();
        return nodes < Roster.staying(before.seats()).size()
                        && growth.wantedShards() > Growth.MAX_CLICK_SHARDS_A_NODE * nodes
                ? next.with(growth.wanting(next.shardMap(spec).clickShards().size()))
                        .withVersion(next.version())
                : next;
    }

    static boolean needsPlan(Roster before, Roster next) {
        return next.replicas() != before.replicas()
                || !next.seats().equals(before.seats())
                || next.growthOrNone().wantedShards() != before.growthOrNone().wantedShards();
    }

    /** One for each shard that is born, founded or forecast. A new one has no nodes yet. */
    List<Roster.Target> targetsOf(Roster roster) {
        ShardMap map = roster.shardMap(spec);
        Growth growth = roster.growthOrNone();
        Set<ShardId> coming = growth.forecast(map).stream()
                .map(Growth.Plan::child)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        List<Roster.Target> targets = new ArrayList<>();
        for (Roster.Target target : roster.targets()) {
            if (coming.remove(target.shard()) || map.has(target.shard()) || growth.hasFounded(target.shard())) {
                targets.add(target);
            }
        }
        coming.forEach(child -> targets.add(new Roster.Target(child, List.of())));
        return targets;
    }
}
