package clickledger.cluster.members;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Map;

/** Changes rosters as a control leader does that hears no other leader. */
public final class Plans {
    private Plans() {}

    /** For a cluster that has never grown. */
    public static Roster make(RosterChange change, Roster roster) {
        return plannerOf(roster).apply(change, roster);
    }

    static Planner plannerOf(Roster roster) {
        long shards = roster.targets().stream()
                .takeWhile(target -> target.shard().kind() == ShardId.Kind.CLICK)
                .count();
        long ledgers = roster.targets().stream()
                .filter(target -> target.shard().kind() == ShardId.Kind.LEDGER)
                .count();
        Settings settings = new Settings(
                Map.of("shards", "" + shards, "ledger.shards", "" + ledgers, "replicas", "1"), Setting.OF_CLUSTER);
        return new Planner(
                ClusterDefinition.create(settings, roster.members(), null, new byte[0], true)
                        .spec(),
                _ -> List.of());
    }
}
