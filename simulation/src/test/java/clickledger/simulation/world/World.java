package clickledger.simulation.world;

import clickledger.cluster.backup.Restore;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.files.Seeding;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterCopy;
import clickledger.cluster.net.Transport;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A cluster of simulated machines that run the shipping consensus, logs, disk identity and catch-up. It knows nothing of clicks. */
public final class World {
    /** Answers the requests to a node that its replication doesn't serve. */
    public interface NodeService {
        CompletableFuture<?> answer(int node, Request<?> request);
    }

    /** A further part of each node's program, which starts and dies with it. */
    public interface NodePart {
        void start(SimulatedNode node, Machine machine, Transport transport, Shards shards) throws IOException;
    }

    /** What replicas that only store have done. */
    public enum StoringStep {
        BEGAN,
        TOOK_CHECKPOINT,
        WARMED,
        WON_ELECTION
    }

    private final Map<StoringStep, Long> storingSteps = new TreeMap<>();
    private final List<NodePart> parts = new ArrayList<>();
    private final Scheduler scheduler;
    private final Replica.Factory replicas;
    private final Layout layout;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final List<Group> groups = new CopyOnWriteArrayList<>();
    private final Map<ShardId, Group> unfounded = new LinkedHashMap<>();
    private final Founders founders = new Founders(this);
    private final AwaitedFiles awaitedFiles = new AwaitedFiles(this);
    private Consumer<SimulatedNode> onEvent = _ -> {};
    private ClusterDefinition definition;
    private NodeService service = (_, _) -> SimulatedCaller.absent();
    private boolean trustsEveryDisk;
    private SimulatedBuckets buckets;
    private long lastWordMs = Long.MIN_VALUE;
    private long outsideCalls;
    private Restore restored;
    private long skippedMs;
    private long skippedAtMs;

    public World(Scheduler scheduler, ClusterSpec spec, int nodeCount, Replica.Factory replicas) {
        this(scheduler, spec, Layout.oneSite(nodeCount), replicas);
    }

    public World(Scheduler scheduler, ClusterSpec spec, Layout layout, Replica.Factory replicas) {
        Logs.require();
        this.scheduler = scheduler;
        this.replicas = replicas;
        network = new SimulatedNetwork(scheduler);
        this.layout = layout;
        network.setDistances(layout);
        definition = define(spec, layout, null);
        spec.initialMap().allShards().forEach(shard -> groups.add(new Group(this, shard)));
        IntStream.rangeClosed(1, layout.zones().size())
                .forEach(id -> nodes.add(new SimulatedNode(this, id, scheduler.random())));
        scheduler.after(0, () -> nodes.forEach(SimulatedNode::start));
        new TimeBounds(this).watch();
    }

    /** Before anything has run. */
    public void restore(Restore restore) {
        definition = define(spec(), layout, new ClusterDefinition.Origin("old", restore.name(), null, null));
        restored = restore;
        nodes.forEach(this::seed);
    }

    void seed(SimulatedNode node) {
        try {
            restored.seed(new Seeding(node.config(), node.dataDisk()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Before anything has run. */
    public void beginWithFormat(int version) {
        definition = new ClusterDefinition(
                spec(),
                definition.replicas(),
                definition.founders(),
                definition.adminTokenSha256(),
                definition.local(),
                definition.settings(),
                definition.origin(),
                version);
    }

    /** Before anything has run. */
    public void onStart(NodePart part) {
        parts.add(part);
    }

    /** Before anything has run. */
    public void offloadTo(SimulatedBuckets both) {
        buckets = both;
    }

    /** Null unless it offloads. */
    SimulatedBuckets buckets() {
        return buckets;
    }

    List<NodePart> parts() {
        return parts;
    }

    /** From now on an operator trusts each log as soon as it opens. So a machine that is put back can lose committed entries. */
    public void trustEveryDisk() {
        trustsEveryDisk = true;
    }

    /** Ends {@link #trustEveryDisk}. */
    public void trustNoDisk() {
        trustsEveryDisk = false;
    }

    boolean trustsEveryDisk() {
        return trustsEveryDisk;
    }

    void noteWord(long atMs) {
        lastWordMs = Math.max(lastWordMs, atMs);
    }

    /** When an operator's word last ended a doubt, by that machine's clock. */
    public long lastWordMs() {
        return lastWordMs;
    }

    public void serveNodeRequests(NodeService with) {
        service = with;
    }

    /** The listener hears where a log has been opened or deleted, a member has begun to lead, or its voters have changed. */
    public void onEvent(Consumer<SimulatedNode> listener) {
        onEvent = listener;
    }

    void happened(SimulatedNode where) {
        onEvent.accept(where);
    }

    /** How often each was taken, which shows that a run tested it. */
    public Map<StoringStep, Long> storingSteps() {
        return storingSteps;
    }

    public Founders founders() {
        return founders;
    }

    public Scheduler scheduler() {
        return scheduler;
    }

    public static Roster founding(ClusterSpec spec, int nodeCount) {
        return founding(spec, Layout.oneSite(nodeCount));
    }

    public static Roster founding(ClusterSpec spec, Layout layout) {
        return Roster.founding(define(spec, layout, null));
    }

    public Layout layout() {
        return layout;
    }

    ClusterDefinition definition() {
        return definition;
    }

    public ClusterSpec spec() {
        return definition.spec();
    }

    public SimulatedNetwork network() {
        return network;
    }

    public List<SimulatedNode> nodes() {
        return nodes;
    }

    public SimulatedNode node(int id) {
        return nodes.get(id - 1);
    }

    /** Adds a machine, has the roster changed, which may name it before it answers, and gives it the addresses. */
    public SimulatedNode enlist(Supplier<Roster> change) {
        SimulatedNode node = new SimulatedNode(
                this, nodes.size() + 1, scheduler.dice("new machines").split());
        nodes.add(node);
        Roster roster = change.get();
        try {
            RosterCopy.write(node.configDisk(), Roster.forNewNode(roster.replicas(), roster.seats()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return node;
    }

    /** Those that have been founded. */
    public Collection<Group> groups() {
        if (!unfounded.isEmpty()) {
            Roster roster = roster();
            ShardMap map = roster.shardMap(spec());
            unfounded.values().removeIf(group -> {
                boolean founded = group.hasHadLeader()
                        || map.has(group.shard())
                        || roster.growthOrNone().hasFounded(group.shard());
                return founded && groups.add(group);
            });
        }
        return groups;
    }

    public Group group(ShardId shard) {
        return groups.stream()
                .filter(group -> group.shard().equals(shard))
                .findAny()
                .orElseGet(() -> unfounded.computeIfAbsent(shard, _ -> new Group(this, shard)));
    }

    /** All that may have a replica somewhere. */
    public List<ShardId> shards() {
        return Stream.concat(groups.stream(), unfounded.values().stream())
                .map(Group::shard)
                .toList();
    }

    public ShardMap shardMap() {
        return roster().shardMap(spec());
    }

    /** The newest roster that any running node has. */
    public Roster roster() {
        return nodes.stream()
                .flatMap(node -> node.program().stream())
                .map(program -> program.roster().current())
                .max(Comparator.comparingLong(Roster::version))
                .orElseGet(() -> Roster.founding(definition));
    }

    /** Whether all running nodes have the same roster. */
    public boolean agreesOnRoster() {
        return nodes.stream()
                        .flatMap(node -> node.program().stream())
                        .map(program -> program.roster().current().version())
                        .distinct()
                        .count()
                <= 1;
    }

    /** For how long nothing has been wrong with the network or any node. */
    long calmForMs() {
        return nodes.stream().mapToLong(SimulatedNode::calmForMs).reduce(network.calmForMs(), Math::min);
    }

    /** How clients reach the cluster. */
    public Shards outside() {
        return new SimulatedCaller(this);
    }

    /** As a client's call goes: to one node, whose router finds the leader. */
    public <R> CompletableFuture<R> callThrough(
            SimulatedNode gateway, ShardId shard, Request<R> request, long timeoutMs) {
        return new SimulatedCaller(this).callThrough(gateway.id(), shard, request, timeoutMs);
    }

    long nextCall() {
        return ++outsideCalls;
    }

    /** What a right wall clock shows. */
    public long wallClockMs() {
        return spec().createdAtMs() + elapsedMs();
    }

    /**
     * Moves all clocks on at once, the monotonic ones too, as if every machine had been suspended. So days pass without their
     * hundreds of thousands of ticks.
     */
    public void skipWallClocks(long byMs) {
        // Hours of a wrong time server would slew the cluster time, as they should, so its fault ends first.
        if (nodes.stream().allMatch(node -> node.skewMs() != 0)) {
            nodes.forEach(node -> node.skewClock(0));
        }
        skippedMs += byMs;
        skippedAtMs = scheduler.nowMs();
    }

    /** A machine that was replaced may have its successor's address. */
    SimulatedNode machineAt(int id) {
        return node(id).predecessor()
                .filter(old -> old.running() && scheduler.dice("addresses").chance(0.1))
                .orElse(node(id));
    }

    public AwaitedFiles awaitedFiles() {
        return awaitedFiles;
    }

    public long msSinceSkip() {
        return scheduler.nowMs() - skippedAtMs;
    }

    long elapsedMs() {
        return scheduler.nowMs() + skippedMs;
    }

    Replica.Factory replicas() {
        return replicas;
    }

    NodeService service() {
        return service;
    }

    private static ClusterDefinition define(ClusterSpec spec, Layout layout, ClusterDefinition.Origin origin) {
        List<clickledger.cluster.config.Member> founders = IntStream.rangeClosed(
                        1, layout.zones().size())
                .mapToObj(id -> new clickledger.cluster.config.Member(id, "node" + id + ":1", "", layout.zoneOf(id)))
                .toList();
        return new ClusterDefinition(
                spec,
                layout.replicas(),
                founders,
                new byte[32],
                false,
                new TreeMap<>(),
                origin,
                FormatVersion.newest());
    }
}
