package clickledger.cluster.net;

import clickledger.cluster.config.Member;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.time.ClockReading;
import clickledger.cluster.time.ClockStatus;
import clickledger.cluster.time.NodeClock;
import clickledger.core.io.Format;
import clickledger.core.io.FormatGate;
import clickledger.core.io.Since;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What this node knows of the others, from heartbeats: who is up, what each hosts and leads, and their clocks. It
 * needs no quorum. Apart from the clocks it gives hints only; a wrong one costs a retry.
 */
public final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final long ROUND_MS = 500;
    private static final long TIMEOUT_MS = 2000;

    private final Transport transport;
    private final NodeLoop loop;
    private final Directory directory;
    private final NodeClock clock;
    private final Rounds rounds;
    private final DistantLeaders distantLeaders = new DistantLeaders();
    private final Distance distance = new Distance(TIMEOUT_MS);
    private final RoundTrips roundTrips;
    private final AvoidedNodes avoided = new AvoidedNodes();
    private final long bootId;
    private final Map<Integer, Heartbeat> latest = new ConcurrentHashMap<>();
    private final Map<Integer, Hosted> hosted = new ConcurrentHashMap<>();
    private final Map<Integer, Long> heardMs = new ConcurrentHashMap<>();
    private final Map<Integer, Boolean> answering = new ConcurrentHashMap<>();
    private final Map<Integer, Long> changedMs = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> reroutings = new ConcurrentHashMap<>();
    private final Set<Integer> lost = ConcurrentHashMap.newKeySet();
    private final Set<ShardId> everLed = ConcurrentHashMap.newKeySet();
    private final List<Runnable> leaderListeners = new CopyOnWriteArrayList<>();
    private final AtomicBoolean announcing = new AtomicBoolean();
    private volatile @Nullable ReplicaHost host;
    private volatile Map<ShardId, Integer> leaders = Map.of();
    private volatile Map<ShardId, Long> leaderTerms = Map.of();
    private volatile Set<ShardId> cutOffFrom = Set.of();
    private volatile AvoidedNodes.@Nullable Why wish;
    private volatile boolean closed;
    private long sequence;

    /** How a node is doing. */
    public enum State {
        READY,
        CATCHING_UP,
        DOWN
    }

    /** A node as last heard. One that is down has no replicas. */
    public record NodeView(
            Member member, State state, List<ReplicaReport> replicas, AvoidedNodes.@Nullable Why avoided) {
        public NodeView(Member member, State state, List<ReplicaReport> replicas) {
            this(member, state, replicas, null);
        }
    }

    /** What a heartbeat says, in the form in which each replica asks for it many times a second. */
    private record Hosted(Map<ShardId, ReplicaReport> byShard, boolean ready) {
        Hosted(Heartbeat heartbeat) {
            this(
                    new HashMap<>(),
                    heartbeat.started() && heartbeat.replicas().stream().allMatch(ReplicaReport::serving));
            heartbeat.replicas().forEach(replica -> byShard.put(replica.shard(), replica));
        }
    }

    /**
     * Sent to each peer, which answers with its own.
     *
     * @param clicksFail ignored. Only nodes of 0.4.1 set it
     * @param trips null if no other node is far from it
     */
    @Format("net.heartbeat")
    record Heartbeat(
            long bootId,
            long sequence,
            ClockReading clock,
            boolean started,
            List<ReplicaReport> replicas,
            @Since(3) AvoidedNodes.@Nullable Why avoid,
            @Since(4) boolean clicksFail,
            @Since(5) @Nullable List<RoundTrips.Trip> trips)
            implements Request<Heartbeat> {
        @Override
        public Lane lane() {
            return Lane.URGENT;
        }
    }

    public Peers(Transport transport, Directory directory, NodeClock clock, Machine machine) {
        this.transport = transport;
        this.directory = directory;
        this.clock = clock;
        loop = machine.loop();
        bootId = machine.random().nextLong();
        rounds = new Rounds(transport.self());
        roundTrips = new RoundTrips(transport.self());
        transport.serve(Heartbeat.class, (from, heartbeat) -> {
            if (!isUp(from)) {
                rounds.include(from);
            }
            note(from, heartbeat);
            return CompletableFuture.completedFuture(ownHeartbeat());
        });
        transport.serve(ClockStatus.Read.class, (_, _) -> CompletableFuture.completedFuture(clock.status()));
        transport.serve(
                ClockStatus.Confirm.class,
                (_, confirm) -> CompletableFuture.completedFuture(clock.confirm(confirm.wallMs())));
        loop.execute(this::beatForever);
    }

    /** Names the source of this node's replica reports. Until then the node is catching up. */
    public void report(ReplicaHost replicas) {
        host = replicas;
        announce();
    }

    /** Sends this node's reports to all the others now, because a replica's role has changed. */
    public void announce() {
        if (announcing.compareAndSet(false, true)) {
            loop.execute(() -> {
                announcing.set(false);
                beat(peerIds(), ownHeartbeat());
            });
        }
    }

    /** Says that this node is stopping, so that it takes no other for down. */
    public void close() {
        closed = true;
    }

    public int self() {
        return transport.self();
    }

    /** Random for each run of the node. */
    long bootId() {
        return bootId;
    }

    public Directory directory() {
        return directory;
    }

    public List<NodeView> nodes() {
        return directory.members().stream().map(this::view).toList();
    }

    /** What that node last said of its replica. Null if it has none, or is down. */
    public @Nullable ReplicaReport replica(int node, ShardId shard) {
        Hosted replicas = hosted.get(node);
        return replicas == null || !isUp(node) ? null : replicas.byShard().get(shard);
    }

    /** Whether that node has last said that its replica serves, and has copied its old files. */
    public boolean hasOldFiles(int node, ShardId shard) {
        ReplicaReport report = replica(node, shard);
        return report != null && report.hasOldFiles();
    }

    /** Whether it has last said that it has yet to. Neither holds for a node that is down. */
    public boolean lacksOldFiles(int node, ShardId shard) {
        ReplicaReport report = replica(node, shard);
        return report != null && report.lacksOldFiles();
    }

    /** Each {@link #replica} of the shard, by node. */
    public Map<Integer, ReplicaReport> replicas(ShardId shard) {
        Map<Integer, ReplicaReport> reports = new LinkedHashMap<>();
        for (Member member : directory.members()) {
            ReplicaReport report = replica(member.id(), shard);
            if (report != null) {
                reports.put(member.id(), report);
            }
        }
        return reports;
    }

    public boolean isUp(int node) {
        return node == self() || answering.getOrDefault(node, false);
    }

    /** For how long another node has answered without a break. */
    public long upForMs(int node) {
        long nowMs = loop.elapsedMs();
        return isUp(node) ? nowMs - changedMs.getOrDefault(node, nowMs) : 0;
    }

    public AvoidedNodes avoided() {
        return avoided;
    }

    /** Tells the others why they should avoid this node, or with null that they need not. */
    public void wishToBeAvoided(AvoidedNodes.@Nullable Why why) {
        if (!Objects.equals(why, wish)) {
            wish = why;
            announce();
        }
    }

    public Map<Integer, AvoidedNodes.Why> othersWishesToBeAvoided() {
        Map<Integer, AvoidedNodes.Why> wishes = new HashMap<>();
        latest.forEach((node, heartbeat) -> {
            if (heartbeat.avoid() != null
                    && node != self()
                    && isUp(node)
                    && directory.find(node).isPresent()) {
                wishes.put(node, heartbeat.avoid());
            }
        });
        return wishes;
    }

    /** The node that claims to lead the shard in the highest term, among those that answer. */
    public OptionalInt leader(ShardId shard) {
        Integer node = leaders.get(shard);
        return node == null ? OptionalInt.empty() : OptionalInt.of(node);
    }

    /** That leader's term, or -1. */
    public long leaderTerm(ShardId shard) {
        return leaderTerms.getOrDefault(shard, -1L);
    }

    boolean hasKnownLeader(ShardId shard) {
        return everLed.contains(shard);
    }

    /** How many shards of any kind that node leads. */
    public int leadsOf(int node) {
        return Collections.frequency(leaders.values(), node);
    }

    /**
     * How far the leaders have got that were heard lately and count this node as a voter, also those that it hears but cannot
     * reach.
     */
    public Map<ShardId, Long> appliedByLeaders() {
        Map<ShardId, Long> indexes = new HashMap<>();
        latest.forEach((node, heartbeat) -> {
            if (node != self() && loop.elapsedMs() - heardMs.getOrDefault(node, 0L) < TIMEOUT_MS) {
                heartbeat.replicas().stream()
                        .filter(replica -> replica.leading() && replica.voters().contains(self()))
                        .forEach(leader -> indexes.merge(leader.shard(), leader.appliedIndex(), Math::max));
            }
        });
        return indexes;
    }

    /** The shards that are heard to go on, under a leader that this node can't reach. */
    public Set<ShardId> cutOffFrom() {
        return cutOffFrom;
    }

    /** What to add to a wait for two round trips. It is nothing unless some node is far away. */
    public long distanceMs() {
        return distance.allowanceMs();
    }

    public RoundTrips roundTrips() {
        return roundTrips;
    }

    public void onLeadersChanged(Runnable listener) {
        leaderListeners.add(listener);
    }

    public NodeClock clock() {
        return clock;
    }

    /** The cluster time, if this node's wall clock is within 2 s of a majority of the voters'. */
    public OptionalLong trustedNowMs(List<Integer> voters) {
        return clock.trustedNowMs(voters);
    }

    /** Has the route to the node changed. Heartbeats that die with the old route say nothing of the node, and a new one goes at once. */
    void reroute(int node, Runnable change) {
        reroutings.merge(node, 1, Integer::sum);
        roundTrips.rerouted(node);
        change.run();
        ping(node, ownHeartbeat());
    }

    private NodeView view(Member member) {
        Heartbeat heartbeat = latest.get(member.id());
        if (heartbeat == null || !isUp(member.id())) {
            return new NodeView(member, State.DOWN, List.of());
        }
        boolean ready = Objects.requireNonNull(hosted.get(member.id())).ready();
        return new NodeView(
                member,
                ready ? State.READY : State.CATCHING_UP,
                heartbeat.replicas(),
                avoided.why(member.id()).orElse(null));
    }

    private void beatForever() {
        loop.schedule(ROUND_MS, this::beatForever);
        clock.tick();
        cutOffFrom = distantLeaders.look(nodes(), leaders::containsKey, loop.elapsedMs());
        Heartbeat own = ownHeartbeat();
        Set<Integer> fellows = new HashSet<>();
        own.replicas().forEach(replica -> fellows.addAll(replica.voters()));
        beat(rounds.next(peerIds(), fellows), own);
    }

    private void beat(List<Integer> nodes, Heartbeat own) {
        note(self(), own);
        nodes.forEach(node -> ping(node, own));
    }

    private List<Integer> peerIds() {
        return directory.members().stream()
                .map(Member::id)
                .filter(node -> node != self())
                .toList();
    }

    private void ping(int node, Heartbeat own) {
        long sentMs = loop.elapsedMs();
        int route = reroutings.getOrDefault(node, 0);
        Futures.whenDone(transport.call(node, own, TIMEOUT_MS), (answer, failure) -> {
            boolean isOnRoute = route == reroutings.getOrDefault(node, 0);
            if (failure != null && !isOnRoute) {
                return;
            }
            if (failure == null) {
                clock.heard(node, answer.clock(), sentMs);
                long tookMs = loop.elapsedMs() - sentMs;
                distance.answered(node, tookMs);
                if (isOnRoute) {
                    directory.find(node).ifPresent(member -> roundTrips.answered(member, tookMs));
                }
                note(node, answer);
            } else {
                distance.failed(node);
                if (loop.elapsedMs() - sentMs >= TIMEOUT_MS) {
                    transport.reset(node);
                }
            }
            // Only now, or the last heartbeat of a machine that is gone would count for its successor.
            boolean wasUp = Boolean.TRUE.equals(answering.put(node, failure == null));
            if (wasUp != (failure == null)) {
                changedMs.put(node, loop.elapsedMs());
                logChange(node, failure);
                findLeaders();
            }
        });
    }

    private void logChange(int node, @Nullable Throwable failure) {
        if (failure == null && lost.remove(node)) {
            LOG.info("node {} answers again", node);
        } else if (failure != null && !closed && lost.add(node)) {
            LOG.warn("node {} is down: {}", node, Refusal.of(failure).getMessage());
        }
    }

    /** Numbered under the lock, so that a higher sequence never carries older reports. */
    private synchronized Heartbeat ownHeartbeat() {
        ReplicaHost own = host;
        List<ReplicaReport> reports = own == null ? List.of() : own.reports();
        List<RoundTrips.Trip> trips =
                directory.allows(FormatGate.ROUND_TRIPS) ? roundTrips.own(directory.members()) : List.of();
        return new Heartbeat(
                bootId, ++sequence, clock.reading(), own != null, reports, wish, false, trips.isEmpty() ? null : trips);
    }

    private void note(int node, Heartbeat heartbeat) {
        heardMs.put(node, loop.elapsedMs());
        boolean[] claimsChanged = {false};
        latest.compute(node, (_, known) -> {
            if (known != null && known.bootId() == heartbeat.bootId() && known.sequence() > heartbeat.sequence()) {
                return known;
            }
            claimsChanged[0] = known == null || !claims(known).equals(claims(heartbeat));
            hosted.put(node, new Hosted(heartbeat));
            roundTrips.heard(node, Objects.requireNonNullElse(heartbeat.trips(), List.of()));
            return heartbeat;
        });
        if (claimsChanged[0]) {
            findLeaders();
        }
    }

    private static Map<ShardId, Long> claims(Heartbeat heartbeat) {
        Map<ShardId, Long> terms = new HashMap<>();
        for (ReplicaReport replica : heartbeat.replicas()) {
            if (replica.leading()) {
                terms.put(replica.shard(), replica.term());
            }
        }
        return terms;
    }

    private void findLeaders() {
        synchronized (leaderListeners) {
            Map<ShardId, Long> terms = new HashMap<>();
            Map<ShardId, Integer> found = new HashMap<>();
            latest.forEach((node, heartbeat) -> claims(heartbeat).forEach((shard, term) -> {
                if (isUp(node) && term > terms.getOrDefault(shard, -1L)) {
                    terms.put(shard, term);
                    found.put(shard, node);
                }
            }));
            leaderTerms = terms;
            if (found.equals(leaders)) {
                return;
            }
            everLed.addAll(found.keySet());
            leaders = found;
        }
        leaderListeners.forEach(Runnable::run);
    }
}
