package clickledger.simulation.world;

import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Replica;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A cluster of simulated machines that run real replicas. It knows nothing of clicks. */
public final class World {
    /** Answers the requests that go to a node rather than to a replica. */
    public interface NodeService {
        CompletableFuture<?> answer(int node, Request<?> request);
    }

    private static final long CLOCK_TOLERANCE_MS = 2000;

    private final Scheduler scheduler;
    private final ClusterSpec spec;
    private final Replica.Factory replicas;
    private final Network network;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<ShardId, Group> groups = new LinkedHashMap<>();
    private NodeService service;
    private long skippedMs;

    /** Up to four nodes keep three replicas, and more keep five. */
    public World(Scheduler scheduler, ClusterSpec spec, int nodeCount, Replica.Factory replicas) {
        this.scheduler = scheduler;
        this.spec = spec;
        this.replicas = replicas;
        network = new Network(scheduler);
        IntStream.rangeClosed(1, nodeCount).forEach(id -> nodes.add(new Node(id, scheduler)));
        for (ShardId shard : spec.allShards()) {
            List<Node> hosts = IntStream.range(0, nodeCount < 5 ? 3 : 5)
                    .mapToObj(i -> nodes.get((groups.size() + i) % nodeCount))
                    .toList();
            groups.put(shard, new Group(this, shard, hosts));
        }
        nodes.forEach(Node::start);
    }

    /** Before anything has run: starts a shard from a backup's files, and a state that may differ from the backup's. */
    public void restore(ShardId shard, Disk backup, byte[] state) {
        nodes.forEach(Node::crash);
        group(shard).seed(backup, state);
        nodes.forEach(Node::start);
    }

    public void serveNodeRequests(NodeService with) {
        service = with;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public ClusterSpec spec() {
        return spec;
    }

    public Network network() {
        return network;
    }

    public List<Node> nodes() {
        return nodes;
    }

    public Collection<Group> groups() {
        return groups.values();
    }

    public Group group(ShardId shard) {
        return groups.get(shard);
    }

    /** How clients reach the cluster. */
    public Shards outside() {
        return new Caller(this, Network.OUTSIDE, task -> scheduler.after(0, task), _ -> {});
    }

    /** What a right wall clock shows. */
    public long wallClockMs() {
        return spec.createdAtMs() + scheduler.nowMs() + skippedMs;
    }

    /** Moves all wall clocks on at once, so that days pass without their hundreds of thousands of ticks. */
    public void skipWallClocks(long byMs) {
        skippedMs += byMs;
    }

    Replica open(ReplicaContext context, Checkpoint checkpoint) {
        return replicas.open(context, checkpoint);
    }

    OptionalLong trustedNowMs(Group group, Node node) {
        int agreeing = 0;
        for (Member member : group.members()) {
            agreeing += Math.abs(member.node().skewMs() - node.skewMs()) <= CLOCK_TOLERANCE_MS ? 1 : 0;
        }
        return agreeing > group.members().size() / 2
                ? OptionalLong.of(wallClockMs() + node.skewMs())
                : OptionalLong.empty();
    }

    CompletableFuture<?> serve(int id, Request<?> request) {
        Node node = nodes.get(id - 1);
        if (!node.up()) {
            return Caller.absent();
        }
        SimulatedLoop worker = new SimulatedLoop(scheduler, node, "its service");
        return worker.background(() -> service.answer(id, request))
                .thenCompose(answer -> answer)
                .whenComplete((_, failure) -> Optional.ofNullable(failure).ifPresent(worker::expectRefusal));
    }
}
