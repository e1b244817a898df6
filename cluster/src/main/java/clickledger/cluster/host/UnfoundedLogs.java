package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.life.Event;
import clickledger.cluster.members.RosterChange;
import clickledger.core.replica.Futures;
import clickledger.core.replica.ShardId;
import java.util.Collection;
import java.util.List;

/** Deletes the empty logs of a growth that was stopped before its founders were logged. Such a group never has a leader to dismiss them. */
final class UnfoundedLogs {
    /** Longer than founders are gathered for, so that a node which has just restarted is in no list that may yet be logged. */
    static final long CHECK_MS = 5000;

    private static final long TIMEOUT_MS = 2000;

    private UnfoundedLogs() {}

    /** It asks the control leader, since this node's roster may be from before the growth. On the node's loop. */
    static void check(HostServices services, Collection<ReplicaKeeper> keepers) {
        List<ReplicaKeeper> empty = keepers.stream()
                .filter(keeper -> !services.shardMap().has(keeper.shard) && isEmpty(keeper))
                .toList();
        if (!empty.isEmpty()) {
            Futures.mayBeRefused(services.loop()
                    .adopt(services.shards().callLeader(ShardId.CONTROL, new RosterChange.Read(), TIMEOUT_MS))
                    .thenAccept(roster -> empty.stream()
                            .filter(keeper -> isEmpty(keeper)
                                    && roster.targets().stream()
                                            .noneMatch(target -> target.shard().equals(keeper.shard)))
                            .forEach(keeper -> keeper.on(new Event.Unwanted()))));
        }
    }

    private static boolean isEmpty(ReplicaKeeper keeper) {
        RaftMember member = keeper.member();
        return member != null
                && member.log().lastIndex() < 0
                && keeper.folder.checkpoint() == null
                && !keeper.folder.hasDamagedCheckpoint();
    }
}
