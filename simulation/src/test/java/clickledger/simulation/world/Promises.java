package clickledger.simulation.world;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.group.Senders;
import clickledger.cluster.group.Senders.Incarnation;
import clickledger.cluster.identity.PeerMarks;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How far one machine's logs have come. It objects as soon as a log that has forgotten something is believed, since the loss of an
 * entry takes several more faults.
 */
public final class Promises {
    private final Node node;

    /** The records that each log has synced, while the marks beside the configuration are sure to show them. */
    private final Map<Incarnation, Long> counts = new HashMap<>();

    /** Logs that went back together with their marks, and that all their fellows know to be old. */
    private Set<Incarnation> outdated = Set.of();

    private boolean damaged;

    Promises(Node node) {
        this.node = node;
    }

    /** Stops the machine, and gives it an old data disk. Its marks stay, and no power cut takes them back. */
    public void putBackDisk(SimulatedDisk old) {
        Map<Incarnation, Long> marked = Map.copyOf(counts);
        node.mount(old, node.configDisk().copy());
        counts.putAll(marked);
    }

    /**
     * Stops the machine, and gives it both its disks as they were. Only its fellows can then tell, so it does nothing and says so
     * unless each of them knows better of each log that would forget something. All nodes must be ready.
     */
    public boolean putBackMachine(SimulatedDisk oldData, SimulatedDisk oldConfig) {
        Set<Incarnation> forgetful = new HashSet<>();
        try {
            for (Group group : node.world().groups()) {
                Optional<RaftMember> member = group.on(node.id()).raft();
                if (member.isEmpty()) {
                    continue;
                }
                RecoveredLog old = new LogFolder(oldData, group.shard() + "/log").recover(Base.EMPTY);
                if (!old.self().equals(member.get().self())) {
                    return false;
                }
                if (!old.runs().covers(member.get().disk().mark())) {
                    if (!allFellowsKnowBetter(group, old)) {
                        return false;
                    }
                    forgetful.add(incarnation(member.get()));
                }
            }
        } catch (IOException _) {
            // The copy has damage from an earlier fault.
            return false;
        }
        node.mount(oldData, oldConfig);
        outdated = forgetful;
        return true;
    }

    /** Whether it has yet to find out that it was put back. */
    public boolean runsOutdatedLog() {
        return outdated.stream()
                .anyMatch(log -> member(log.shard()).map(Promises::incarnation).equals(Optional.of(log)));
    }

    /** With other disks, or after the power cut that may come with them, the marks may be behind for good. */
    void forget() {
        counts.clear();
        outdated = Set.of();
    }

    /** A flipped bit can read as a torn write, which only the mark shows, and a power cut may take that back. */
    void expectDamage() {
        damaged = true;
    }

    /** Comes before each message leaves the machine. */
    void check(Request<?> message) {
        Scheduler scheduler = node.world().scheduler();
        scheduler.check(
                outdated.isEmpty() || Collections.disjoint(outdated, Senders.of(message)),
                Invariant.OLD_DISK_IS_REFUSED,
                () -> "a log of node " + node.id() + " speaks to a node that knows it to be old");
        for (Group group : node.world().groups()) {
            member(group.shard()).ifPresent(member -> {
                long count = member.disk().mark().count();
                Long before = counts.put(incarnation(member), count);
                scheduler.check(
                        damaged || before == null || count >= before,
                        Invariant.OLD_DISK_IS_REFUSED,
                        () -> member.self() + " of " + group.shard() + " runs on " + count + " records of " + before);
            });
        }
    }

    private boolean allFellowsKnowBetter(Group group, RecoveredLog old) throws IOException {
        for (Member fellow : group.members()) {
            if (fellow.node().id() != node.id()
                    && old.runs().covers(PeerMarks.durable(fellow.node().configDisk(), group.shard(), old.self()))) {
                return false;
            }
        }
        return true;
    }

    private Optional<RaftMember> member(ShardId shard) {
        return new Member(node, shard).raft();
    }

    private static Incarnation incarnation(RaftMember member) {
        return new Incarnation(member.shard(), member.self().incarnation());
    }
}
