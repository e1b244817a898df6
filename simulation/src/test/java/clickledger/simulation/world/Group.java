package clickledger.simulation.world;

import clickledger.cluster.group.RaftMember;
import clickledger.core.io.Wire;
import clickledger.core.replica.Compute;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Entry;
import clickledger.raft.Log;
import clickledger.raft.MemberId;
import clickledger.raft.Voters;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One shard, seen from above. It holds the replicas to what consensus promises. */
public final class Group {
    private record Applied(byte[] entry, byte[] result) {}

    private final World world;
    private final Scheduler scheduler;
    private final ShardId shard;
    private final TreeMap<Long, Applied> applied = new TreeMap<>();
    private final Map<Long, MemberId> leaders = new HashMap<>();

    /** All that have led, or have been voters when no change was under way. */
    private final Set<MemberId> admitted = new HashSet<>();

    private long passedMs;
    private final Set<Integer> ownResults = new HashSet<>();

    Group(World world, ShardId shard) {
        this.world = world;
        this.shard = shard;
        scheduler = world.scheduler();
    }

    public ShardId shard() {
        return shard;
    }

    /** The replicas that the roster wants. */
    public List<SimulatedMember> members() {
        return world.roster().targets().stream()
                .filter(target -> target.shard().equals(shard))
                .flatMap(target -> target.nodes().stream())
                .map(this::on)
                .toList();
    }

    public SimulatedMember on(int node) {
        return new SimulatedMember(world.node(node), shard);
    }

    /** All that believe that they lead. */
    public List<SimulatedMember> leaders() {
        return world.nodes().stream()
                .map(node -> on(node.id()))
                .filter(SimulatedMember::believesItLeads)
                .toList();
    }

    /** Whether a running member leads, though its replica may not know that yet. */
    public boolean hasElected() {
        return world.nodes().stream()
                .flatMap(node -> on(node.id()).raft().stream())
                .anyMatch(member -> member.status().leading());
    }

    /** Asks whoever leads to pass the lead to the member. */
    public void passLeadTo(SimulatedMember member) {
        passedMs = scheduler.nowMs();
        member.raft().map(RaftMember::self).ifPresent(heir -> leaders().forEach(leader -> leader.passLeadTo(heir)));
    }

    /** From now on no replica only stores. */
    public void keepAllComputing() {
        members()
                .forEach(member ->
                        Compute.ask(world.outside(), shard, member.node().id()));
        scheduler.after(1000, this::keepAllComputing);
    }

    /** Whether it has a leader, and no leader counts on an incarnation of that node but the one that it runs. */
    public boolean countsOnlyOnPresent(SimulatedNode node) {
        Optional<MemberId> present = on(node.id()).raft().map(RaftMember::self);
        return !leaders().isEmpty()
                && leaders().stream()
                        .flatMap(leader -> leader.raft().orElseThrow().status().voters().all().stream())
                        .allMatch(voter -> voter.node() != node.id() || present.equals(Optional.of(voter)));
    }

    /** Whether it has a leader whose voters are settled, and these nodes are a majority of them. */
    public boolean couldServeOn(List<SimulatedNode> nodes) {
        return !leaders().isEmpty()
                && leaders().stream()
                        .map(leader -> leader.raft().orElseThrow().log())
                        .allMatch(log -> log.hasSettledVoters()
                                && log.voters().isQuorum(voter -> nodes.contains(world.node(voter.node()))));
    }

    /**
     * Whether it can't resume without an operator. It can if each list of the latest log's voters has a proven majority up, or one
     * more than a majority, or all. A voter on an unharmed node has yet to open its log, and one that is lost counts toward all
     * unless its node is silent about it.
     */
    public boolean awaitsAWord(Predicate<SimulatedNode> isHarmed, Predicate<SimulatedNode> isSilent) {
        List<RaftMember> up = world.nodes().stream()
                .flatMap(node -> on(node.id()).raft().stream())
                .toList();
        Voters latest = up.stream()
                .map(member -> member.log().end())
                .filter(end -> !end.voters().equals(Voters.UNKNOWN))
                .max(Comparator.comparingLong(Base::term).thenComparingLong(Base::index))
                .orElse(Base.EMPTY)
                .voters();
        return Stream.of(latest.current(), latest.outgoing()).anyMatch(voters -> {
            List<RaftMember> present =
                    up.stream().filter(member -> voters.contains(member.self())).toList();
            long proven = present.stream().filter(member -> !member.isInDoubt()).count();
            int majority = voters.size() / 2 + 1;
            List<SimulatedNode> absent = voters.stream()
                    .filter(voter -> present.stream().map(RaftMember::self).noneMatch(voter::equals))
                    .map(voter -> world.node(voter.node()))
                    .toList();
            return proven < majority
                    && present.size() <= majority
                    && absent.stream().allMatch(isHarmed)
                    && absent.stream().anyMatch(isSilent);
        });
    }

    /** After a history was given up: from here on, the replicas must agree again. */
    public void forgetApplied() {
        applied.clear();
    }

    public boolean hasHadLeader() {
        return !leaders.isEmpty();
    }

    /** Whether all logs end in one term, so that none has entries left that a leader has yet to replace. */
    public boolean logsEndAlike() {
        return members().stream()
                        .map(member -> member.raft()
                                .map(RaftMember::log)
                                .map(log -> log.baseAt(log.lastIndex()).term()))
                        .distinct()
                        .count()
                == 1;
    }

    /** Whether the voters are those that the roster wants. */
    public boolean isPlaced() {
        List<Integer> wanted =
                members().stream().map(member -> member.node().id()).sorted().toList();
        return members().stream()
                .allMatch(member -> member.report()
                        .filter(report -> report.voters().equals(wanted))
                        .isPresent());
    }

    @Override
    public String toString() {
        return shard + " "
                + world.nodes().stream()
                        .map(node -> node.id() + ": "
                                + on(node.id())
                                        .raft()
                                        .map(raft -> raft.self()
                                                + (on(node.id()).serving() ? "" : " not serving")
                                                + (raft.isInDoubt() ? " in doubt" : "") + " in term "
                                                + raft.status().term() + " of "
                                                + raft.status().voters().all())
                                        .orElse("none"))
                        .toList();
    }

    /** When a test last asked for the lead to be passed. */
    long passedMs() {
        return passedMs;
    }

    Set<MemberId> admitted() {
        return admitted;
    }

    /** The last command that any replica has applied, or that any member knows to be committed; or -1. */
    long lastCommittedCommand() {
        long last = lastAppliedIndex();
        for (SimulatedNode node : world.nodes()) {
            Log log = on(node.id()).raft().map(RaftMember::log).orElse(null);
            for (long index = log == null ? last : log.commitIndex();
                    index > last && index > log.baseIndex();
                    index--) {
                if (log.entry(index) instanceof Entry.Command command
                        && command.payload().sizeBytes() > 0) {
                    last = index;
                }
            }
        }
        return last;
    }

    private long lastAppliedIndex() {
        return applied.isEmpty() ? -1 : applied.lastKey();
    }

    /** {@code previousIndex} is that of the replica's last command or of its checkpoint. */
    void applies(long previousIndex, long index, byte[] entry) {
        Applied first = applied.get(index);
        boolean same = first == null ? index > lastAppliedIndex() : Arrays.equals(first.entry(), entry);
        scheduler.check(
                same && applied.subMap(previousIndex, false, index, false).isEmpty(),
                Invariant.ONE_HISTORY,
                () -> "the replicas of " + shard + " differ by entry " + index);
        applied.putIfAbsent(index, new Applied(entry.clone(), null));
    }

    /** From now on, that node's replica may have its own results of entries. */
    public void letResultsDiffer(int node) {
        ownResults.add(node);
    }

    public boolean mayDiffer(int node) {
        return ownResults.contains(node);
    }

    void applied(long index, Object result) {
        byte[] encoded = Wire.pack(result);
        Applied first = applied.get(index);
        scheduler.check(
                first.result() == null || Arrays.equals(first.result(), encoded),
                Invariant.REPLICAS_AGREE,
                () -> "entry " + index + " of " + shard + " gave " + result + ", and something else before");
        applied.put(index, new Applied(first.entry(), encoded));
    }

    void leads(long term, MemberId leader) {
        admitted.add(leader);
        world.happened(world.node(leader.node()));
        MemberId first = leaders.putIfAbsent(term, leader);
        scheduler.check(
                first == null || first.equals(leader),
                Invariant.ONE_HISTORY,
                () -> first + " and " + leader + " both lead " + shard + " in term " + term);
    }
}
