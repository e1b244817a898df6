package clickledger.cluster.host;

import clickledger.cluster.group.Leadership;
import clickledger.cluster.net.Peers;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Evens out the leaders of each kind of shard over the nodes. A lead moves if that narrows a gap, or if it goes home to
 * the node that creation chose and widens none. So moves always come to an end. A node whose reads are slow gives its leads
 * to those whose aren't, and gets none. It runs on the node's loop.
 */
final class LeaderSpread {
    /** A node that has just come back is left alone while its compiler is busiest, and so is one that comes and goes. */
    private static final long MIN_FIT_MS = 15_000;

    private static final long MOVE_GAP_MS = 1000;

    /** A node may seem fit and still fail as a leader. So the wait before it gets the same lead again doubles each time. */
    private static final long FIRST_REPEAT_MS = 30_000;

    private static final long MAX_REPEAT_MS = 16 * 60_000;

    private record Move(ShardId shard, int node) {}

    private record Made(long atMs, long waitMs) {}

    private final Map<Move, Made> moves = new HashMap<>();
    private final HostServices services;
    private boolean leaving;
    private long nextLookMs;
    private final Map<ShardId, Long> nextLookMsByShard = new HashMap<>();

    LeaderSpread(HostServices services) {
        this.services = services;
        nextLookMs = services.nowMs();
    }

    /** From now on this node's replicas pass their leads on, and take none that they can avoid. */
    void leave() {
        leaving = true;
    }

    boolean isLeaving() {
        return leaving;
    }

    /** Who takes over from a leader that must go. If its node is stopping there is time to choose one that has warmed up. */
    Optional<MemberId> successor(ShardId shard, Leadership leadership) {
        List<MemberId> fit = leadership.successors(0);
        if (!leaving) {
            return fit.stream().findFirst();
        }
        List<MemberId> warm = leadership.successors(MIN_FIT_MS);
        Map<Integer, Long> leads = leads(shard.kind());
        return (warm.isEmpty() ? fit : warm)
                .stream().min(Comparator.comparing(peer -> leads.getOrDefault(peer.node(), 0L)));
    }

    /** Names one move a second at most, so that each is announced before the next is weighed. */
    Optional<MemberId> betterLeader(ShardId shard, Leadership leadership) {
        long nowMs = services.nowMs();
        if (nowMs < nextLookMs || nowMs < nextLookMsByShard.getOrDefault(shard, nowMs)) {
            return Optional.empty();
        }
        nextLookMsByShard.put(
                shard, nowMs + MOVE_GAP_MS + services.machine().random().nextLong(MOVE_GAP_MS));
        Map<Integer, Long> leads = leads(shard.kind());
        long own = leads.getOrDefault(services.self(), 0L);
        List<Integer> founders = services.placement().nodes(shard);
        moves.values().removeIf(made -> nowMs - made.atMs() > 4 * made.waitMs());
        Optional<MemberId> better = leadership.successors(MIN_FIT_MS).stream()
                .filter(peer -> {
                    Made last = moves.get(new Move(shard, peer.node()));
                    return last == null || nowMs - last.atMs() >= last.waitMs();
                })
                .filter(peer -> !leadership.readsSlowly(peer))
                .filter(peer -> services.reads().isSlow()
                        || own - leads.getOrDefault(peer.node(), 0L) >= (founders.indexOf(peer.node()) == 0 ? 1 : 2))
                .min(Comparator.comparing((MemberId peer) -> leads.getOrDefault(peer.node(), 0L))
                        .thenComparing(peer -> founders.indexOf(peer.node()) != 0));
        if (better.isPresent()) {
            nextLookMs = nowMs + MOVE_GAP_MS;
            moves.merge(
                    new Move(shard, better.get().node()),
                    new Made(nowMs, FIRST_REPEAT_MS),
                    (last, _) -> new Made(nowMs, Math.min(MAX_REPEAT_MS, 2 * last.waitMs())));
        }
        return better;
    }

    private Map<Integer, Long> leads(ShardId.Kind kind) {
        Map<Integer, Long> leads = new HashMap<>();
        for (Peers.NodeView node : services.peers().nodes()) {
            long count = node.replicas().stream()
                    .filter(replica -> replica.leading() && replica.shard().kind() == kind)
                    .count();
            leads.put(node.member().id(), count);
        }
        return leads;
    }
}
