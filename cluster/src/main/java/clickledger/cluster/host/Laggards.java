package clickledger.cluster.host;

import clickledger.cluster.machine.Headway;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds this node's replicas that had caught up, and no longer follow their leaders. An entry counts once it is applied and the
 * leader knows that it is stored, so a hung disk, a stuck loop and a link that fails in one direction all show alike. It runs on
 * the node's loop.
 */
final class Laggards {
    static final long CHECK_MS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(Laggards.class);
    private static final long MAX_STALL_MS = 5000;
    private static final long MAX_LAG_MS = 30_000;

    /** A replica that was left behind counts again once it is this close. */
    private static final long CAUGHT_UP_MS = 2000;

    private final HostServices services;
    private final Set<ShardId> behind = ConcurrentHashMap.newKeySet();
    private Map<ReplicaRun, Chase> chases = Map.of();

    /** A replica's way to an entry that its leader had applied some time ago. */
    private static final class Chase {
        final Headway headway = new Headway(CHECK_MS);
        long goal = -1;
        long tookMs;
        boolean lost;

        void look(long reached, long leadersIndex) {
            headway.look(reached, goal);
            if (reached >= goal) {
                lost &= tookMs >= CAUGHT_UP_MS;
                goal = leadersIndex;
                tookMs = 0;
            } else {
                tookMs += CHECK_MS;
                lost |= headway.stalledMs() >= MAX_STALL_MS || tookMs >= MAX_LAG_MS;
            }
        }
    }

    Laggards(HostServices services) {
        this.services = services;
    }

    void check(List<ReplicaRun> runs) {
        Map<ShardId, Long> leaders = services.peers().appliedByLeaders();
        Map<ReplicaRun, Chase> next = new HashMap<>();
        for (ReplicaRun run : runs) {
            Chase chase = chases.getOrDefault(run, new Chase());
            Long leadersIndex = leaders.get(run.shard);
            if (run.hasCaughtUp() && !run.isLeading()) {
                next.put(run, chase);
                if (leadersIndex != null) {
                    chase.look(Math.min(run.appliedIndex(), run.member.acknowledgedIndex()), leadersIndex);
                }
            }
            note(run, next.containsKey(run) && chase.lost);
        }
        chases = next;
    }

    /** For any thread. */
    ReplicaReport correct(ReplicaReport report) {
        return behind.contains(report.shard()) && !report.leading()
                ? new ReplicaReport(report.shard(), false, false, report.term(), report.appliedIndex(), report.voters())
                : report;
    }

    private void note(ReplicaRun run, boolean lost) {
        if (lost && behind.add(run.shard)) {
            LOG.warn(
                    "{} has fallen behind its leader: it has entry {}, is known to have stored {}, and has applied {}",
                    run.shard,
                    run.member.log().lastIndex(),
                    run.member.acknowledgedIndex(),
                    run.appliedIndex());
        } else if (!lost && behind.remove(run.shard)) {
            LOG.info("{} is no longer behind its leader", run.shard);
        }
    }
}
