package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.replica.Compute;
import clickledger.core.replica.Homes;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Evens out the leaders of each kind of shard over the nodes that are near a majority. A lead moves to one of those if it leaves a far
 * node, if that narrows a gap, or if it goes {@link Homes home} and widens none. So moves always come to an end. A node that is avoided gives all its leads
 * at once to those that aren't, and gets none. It runs on the node's loop.
 */
final class LeaderSpread {
    /** A node that has just come back is left alone while its compiler is busiest, and so is one that comes and goes. */
    private static final long MIN_FIT_MS = 15_000;

    /** Its own shards get there first. Another's lead would have to move a second time, and each move holds up its requests. */
    private static final long HOME_FIRST_MS = 5000;

    /** From a node's start until its leads have come home, with time to catch up. */
    private static final long HOMECOMING_MS = 2 * MIN_FIT_MS;

    private static final long MOVE_GAP_MS = 1000;

    /** A node may seem fit and still fail as a leader. So the wait before it gets the same lead again doubles each time. */
    private static final long FIRST_REPEAT_MS = 30_000;

    private static final long MAX_REPEAT_MS = 16 * 60_000;

    private record Move(ShardId shard, int node) {}

    private record Made(long atMs, long waitMs) {}

    private record Passing(int node, long atMs) {}

    private final Map<ShardId, Passing> passing = new HashMap<>();
    private final Map<Move, Made> moves = new HashMap<>();
    private final Map<ShardId.Kind, Homes> homesByKind = new EnumMap<>(ShardId.Kind.class);
    private final HostServices services;
    private final long startedMs;
    private long nextLookMs;
    private final Map<ShardId, Long> nextLookMsByShard = new HashMap<>();

    LeaderSpread(HostServices services) {
        this.services = services;
        startedMs = services.nowMs();
        nextLookMs = startedMs;
    }

    /** Who takes over from a leader that must go. If its node is stopping there is time to choose one that has warmed up. */
    Optional<MemberId> successor(ShardId shard, Leadership leadership) {
        List<MemberId> ready = leadership.successors(0);
        Comparator<MemberId> order =
                Comparator.comparing((MemberId peer) -> !ready.contains(peer)).thenComparing(leadership::isAvoided);
        Optional<MemberId> chosen = leadership.candidates(0).stream()
                .min(services.health().isStopping() ? order.thenComparing(bestFirst(shard, leadership)) : order)
                .filter(peer -> prepares(shard, leadership, peer));
        chosen.ifPresent(peer -> passing.put(shard, new Passing(peer.node(), services.nowMs())));
        return chosen;
    }

    /**
     * Unless this node is avoided, it names one move a second at most, so that each is announced before the next is weighed. And it
     * waits until the node that is to lead {@code servesAtOnce}.
     */
    Optional<MemberId> betterLeader(ShardId shard, Leadership leadership, IntPredicate servesAtOnce) {
        long nowMs = services.nowMs();
        boolean avoided = services.health().isAvoided();
        if (avoided ? isPassing(shard) : nowMs < Math.max(nextLookMs, nextLookMsByShard.getOrDefault(shard, nowMs))) {
            return Optional.empty();
        }
        nextLookMsByShard.put(
                shard, nowMs + MOVE_GAP_MS + services.machine().random().nextLong(MOVE_GAP_MS));
        Map<Integer, Long> leads = leads(shard.kind());
        long own = leads.getOrDefault(services.self(), 0L);
        List<MemberId> ready = leadership.successors(0);
        moves.values().removeIf(made -> nowMs - made.atMs() > 4 * made.waitMs());
        List<Integer> near = nearVoters(shard);
        boolean isFar = !near.contains(services.self());
        List<MemberId> longFit = fitFor(leadership, MIN_FIT_MS + HOME_FIRST_MS);
        List<MemberId> fit = isFar && !avoided ? longUp(leadership) : fitFor(leadership, avoided ? 0 : MIN_FIT_MS);
        Optional<MemberId> wanted = fit.stream()
                .filter(peer -> {
                    Made last = moves.get(new Move(shard, peer.node()));
                    return last == null || nowMs - last.atMs() >= last.waitMs();
                })
                .filter(peer -> !leadership.isAvoided(peer))
                .filter(peer -> avoided || near.contains(peer.node()))
                .filter(peer -> avoided
                        || isFar
                        || own - leads.getOrDefault(peer.node(), 0L) >= (isHome(shard, peer.node()) ? 1 : 2))
                .filter(peer -> avoided || isFar || longFit.contains(peer) || isHome(shard, peer.node()))
                .min(Comparator.comparing((MemberId peer) -> avoided && !ready.contains(peer))
                        .thenComparing(bestFirst(shard, leadership)));
        Optional<MemberId> better =
                wanted.filter(peer -> prepares(shard, leadership, peer) && (avoided || servesAtOnce.test(peer.node())));
        if (wanted.isPresent() && better.isEmpty()) {
            nextLookMsByShard.remove(shard);
        }
        better.ifPresent(peer -> {
            nextLookMs = nowMs + MOVE_GAP_MS;
            passing.put(shard, new Passing(peer.node(), nowMs));
            moves.merge(
                    new Move(shard, peer.node()),
                    new Made(nowMs, FIRST_REPEAT_MS),
                    (last, _) -> new Made(nowMs, Math.min(MAX_REPEAT_MS, 2 * last.waitMs())));
        });
        return better;
    }

    /** A node that restarts quickly may be fit again by its first letter, as if it had never been away. */
    private List<MemberId> fitFor(Leadership leadership, long leastMs) {
        return leadership.candidates(leastMs).stream()
                .filter(peer -> services.peers().upForMs(peer.node()) >= leastMs)
                .toList();
    }

    /** Fitness counts from the term's start, and a far node that has won an election would slow every request for that long. */
    private List<MemberId> longUp(Leadership leadership) {
        return leadership.candidates(MOVE_GAP_MS).stream()
                .filter(peer -> services.peers().upForMs(peer.node()) >= MIN_FIT_MS)
                .toList();
    }

    /** Says whether that follower could take over now, and otherwise has it warm. */
    private boolean prepares(ShardId shard, Leadership leadership, MemberId peer) {
        boolean ready = leadership.successors(0).contains(peer);
        if (!ready) {
            Compute.ask(services.shards(), shard, peer.node());
        }
        return ready;
    }

    private Comparator<MemberId> bestFirst(ShardId shard, Leadership leadership) {
        List<MemberId> settled = fitFor(leadership, MIN_FIT_MS);
        Map<Integer, Long> leads = leads(shard.kind());
        Map<Integer, Long> allLeads = new HashMap<>();
        for (ShardId.Kind kind : ShardId.Kind.values()) {
            leads(kind).forEach((node, count) -> allLeads.merge(node, count, Long::sum));
        }
        List<Integer> near = nearVoters(shard);
        return Comparator.comparing((MemberId peer) -> !settled.contains(peer))
                .thenComparing(peer -> !near.contains(peer.node()))
                .thenComparing(peer -> leads.getOrDefault(peer.node(), 0L))
                .thenComparing(peer -> !isHome(shard, peer.node()))
                .thenComparing(peer -> allLeads.getOrDefault(peer.node(), 0L));
    }

    /** Whether this node has just started, and the shard's lead is likely to come home to it once it has been fit for long enough. */
    boolean awaitsLead(ShardId shard) {
        return services.nowMs() - startedMs < HOMECOMING_MS
                && !services.health().isAvoided()
                && isHome(shard, services.self());
    }

    private boolean isHome(ShardId shard, int home) {
        Map<ShardId, List<Integer>> voters = new HashMap<>();
        for (Peers.NodeView node : services.peers().nodes()) {
            for (ReplicaReport replica : node.replicas()) {
                if (replica.shard().kind() == shard.kind()
                        && !replica.voters().isEmpty()
                        && (replica.leading() || !voters.containsKey(replica.shard()))) {
                    voters.put(replica.shard(), replica.voters());
                }
            }
        }
        voters.replaceAll(services::nearVoters);
        return homesByKind
                .compute(
                        shard.kind(),
                        (_, known) -> known != null && known.areFor(voters)
                                ? known
                                : new Homes(voters, services.placement()::nodes))
                .isHome(shard, home);
    }

    /** By the voters that this node's replica has last told. */
    private List<Integer> nearVoters(ShardId shard) {
        ReplicaReport own = services.peers().replica(services.self(), shard);
        return own == null || !own.voters().contains(services.self())
                ? List.of(services.self())
                : services.nearVoters(shard, own.voters());
    }

    private boolean isPassing(ShardId shard) {
        Passing last = passing.get(shard);
        return last != null && services.nowMs() - last.atMs() < MOVE_GAP_MS;
    }

    /** A lead that this node has just passed on counts for its successor, which may not have said so yet. */
    private Map<Integer, Long> leads(ShardId.Kind kind) {
        Map<Integer, Long> leads = new HashMap<>();
        for (Peers.NodeView node : services.peers().nodes()) {
            long count = node.replicas().stream()
                    .filter(replica ->
                            replica.leading() && replica.shard().kind() == kind && !isPassing(replica.shard()))
                    .count();
            leads.put(node.member().id(), count);
        }
        passing.forEach((shard, last) -> {
            if (shard.kind() == kind && isPassing(shard)) {
                leads.merge(last.node(), 1L, Long::sum);
            }
        });
        return leads;
    }
}
