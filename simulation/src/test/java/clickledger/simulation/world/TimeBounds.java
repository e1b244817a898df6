package clickledger.simulation.world;

import clickledger.cluster.net.Duty;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Bounds how long the cluster takes to mend itself while little else is wrong. Later faults would otherwise hide a slow cure. */
final class TimeBounds {
    private static final long POLL_MS = 200;
    private static final long FAILOVER_MS = 3000;
    private static final long STALL_MS = 1000;

    /** A node whose disk has stalled takes no lead for 10 s. */
    private static final long FIT_AFTER_MS = 12_000;

    /** A node asks the next one for its roster this often. */
    private static final long ROSTER_TURN_MS = 2000;

    private final World world;
    private final Scheduler scheduler;
    private final Map<ShardId, Long> leaderlessSinceMs = new HashMap<>();
    private List<SimulatedNode> caughtUp = List.of();
    private long rosterVersion;
    private long rostersDifferSinceMs;

    TimeBounds(World world) {
        this.world = world;
        scheduler = world.scheduler();
    }

    void watch() {
        scheduler.after(POLL_MS, () -> {
            caughtUp = world.nodes().stream().filter(SimulatedNode::hasCaughtUp).toList();
            world.groups().forEach(this::checkFailover);
            if (scheduler.nowMs() % 1000 == 0) {
                checkRosters();
                world.nodes()
                        .forEach(node -> node.program()
                                .ifPresent(program -> program.conduct().checkMarks()));
            }
            watch();
        });
    }

    /** If all nodes but one are sound, a shard soon has a leader that runs, and whose loop and disk work. */
    private void checkFailover(Group group) {
        if (!group.hasHadLeader() || hasSoundLeader(group) || !allButOneAreSound()) {
            leaderlessSinceMs.remove(group.shard());
            return;
        }
        long sinceMs = leaderlessSinceMs.computeIfAbsent(group.shard(), _ -> scheduler.nowMs());
        scheduler.check(
                scheduler.nowMs() - Math.max(sinceMs, group.passedMs()) <= FAILOVER_MS,
                Invariant.RECOVERY_IS_PROMPT,
                () -> "no sound leader since " + sinceMs + " ms: " + group);
    }

    private boolean hasSoundLeader(Group group) {
        return world.nodes().stream()
                .filter(SimulatedNode::running)
                .filter(node -> node.program().orElseThrow().stuckForMs(group.shard()) < STALL_MS)
                .filter(node -> group.on(node.id()).duty() == Duty.COMPUTING)
                .flatMap(node -> group.on(node.id()).raft().stream())
                .anyMatch(member -> member.status().leading() && member.disk().unsyncedForMs() < STALL_MS);
    }

    private boolean allButOneAreSound() {

        return world.network().calmForMs() >= POLL_MS
                && world.nodes().stream()
                                .filter(node -> !caughtUp.contains(node)
                                        || node.calmForMs() < POLL_MS
                                        || node.wasHeldUp(FIT_AFTER_MS))
                                .count()
                        <= 1;
    }

    private void checkRosters() {
        long version = world.roster().version();
        if (version != rosterVersion || world.agreesOnRoster()) {
            rosterVersion = version;
            rostersDifferSinceMs = scheduler.nowMs();
        }
        long waitedMs = Math.min(scheduler.nowMs() - rostersDifferSinceMs, world.calmForMs());
        scheduler.check(
                waitedMs <= (world.nodes().size() + 1) * ROSTER_TURN_MS,
                Invariant.RECOVERY_IS_PROMPT,
                () -> "a node still lacks the roster " + version);
    }
}
