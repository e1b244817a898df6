package clickledger.cluster.identity;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.log.RaftLog;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.ManualNodeLoop;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.ReplicaLoop;
import clickledger.cluster.machine.SimulatedDisk;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.Transport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.DurableState;
import clickledger.raft.Entry;
import clickledger.raft.MemberId;
import clickledger.raft.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Three nodes' disk identities on simulated disks, with no Raft: a test writes to their logs itself. */
public final class Rig {
    public static final ShardId SHARD = ShardId.click(0);

    private static final List<Member> MEMBERS = IntStream.rangeClosed(1, 3)
            .mapToObj(id -> new Member(id, "node" + id + ":1", "", Member.ownZone(id)))
            .toList();

    public final Node a;
    public final Node b;
    public final Node c;
    public final List<Node> nodes;

    private final ClusterDefinition definition;
    private final RandomGenerator random;
    private final Set<List<Integer>> cutLinks = new HashSet<>();

    boolean needsConsent;
    long uptimeMs;

    public Rig(long seed) {
        this(
                seed,
                ClusterDefinition.create(
                        new Settings(Map.of("shards", "1"), Setting.OF_CLUSTER), MEMBERS, null, new byte[32], false));
    }

    public Rig(long seed, ClusterDefinition definition) {
        this.definition = definition;
        random = new SplittableRandom(seed);
        nodes = definition.founders().stream()
                .map(member -> new Node(member.id()))
                .toList();
        a = nodes.get(0);
        b = nodes.get(1);
        c = nodes.get(2);
    }

    /** All three have founded, opened their logs of {@link #SHARD}, written an entry, and heard each other's marks. */
    static Rig founded() {
        Rig rig = new Rig(1);
        rig.nodes.forEach(Node::start);
        rig.nodes.forEach(node -> node.open().append());
        rig.runFor(2500);
        return rig;
    }

    /** Loses the calls from one node to another. */
    void cut(Node from, Node to) {
        cutLinks.add(List.of(from.id, to.id));
    }

    public void isolate(Node node) {
        nodes.forEach(other -> {
            cut(node, other);
            cut(other, node);
        });
    }

    public void heal() {
        cutLinks.clear();
    }

    public void runFor(long durationMs) {
        for (long ms = 0; ms < durationMs; ms++) {
            uptimeMs++;
            nodes.forEach(Node::turn);
        }
    }

    /** Gives how long it took. */
    public int runUntil(BooleanSupplier condition) {
        int waitedMs = 0;
        for (; !condition.getAsBoolean(); waitedMs++) {
            if (waitedMs > 60_000) {
                throw new AssertionError("the condition did not come true");
            }
            runFor(1);
        }
        return waitedMs;
    }

    public <T> T await(CompletableFuture<T> outcome) {
        runUntil(outcome::isDone);
        return outcome.join();
    }

    public final class Node {
        public final int id;
        public final SimulatedDisk data = new SimulatedDisk(random);
        public final SimulatedDisk config = new SimulatedDisk(random);
        SimulatedDisk boot = new SimulatedDisk(random);
        String host = "first";
        public DiskIdentity identity;
        public RaftLog log;
        public DurableState stored;
        public Throwable failure;

        private Life life;
        private long nextIndex;
        private long writes;
        private long synced;

        private Node(int id) {
            this.id = id;
        }

        public NodeConfig settings() {
            return new NodeConfig(Path.of(""), definition, new Settings(Map.of("node.id", "" + id), Setting.OF_NODE));
        }

        /** Kills it first, if it runs. */
        public Node start() {
            life = new Life(this);
            try {
                Directory directory = new Directory(id, 0, definition.founders());
                directory.allowFormat(definition.formatVersion());
                identity = DiskIdentity.open(settings(), life, life, directory);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } catch (SimulatedDisk.PowerCut _) {
                cutPower();
            }
            return this;
        }

        void kill() {
            life = null;
        }

        <R> R ask(Request<R> request) {
            return await(life.call(id, request, 1000));
        }

        boolean isUp() {
            return life != null;
        }

        void cutPower() {
            boot = new SimulatedDisk(random);
            kill();
            for (SimulatedDisk disk : List.of(data, config)) {
                disk.cutPower();
                disk.powerOn();
            }
        }

        public Node open() {
            return open(SHARD);
        }

        public Node open(ShardId shard) {
            log = await(identity.openLog(shard, Base.EMPTY));
            stored = log.takeStored();
            nextIndex = stored.base().index() + stored.entries().size() + 1;
            writes = 0;
            synced = 0;
            failure = null;
            log.start(count -> synced = count, cause -> failure = cause);
            return this;
        }

        /** Starts the node, opens its log, and says who it is. */
        public MemberId restart() {
            return start().open().self();
        }

        public MemberId self() {
            return log.self();
        }

        public Node append() {
            return write(entryAt(nextIndex, 1));
        }

        Write entryAt(long index, long term) {
            nextIndex = index + 1;
            return new Write.Entries(index, List.of(new Entry.Command(term, new LogPayload(new byte[] {1, 2, 3}))));
        }

        /** Returns once they are durable, the log has failed, or the node is down. */
        Node write(Write... batch) {
            for (Write write : batch) {
                writes++;
                log.write(write);
            }
            runUntil(() -> isSynced() || failure != null || !isUp());
            return this;
        }

        boolean isSynced() {
            return synced == writes;
        }

        private void turn() {
            try {
                if (life != null) {
                    life.loop.runFor(1);
                }
            } catch (SimulatedDisk.PowerCut _) {
                cutPower();
            }
        }
    }

    /** One life of a node. A message takes a millisecond. */
    private final class Life implements Machine, Transport {
        private final Node node;
        private final ManualNodeLoop loop = new ManualNodeLoop();
        private final Map<Class<?>, BiFunction<Integer, Object, CompletableFuture<?>>> handlers = new HashMap<>();

        Life(Node node) {
            this.node = node;
        }

        @Override
        @SuppressWarnings("unchecked")
        public <R> CompletableFuture<R> call(int to, Request<R> request, long timeoutMs) {
            CompletableFuture<R> answer = new CompletableFuture<>();
            loop.schedule(timeoutMs, () -> answer.completeExceptionally(new Refusal(Refusal.Code.UNKNOWN, "silence")));
            Life callee = nodes.get(to - 1).life;
            if (callee != null && !cutLinks.contains(List.of(node.id, to))) {
                callee.loop.schedule(1, () -> {
                    var _ = callee.handlers
                            .get(request.getClass())
                            .apply(node.id, request)
                            .whenComplete((value, failure) -> loop.schedule(1, () -> {
                                if (failure == null) {
                                    answer.complete((R) value);
                                } else {
                                    answer.completeExceptionally(Refusal.unwrap(failure));
                                }
                            }));
                });
            }
            return answer;
        }

        @Override
        public void send(int node, Request<?> request) {
            var _ = call(node, request, 1000);
        }

        @Override
        public void reset(int node) {}

        @Override
        public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
            handlers.put(type, (from, request) -> handler.handle(from, type.cast(request)));
        }

        @Override
        public int self() {
            return node.id;
        }

        @Override
        public Disk data() {
            return node.data;
        }

        @Override
        public Disk config() {
            return node.config;
        }

        @Override
        public Disk boot() {
            return node.boot;
        }

        @Override
        public NodeLoop loop() {
            return loop;
        }

        @Override
        public ReplicaLoop newReplicaLoop(
                String name, Consumer<Throwable> onFailure, Consumer<DamagedFileException> onDamage) {
            throw new UnsupportedOperationException();
        }

        @Override
        public InstantSource wallClock() {
            throw new UnsupportedOperationException();
        }

        @Override
        public long uptimeMs() {
            return uptimeMs;
        }

        @Override
        public String hostId() {
            return node.host;
        }

        @Override
        public boolean foundsUnasked() {
            return !needsConsent;
        }

        @Override
        public RandomGenerator random() {
            return random;
        }
    }
}
