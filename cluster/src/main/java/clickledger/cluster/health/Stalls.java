package clickledger.cluster.health;

import static clickledger.cluster.health.NodeHealth.LOOK_MS;

import clickledger.cluster.machine.StallTimer;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds what stands still on this node. That needs no comparison with others, unlike {@link Slowness}. Looks go in, and findings come
 * out. Time is counted in looks, so a pause of the whole process is no stall.
 */
final class Stalls {
    /** A disk on which a read or a write of the log has waited this long has stalled. */
    private static final long STALL_MS = 500;

    /** How much longer than a disk one task of a replica may take, since it may have to wait for a core. */
    private static final long TASK_ALLOWANCE_MS = 1000;

    /** For work off a replica's loop, which runs on threads that give way to others. */
    private static final long HUNG_WORK_MS = 3000;

    /** A follower can keep up without reading, but its node then gives no file and no old row. */
    private static final long HUNG_DISK_MS = 5000;

    private static final long STARVING_MS = 2000;
    private static final long UNFIT_AFTER_STALL_MS = 10_000;

    /**
     * One look at the node.
     *
     * @param readWaitMs for how long a trial read of the data disk has waited
     * @param silentPeers how many of the {@code peersUp} no data gets to
     */
    record Look(
            List<Vitals> replicas,
            long readWaitMs,
            Map<ShardId, Long> appliedByLeaders,
            Function<ShardId, OptionalInt> leaders,
            int silentPeers,
            int peersUp) {}

    private static final class Watched {
        final StallTimer tasks = new StallTimer(LOOK_MS);
        final StallTimer reading = new StallTimer(LOOK_MS);
        final StallTimer applying = new StallTimer(LOOK_MS);
        Chase chase = new Chase();
        long standingMs;
        String stall = "";
        long unfitForMs;

        void note(String what) {
            stall = what;
            unfitForMs = UNFIT_AFTER_STALL_MS;
        }
    }

    private Map<ShardId, Watched> watched = Map.of();
    private boolean aReadHangs;
    private boolean diskHangs;
    private boolean getsNoEntries;
    private boolean mute;

    void take(Look look) {
        Map<ShardId, Watched> next = new HashMap<>();
        Set<Integer> leaders = new HashSet<>();
        Set<Integer> unheard = new HashSet<>();
        for (Vitals vitals : look.replicas()) {
            Watched replica = watched.containsKey(vitals.shard()) ? watched.get(vitals.shard()) : new Watched();
            next.put(vitals.shard(), replica);
            time(replica, vitals, look.readWaitMs());
            Vitals.Work work = vitals.work();
            if (work == null || !work.hasCaughtUp() || work.leads()) {
                replica.chase = new Chase();
                continue;
            }
            Long leadersIndex = look.appliedByLeaders().get(vitals.shard());
            if (leadersIndex != null) {
                // So a hung disk, a stuck loop and a link that fails in one direction all show alike.
                replica.chase.look(Math.min(work.appliedIndex(), vitals.acknowledgedIndex()), leadersIndex);
            }
            look.leaders().apply(vitals.shard()).ifPresent(leader -> {
                leaders.add(leader);
                if (replica.chase.starvedMs(vitals.lastIndex()) >= STARVING_MS) {
                    unheard.add(leader);
                }
            });
        }
        watched = next;
        aReadHangs = watched.values().stream().anyMatch(replica -> replica.reading.stalledMs() >= HUNG_WORK_MS);
        diskHangs = look.readWaitMs() >= HUNG_DISK_MS;
        getsNoEntries = isMost(unheard.size(), leaders.size());
        mute = isMost(look.silentPeers(), look.peersUp());
    }

    /** Takes note of a stall that only the shard's leader can see. */
    void note(ShardId shard, String what) {
        Watched replica = watched.get(shard);
        if (replica != null) {
            replica.note(what);
        }
    }

    /** Why the replica would be of no use as a leader. */
    @Nullable
    String of(ShardId shard) {
        Watched replica = watched.get(shard);
        if (replica != null && replica.unfitForMs > 0) {
            return replica.stall;
        }
        return getsNoEntries ? ofNode() : null;
    }

    /** What stands still for all of the node's replicas. */
    @Nullable
    String ofNode() {
        if (getsNoEntries) {
            return "no entries reach it, so nor will clicks";
        }
        return diskHangs || aReadHangs ? "a read of its data disk hangs" : null;
    }

    /** For how long the replica's log or loop has stood still. */
    long standingMs(ShardId shard) {
        Watched replica = watched.get(shard);
        return replica == null ? 0 : replica.standingMs;
    }

    /** Whether the replica had caught up, and no longer follows its leader. */
    boolean isBehind(ShardId shard) {
        Watched replica = watched.get(shard);
        return replica != null && replica.chase.isLost();
    }

    /** Why its followers are of no use to others, however well they follow. */
    @Nullable
    String whyItServesNothing() {
        if (mute) {
            return "no data gets from it to most nodes, though they answer heartbeats";
        }
        return diskHangs ? "a read of its data disk has waited for " + HUNG_DISK_MS + " ms" : null;
    }

    /** With only one, the fault may as well be that peer's. */
    static boolean isMost(long some, int all) {
        return some > Math.max(1, all / 2);
    }

    private void time(Watched replica, Vitals vitals, long readWaitMs) {
        Vitals.Work work = vitals.work();
        if (work == null) {
            List.of(replica.tasks, replica.reading, replica.applying).forEach(timer -> timer.look(0, 0));
        } else {
            replica.tasks.look(work.tasksEnded(), work.tasksBegun());
            replica.reading.look(work.oldestRead().orElse(Long.MAX_VALUE), Long.MAX_VALUE);
            // A leader that pauses only holds its senders back. One that has just won can't serve until it has applied
            // all.
            replica.applying.look(work.appliedIndex(), work.leads() ? -1 : vitals.commitIndex());
        }
        long diskMs = Math.max(vitals.unsyncedForMs(), readWaitMs);
        long loopMs = replica.tasks.stalledMs() - TASK_ALLOWANCE_MS;
        replica.standingMs = Math.max(diskMs, loopMs);
        replica.unfitForMs = Math.max(0, replica.unfitForMs - LOOK_MS);
        if (diskMs >= STALL_MS) {
            replica.note("its disk has stalled");
        } else if (loopMs >= STALL_MS) {
            replica.note("its replica stands still");
        } else if (aReadHangs) {
            // Such reads use up the threads that all replicas share, and the others' then never begin.
            replica.note("a read of its node's files hangs");
        } else if (replica.applying.stalledMs() >= HUNG_WORK_MS) {
            replica.note("it applies no entries");
        }
    }
}
