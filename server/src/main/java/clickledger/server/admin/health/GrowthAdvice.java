package clickledger.server.admin.health;

import clickledger.cluster.members.Growth;
import clickledger.cluster.members.Roster;
import clickledger.core.model.Partitions;
import org.jspecify.annotations.Nullable;

/** Says how the click shards are growing, or that they should. */
final class GrowthAdvice {
    private GrowthAdvice() {}

    static @Nullable String of(Survey survey) {
        Roster roster = survey.details().roster();
        if (roster == null) {
            return null;
        }
        int shards = roster.shardMap(survey.progress().spec()).clickShards().size();
        int wanted = roster.growthOrNone().wantedShards();
        Growth.Plan plan = roster.growthOrNone().plan();
        if (wanted > shards) {
            return "at " + shards + " of " + wanted + " click shards"
                    + (plan == null
                            ? ""
                            : "; " + plan.child() + " on nodes " + roster.nodesOf(plan.child()) + " takes ids from "
                                    + plan.parent() + " next")
                    + "; to follow it, run: clickledger nodes wait";
        }
        long nodes = roster.seats().stream()
                .filter(seat -> seat.duty() == Roster.Duty.ACTIVE)
                .limit(Partitions.COUNT)
                .count();
        return nodes > shards
                ? "only " + shards + " of " + nodes
                        + " nodes can lead a click shard; for a higher rate, run: clickledger nodes shards " + nodes
                : null;
    }
}
