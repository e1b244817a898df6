package clickledger.cluster.host;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.StallTimer;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.ShardId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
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

    private static final long MAX_STARVING_MS = 2000;

    /** A replica that was left behind counts again once it is this close. */
    private static final long CAUGHT_UP_MS = 2000;

    private final HostServices services;
    private final Set<ShardId> behind = ConcurrentHashMap.newKeySet();
    private Map<ReplicaInstance, Chase> chases = Map.of();

    /** Whether this node can send no clicks or reads to most others. Its replicas still follow, since they answer on another lane. */
    private volatile boolean mute;

    /** A follower can keep up without reading, but its node gives no file and no old row. */
    private volatile boolean readsHang;

    /** A replica's way to an entry that its leader had applied some time ago. */
    static final class Chase {
        final StallTimer headway = new StallTimer(CHECK_MS);
        long goal = -1;
        long tookMs;
        boolean lost;

        void look(long reached, long leadersIndex) {
            // After a fork the shard may go on from a shorter history.
            goal = Math.min(goal, leadersIndex);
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

    void check(List<ReplicaInstance> runs) {
        Map<ShardId, Long> leaders = services.peers().appliedByLeaders();
        Map<ReplicaInstance, Chase> next = new HashMap<>();
        for (ReplicaInstance instance : runs) {
            Chase chase = chases.getOrDefault(instance, new Chase());
            Long leadersIndex = leaders.get(instance.shard);
            if (instance.hasCaughtUp() && !instance.isLeading()) {
                next.put(instance, chase);
                if (leadersIndex != null) {
                    chase.look(Math.min(instance.appliedIndex(), instance.member.acknowledgedIndex()), leadersIndex);
                }
            }
            note(instance, next.containsKey(instance) && chase.lost);
        }
        chases = next;
        checkDataLanes();
        checkReads();
    }

    /** For any thread. */
    ReplicaReport correct(ReplicaReport report) {
        return (mute || readsHang || behind.contains(report.shard())) && !report.leading()
                ? new ReplicaReport(report.shard(), false, false, report.term(), report.appliedIndex(), report.voters())
                : report;
    }

    private void checkReads() {
        if (readsHang != (services.reads().stalledMs() >= MAX_STALL_MS)) {
            readsHang = !readsHang;
            if (readsHang) {
                LOG.warn("this node is not ready: a read of its data disk has waited for {} ms", MAX_STALL_MS);
            } else {
                LOG.info("the data disk answers reads again");
            }
        }
    }

    private void checkDataLanes() {
        Peers peers = services.peers();
        Set<Integer> leaders = new HashSet<>();
        Set<Integer> unheard = new HashSet<>();
        chases.forEach((instance, chase) -> peers.leader(instance.shard).ifPresent(leader -> {
            leaders.add(leader);
            if (chase.headway.stalledMs() >= MAX_STARVING_MS
                    && instance.member.log().lastIndex() < chase.goal) {
                unheard.add(leader);
            }
        }));
        services.incidents().setGetsNoEntries(isMost(unheard, leaders));

        List<Integer> others = peers.directory().members().stream()
                .map(Member::id)
                .filter(node -> node != services.self() && peers.isUp(node))
                .toList();
        List<Integer> silent =
                others.stream().filter(services.transport()::isSilent).toList();
        if (mute != isMost(silent, others)) {
            mute = !mute;
            if (mute) {
                LOG.warn("this node is not ready: no data gets to the nodes {}, though they answer heartbeats", silent);
            } else {
                LOG.info("data gets to the other nodes again");
            }
        }
    }

    /** With only one, the fault may as well be that node's. */
    private static boolean isMost(Collection<Integer> some, Collection<Integer> all) {
        return some.size() > Math.max(1, all.size() / 2);
    }

    private void note(ReplicaInstance instance, boolean lost) {
        if (lost && behind.add(instance.shard)) {
            LOG.warn(
                    "{} has fallen behind its leader: it has entry {}, is known to have stored {}, and has applied {}",
                    instance.shard,
                    instance.member.log().lastIndex(),
                    instance.member.acknowledgedIndex(),
                    instance.appliedIndex());
        } else if (!lost && behind.remove(instance.shard)) {
            LOG.info("{} is no longer behind its leader", instance.shard);
        }
    }
}
