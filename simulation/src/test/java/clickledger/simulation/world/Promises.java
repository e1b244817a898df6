package clickledger.simulation.world;

import clickledger.cluster.group.OpenedLetter;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.IdentityFiles;
import clickledger.cluster.identity.MarkFile;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.PhysicalLog;
import clickledger.cluster.log.RecoveredLog;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How far one machine's logs have come. It objects as soon as a log that has forgotten something is believed, since the loss of an
 * entry takes several more faults.
 */
public final class Promises {
    private record Incarnation(ShardId shard, long id) {}

    /** @param marked whether the mark beside the configuration is sure to show the count */
    private record Synced(RaftMember member, long count, boolean marked) {}

    private final SimulatedNode node;
    private final Map<Incarnation, Synced> logs = new HashMap<>();

    /** The shards whose logs may have lost their ends in a way that only a mark can show. */
    private final Set<String> shortened = new HashSet<>();

    /** Logs that went back together with their marks, and the nodes to which each must never speak. */
    private Map<Incarnation, Set<Integer>> outdated = Map.of();

    private boolean wasPutBackUnwitnessed;

    Promises(SimulatedNode node) {
        this.node = node;
    }

    /** Stops the machine, and gives it an old data disk. Its marks stay, and no power cut takes them back. */
    public void putBackDisk(SimulatedDisk old) {
        logs.values().removeIf(log -> !log.marked());
        Map<Incarnation, Synced> marked = Map.copyOf(logs);
        node.mount(old, node.configDisk().copy());
        logs.putAll(marked);
    }

    /**
     * Stops the machine, and gives it both its disks as they were. Only other nodes can then tell. It says whether it did so.
     *
     * @param onlyIfSafe whether to do nothing unless each fellow knows better of each log that would forget something. All nodes must
     *     be ready then.
     */
    public boolean putBackMachine(SimulatedDisk oldData, SimulatedDisk oldConfig, boolean onlyIfSafe) {
        Map<Incarnation, Set<Integer>> forgetful = new HashMap<>();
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
                    Set<Integer> witnesses = fellowsThatKnowBetter(group, old);
                    if (onlyIfSafe && witnesses.size() < fellows(group).size()) {
                        return false;
                    }
                    Set<Integer> all =
                            node.world().nodes().stream().map(SimulatedNode::id).collect(Collectors.toSet());
                    forgetful.put(incarnation(member.get()), onlyIfSafe ? all : witnesses);
                }
            }
        } catch (IOException _) {
            // The copy has damage from an earlier fault.
            return false;
        }
        node.mount(oldData, oldConfig);
        logs.clear();
        outdated = forgetful;
        wasPutBackUnwitnessed |= !onlyIfSafe;
        return true;
    }

    /** A fault has taken that node's marks of this machine, so it no longer knows better. */
    public void isForgottenBy(SimulatedNode witness) {
        outdated.values().forEach(witnesses -> witnesses.remove(witness.id()));
    }

    /** A log that has started so often that it lists only its later runs takes the marks of its lost run on trust. */
    public void mayHaveOutrunTheMarks() {
        outdated.keySet()
                .removeIf(log -> member(log.shard())
                        .filter(member -> ((PhysicalLog) member.disk()).runs().forgottenCount() > 0)
                        .isPresent());
    }

    /** Whether it has yet to find out that it was put back. */
    public boolean runsOutdatedLog() {
        return outdated.keySet().stream()
                .anyMatch(log -> member(log.shard()).map(Promises::incarnation).equals(Optional.of(log)));
    }

    /** Whether every node has had its say on each of its logs, so that none will be set aside for having been put back. */
    public boolean isVouchedForByAll() {
        return node.world().groups().stream()
                .flatMap(group -> member(group.shard()).stream())
                .allMatch(member -> node.world().nodes().stream()
                        .allMatch(other -> member.disk().isVouchedForBy(other.id())));
    }

    /** The harm to this file or folder of a shard can read as a torn write. */
    public void mayLoseTail(String path) {
        shortened.add(path.split("/", 2)[0]);
    }

    boolean wasPutBackUnwitnessed() {
        return wasPutBackUnwitnessed;
    }

    void remounted(boolean withItsMarks) {
        outdated = Map.of();
        if (!withItsMarks) {
            marksMayLag();
        }
    }

    void marksMayLag() {
        logs.replaceAll((_, log) -> new Synced(log.member(), log.count(), false));
    }

    /** Comes before each message leaves the machine. */
    void check(int toNode, Request<?> message) {
        if (!outdated.isEmpty()) {
            for (OpenedLetter letter : OpenedLetter.allIn(message)) {
                node.world()
                        .scheduler()
                        .check(
                                !outdated.getOrDefault(new Incarnation(letter.shard(), letter.from()), Set.of())
                                        .contains(toNode),
                                Invariant.OLD_DISK_IS_REFUSED,
                                () -> "the log of " + letter.shard() + " on node " + node.id() + " speaks to node "
                                        + toNode + ", which knows it to be old");
            }
        }
        for (Group group : node.world().groups()) {
            member(group.shard()).ifPresent(this::check);
        }
    }

    private void check(RaftMember member) {
        long count = member.disk().mark().count();
        Synced before = logs.put(incarnation(member), new Synced(member, count, true));
        Scheduler scheduler = node.world().scheduler();
        scheduler.check(
                before == null
                        || count >= before.count()
                        || (!before.marked()
                                && shortened.contains(member.shard().toString())),
                Invariant.OLD_DISK_IS_REFUSED,
                () -> member.self() + " of " + member.shard() + " runs on " + count + " records of " + before.count());
        if (before == null || !member.equals(before.member())) {
            long marked = IdentityFiles.marks(node.configDisk(), MarkFile.OWN)
                    .apply(new MarkFile.Key(
                            node.id(), member.shard(), member.self().incarnation()))
                    .count();
            scheduler.check(
                    marked >= count,
                    Invariant.MARKS_ARE_STORED,
                    () -> member.self() + " of " + member.shard() + " starts on " + count + " records, and has marked "
                            + marked);
        }
    }

    /** It syncs their marks first, so that no power cut can take them back. */
    private Set<Integer> fellowsThatKnowBetter(Group group, RecoveredLog old) throws IOException {
        MarkFile.Key key = new MarkFile.Key(node.id(), group.shard(), old.self().incarnation());
        Set<Integer> witnesses = new HashSet<>();
        for (SimulatedNode fellow : fellows(group)) {
            if (fellow.program().isEmpty()) {
                // Its disk would report the sync to a program that has died.
                fellow.configDisk().onStep(_ -> {});
            }
            if (!fellow.configDisk().exists(MarkFile.PEERS)) {
                continue;
            }
            fellow.configDisk().sync(MarkFile.PEERS);
            if (!old.runs()
                    .covers(IdentityFiles.marks(fellow.configDisk(), MarkFile.PEERS)
                            .apply(key))) {
                witnesses.add(fellow.id());
            }
        }
        return witnesses;
    }

    private List<SimulatedNode> fellows(Group group) {
        return group.members().stream()
                .map(SimulatedMember::node)
                .filter(other -> other.id() != node.id())
                .toList();
    }

    private Optional<RaftMember> member(ShardId shard) {
        return new SimulatedMember(node, shard).raft();
    }

    private static Incarnation incarnation(RaftMember member) {
        return new Incarnation(member.shard(), member.self().incarnation());
    }
}
