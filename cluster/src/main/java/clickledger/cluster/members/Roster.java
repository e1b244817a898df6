package clickledger.cluster.members;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Placement;
import clickledger.core.io.Format;
import clickledger.core.io.FormatGate;
import clickledger.core.io.Since;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes, and where each shard's replicas ought to be. The control shard decides it, and a higher version
 * is always the newer.
 *
 * @param lastId the highest node id given out; ids are never used twice
 * @param formatVersion the newest that any node may write. It rises when an operator finishes an upgrade
 * @param sizing null until the nodes or replicas first change in format version 2
 * @param growth null until more click shards are first asked for
 */
@Format("roster")
public record Roster(
        long version,
        int replicas,
        int lastId,
        List<Seat> seats,
        List<Target> targets,
        @Since(1) int formatVersion,
        @Since(2) @Nullable Sizing sizing,
        @Since(3) @Nullable Growth growth) {
    public Roster {
        formatVersion = Math.max(1, formatVersion);
    }

    /** Of a cluster that has never grown. */
    public Roster(
            long version,
            int replicas,
            int lastId,
            List<Seat> seats,
            List<Target> targets,
            int formatVersion,
            @Nullable Sizing sizing) {
        this(version, replicas, lastId, seats, targets, formatVersion, sizing, null);
    }

    /** All that a new node knows until it hears from the others. */
    public static Roster forNewNode(int replicas, List<Seat> seats) {
        return new Roster(0, replicas, 0, seats, List.of(), 1, null);
    }

    /** Whether a node is to hold replicas. */
    public enum Duty {
        ACTIVE,
        DRAINED,
        /** Drained, and dropped from the roster once it holds nothing. */
        LEAVING,
        /** Drained by the {@link Healer} while it was down, and resumed once it is back. */
        @Since(5)
        LOST
    }

    public record Seat(Member member, Duty duty) {}

    public record Target(ShardId shard, List<Integer> nodes) {}

    public static Roster founding(ClusterDefinition definition) {
        Placement placement = definition.placement();
        ShardMap map = definition.spec().initialMap();
        return new Roster(
                0,
                definition.replicas(),
                definition.founders().size(),
                definition.founders().stream()
                        .map(member -> new Seat(member, Duty.ACTIVE))
                        .toList(),
                map.allShards().stream()
                        .map(shard -> new Target(shard, placement.nodes(shard)))
                        .toList(),
                definition.formatVersion(),
                null,
                map.version() == 0 ? null : Growth.NONE.finishedWith(map));
    }

    public ShardMap shardMap(ClusterSpec spec) {
        return spec.initialMap().with(growthOrNone().births());
    }

    public Growth growthOrNone() {
        return growth == null ? Growth.NONE : growth;
    }

    /** The next version. */
    Roster with(Growth other) {
        return new Roster(version + 1, replicas, lastId, seats, targets, formatVersion, sizing, other);
    }

    Roster placed(List<Target> other) {
        return new Roster(version, replicas, lastId, seats, other, formatVersion, sizing, growth);
    }

    public List<Member> members() {
        return seats.stream().map(Seat::member).toList();
    }

    /** How many active nodes a removal must leave. */
    public int fewestNodes() {
        return sizing == null || !sizing.follows(staying(seats).size()) ? replicas : sizing.least();
    }

    /** The same, unless it has no sizing yet. */
    Roster withFirstSizing(boolean chosen) {
        return sizing != null
                ? this
                : new Roster(
                        version, replicas, lastId, seats, targets, formatVersion, Sizing.at(replicas, chosen), growth);
    }

    Roster withVersion(long other) {
        return new Roster(other, replicas, lastId, seats, targets, formatVersion, sizing, growth);
    }

    /** With each shard's voters as its target, unless no leader of it is heard. */
    Roster asPlaced(Function<ShardId, List<Integer>> votersByLeader) {
        List<Target> placed = targets.stream()
                .map(target -> {
                    List<Integer> voters = votersByLeader.apply(target.shard());
                    return voters.isEmpty() ? target : new Target(target.shard(), voters);
                })
                .toList();
        return placed(placed);
    }

    /** The nodes that are active in those seats, and not in these. */
    Set<Integer> resumedBy(List<Seat> next) {
        return seats.stream()
                .filter(seat -> seat.duty() != Duty.ACTIVE && next.contains(new Seat(seat.member(), Duty.ACTIVE)))
                .map(seat -> seat.member().id())
                .collect(Collectors.toSet());
    }

    static List<Member> active(List<Seat> seats) {
        return seats.stream()
                .filter(seat -> seat.duty() == Duty.ACTIVE)
                .map(Seat::member)
                .toList();
    }

    static List<Seat> staying(List<Seat> seats) {
        return seats.stream().filter(seat -> seat.duty() != Duty.LEAVING).toList();
    }

    /**
     * Whether the clocks of these nodes are enough: as many as a majority of a shard's replicas. While replicas have yet to be added, a
     * majority of each shard's voters will do.
     *
     * @param votersByLeader a shard's voters by the word of its leader, or none if no leader is heard
     */
    public boolean isQuorum(List<Integer> nodes, Function<ShardId, List<Integer>> votersByLeader) {
        return nodes.size() > Math.min(replicas, seats.size()) / 2 || carriesEveryShard(nodes, votersByLeader);
    }

    /** Whether these nodes are most of the voters of each shard. */
    public boolean carriesEveryShard(List<Integer> nodes, Function<ShardId, List<Integer>> votersByLeader) {
        return !targets.isEmpty()
                && targets.stream()
                        .map(target -> votersByLeader.apply(target.shard()))
                        .allMatch(voters ->
                                voters.stream().filter(nodes::contains).count() > voters.size() / 2);
    }

    /** Where the shard ought to be. */
    public List<Integer> nodesOf(ShardId shard) {
        return targets.stream()
                .filter(target -> target.shard().equals(shard))
                .findAny()
                .map(Target::nodes)
                .orElse(List.of());
    }

    public Optional<Seat> find(int node) {
        return seats.stream().filter(seat -> seat.member().id() == node).findFirst();
    }

    boolean drains(int node) {
        return find(node).filter(seat -> seat.duty() != Duty.ACTIVE).isPresent();
    }

    public Seat seat(int node) {
        return find(node).orElseThrow(() -> new Refusal(Refusal.Code.NOT_FOUND, "there is no node " + node));
    }

    public boolean allows(FormatGate gate) {
        return gate.isOpenAt(formatVersion);
    }
}
