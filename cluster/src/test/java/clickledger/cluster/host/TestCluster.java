package clickledger.cluster.host;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.identity.FoundingState;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.log.TestLog;
import clickledger.cluster.machine.Elapsed;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.LocalMachine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.net.Directory;
import clickledger.cluster.net.HeldPorts;
import clickledger.cluster.net.PeerTransport;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Router;
import clickledger.cluster.net.Transport;
import clickledger.cluster.time.NodeClock;
import clickledger.core.io.FormatVersion;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Nodes in one process, on real sockets and disks, that run {@link NumberList}s. */
final class TestCluster implements AutoCloseable {
    static final ShardId SHARD = ShardId.click(0);
    static final long PATIENT_MS = 60_000;

    final List<Node> nodes = new ArrayList<>();
    final Set<Long> confirmed = ConcurrentHashMap.newKeySet();
    volatile BiConsumer<Request<?>, Object> onAnswer = (_, _) -> {};
    private final Set<List<Integer>> cutLinks = ConcurrentHashMap.newKeySet();
    private final Set<List<Integer>> cutRoutes = ConcurrentHashMap.newKeySet();
    private final List<Member> members = new ArrayList<>();
    private final AtomicLong numbers = new AtomicLong();
    private final HeldPorts heldPorts = new HeldPorts();
    private final ClusterDefinition definition;
    private boolean founded;

    TestCluster(Path root, int size, int replicas) throws IOException {
        List<Integer> ports = new ArrayList<>();
        for (int id = 1; id <= size; id++) {
            ports.add(heldPorts.take());
            members.add(new Member(id, "127.0.0.1:" + ports.getLast(), "", ""));
        }
        Settings settings = new Settings(Map.of("shards", "1", "replicas", "" + replicas), Setting.OF_CLUSTER);
        definition = ClusterDefinition.create(settings, members, null, new byte[32], false);
        for (int id = 1; id <= size; id++) {
            nodes.add(new Node(id, root.resolve("node" + id), ports.get(id - 1)));
        }
    }

    static TestCluster started(Path root, int size, int replicas) throws IOException {

        TestCluster cluster = new TestCluster(root, size, replicas);
        try {
            cluster.nodes.forEach(Node::start);
            cluster.awaitSettled();
        } catch (RuntimeException e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    /** All nodes must be stopped, and have empty folders. */
    void foundAgain() {
        founded = false;
        nodes.forEach(Node::start);
        awaitSettled();
    }

    /** Stands in for the operator. */
    private void foundOnceAllRun() {
        if (founded || running().size() < definition.founders().size()) {
            return;
        }
        founded = true;
        Transport first = node(1).transport;
        List<String> disks = await().until(
                        () -> first.call(1, new FoundingState.Read(), PATIENT_MS)
                                .join()
                                .disks(),
                        named -> !named.isEmpty());
        first.call(1, new FoundingState.Consent(disks), PATIENT_MS).join();
    }

    static ConditionFactory await() {
        return Awaitility.await().pollInterval(Duration.ofMillis(20)).atMost(Duration.ofMillis(PATIENT_MS));
    }

    Node node(int id) {
        return nodes.get(id - 1);
    }

    List<Node> running() {
        return nodes.stream().filter(Node::isRunning).toList();
    }

    Node leader() {
        return await().until(() -> running().stream().filter(Node::leads).toList(), leaders -> leaders.size() == 1)
                .getFirst();
    }

    List<Node> others(Node node) {
        return nodes.stream().filter(other -> other.id != node.id).toList();
    }

    void awaitSettled() {
        await().until(() ->
                running().stream().flatMap(node -> node.host.reports().stream()).allMatch(ReplicaReport::serving));
    }

    void add(int count, int paddingBytes) {
        for (int i = 0; i < count; i++) {
            add(running().getFirst(), paddingBytes, PATIENT_MS).join();
        }
    }

    CompletableFuture<?> add(Node through, int paddingBytes, long timeoutMs) {
        long number = numbers.incrementAndGet();
        return through.router
                .callLeader(SHARD, new NumberList.Add(number, paddingBytes), timeoutMs)
                .thenRun(() -> confirmed.add(number))
                // A call through a node that stops meanwhile is never answered.
                .orTimeout(2 * timeoutMs, TimeUnit.MILLISECONDS);
    }

    /** Every replica comes to serve the same list, and it has every confirmed number. */
    void assertNothingLost() {
        add(1, 0);
        await().ignoreExceptions().untilAsserted(() -> {
            List<Long> truth = leader().read(true).all();
            for (int voter : leader().report().orElseThrow().voters()) {
                if (node(voter).isRunning()) {
                    assertThat(node(voter).read(false).all()).isEqualTo(truth);
                }
            }
        });
        assertThat(running()
                        .getFirst()
                        .router
                        .callLeader(SHARD, new NumberList.Read(true), PATIENT_MS)
                        .join()
                        .all())
                .containsAll(confirmed);
    }

    /** Loses all of the host's messages from one node to another, answers included. */
    void cut(Node from, Node to) {
        cutLinks.add(List.of(from.id, to.id));
    }

    void isolate(Node node) {
        for (Node other : others(node)) {
            cut(node, other);
            cut(other, node);
        }
    }

    /** Loses what the node's router sends to the others, such as its replicas' applications to their leaders. */
    void cutRoutesOf(Node node) {
        others(node).forEach(other -> cutRoutes.add(List.of(node.id, other.id)));
    }

    void heal() {
        cutLinks.clear();
        cutRoutes.clear();
    }

    @Override
    public void close() {
        nodes.parallelStream().forEach(Node::stop);
        heldPorts.close();
    }

    static void copyFolder(Path from, Path to) throws IOException {
        if (Files.exists(to)) {
            deleteFolder(to);
        }
        Files.walkFileTree(from, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) throws IOException {
                Files.createDirectories(to.resolve(from.relativize(folder)));
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                try {
                    Files.copy(file, to.resolve(from.relativize(file)));
                    return FileVisitResult.CONTINUE;
                } catch (NoSuchFileException e) {
                    return visitFileFailed(file, e);
                }
            }

            // A running node may rename a draft between the listing and the copy.
            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (!file.toString().matches(".*\\.(tmp|draft)")) {
                    throw failure;
                }
                return FileVisitResult.CONTINUE;
            }
        });
    }

    static void deleteFolder(Path folder) throws IOException {
        new LocalDisk(folder.getParent()).delete(folder.getFileName().toString());
    }

    static void flipBit(Path file, long offset) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) offset] ^= 4;
        Files.write(file, bytes);
    }

    final class Node {
        final int id;
        volatile WeakReference<NumberList> newestList;
        final Path home;
        final Map<String, String> settings = new HashMap<>(Map.of("data.dir", "../data", "disk.reserve", "1m"));
        private final int port;
        private Object lastIdentity;
        volatile RaftHost host;
        volatile Router router;
        volatile long clockOffsetMs;
        String fileSuffix = "";
        private LocalMachine machine;
        private PeerTransport transport;

        Node(int id, Path home, int port) {
            this.id = id;
            this.home = home;
            this.port = port;
            settings.put("node.id", "" + id);
        }

        synchronized void start() {
            try {
                NodeConfig config = new NodeConfig(
                        Files.createDirectories(home.resolve("config")),
                        definition,
                        new Settings(settings, Setting.OF_NODE));
                Directory directory = new Directory(id, 0, members);
                directory.allowFormat(FormatVersion.newest());
                machine = new LocalMachine(
                        config.dataDir(),
                        config.configDir(),
                        home.resolve("boot"),
                        () -> Instant.now().plusMillis(clockOffsetMs));
                transport = new PeerTransport(id, definition.spec().clusterId(), directory, null, machine);
                transport.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                Peers peers = new Peers(
                        transport,
                        directory,
                        new NodeClock(
                                new NodeClock.Surroundings(
                                        transport.self(),
                                        false,
                                        machine.wallClock()::millis,
                                        Elapsed::nowMs,
                                        () -> directory.members().size(),
                                        agreeing -> agreeing.size()
                                                > directory.members().size() / 2,
                                        _ -> false,
                                        _ -> {}),
                                null),
                        machine);
                router = new Router(new LossyTransport(transport, cutRoutes), peers, machine.loop());
                host = RaftHost.start(
                        config,
                        machine,
                        new LossyTransport(transport, cutLinks),
                        peers,
                        router,
                        null,
                        CompletableFuture.completedFuture(List.of()),
                        _ -> (context, checkpoint) -> {
                            NumberList list = new NumberList(context, checkpoint, false, fileSuffix);
                            if (context.shard().equals(SHARD)) {
                                newestList = new WeakReference<>(list);
                            }
                            return list;
                        });
                router.attach(host);
                foundOnceAllRun();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Saves nothing that a crash would not have saved. */
        synchronized void stop() {
            RaftHost stopping = host;
            if (stopping != null) {
                lastIdentity = stopping.member(SHARD).map(RaftMember::self).orElse(null);
            }
            host = null;
            if (transport != null) {
                transport.close();
            }
            if (stopping != null) {
                stopping.stop().join();
            }
            if (machine != null) {
                machine.close();
                machine = null;
                transport = null;
            }
        }

        NodeLoop loop() {
            return machine.loop();
        }

        boolean isRunning() {
            return host != null;
        }

        Optional<ReplicaReport> report() {
            return Optional.ofNullable(host).stream()
                    .flatMap(running -> running.reports().stream())
                    .filter(report -> report.shard().equals(SHARD))
                    .findFirst();
        }

        boolean leads() {
            return report().filter(ReplicaReport::leading).isPresent();
        }

        boolean serves() {
            return report().filter(ReplicaReport::serving).isPresent();
        }

        NumberList.Numbers read(boolean linearizable) {
            return (NumberList.Numbers)
                    host.handle(SHARD, new NumberList.Read(linearizable)).join();
        }

        Path data() {
            return home.resolve("data");
        }

        Path shardFile(String name) {
            return data().resolve(SHARD.toString()).resolve(name);
        }

        /** Those that hold records, the oldest first. */
        List<Path> segments() throws IOException {
            return TestLog.segmentsInUse(new LogFolder(new LocalDisk(shardFile("")), "log")).stream()
                    .map(shardFile("log")::resolve)
                    .toList();
        }

        List<Path> logFiles(String prefix) throws IOException {
            try (Stream<Path> paths = Files.walk(shardFile("log"))) {
                return paths.filter(path -> path.getFileName().toString().startsWith(prefix))
                        .sorted()
                        .toList();
            }
        }

        /** The one that it has, or had when it stopped. */
        Object identity() {
            return isRunning()
                    ? await().until(() -> host.member(SHARD), Optional::isPresent)
                            .orElseThrow()
                            .self()
                    : lastIdentity;
        }
    }

    private final class LossyTransport implements Transport {
        private final Transport real;
        private final Set<List<Integer>> cuts;

        LossyTransport(Transport real, Set<List<Integer>> cuts) {
            this.real = real;
            this.cuts = cuts;
        }

        @Override
        public int self() {
            return real.self();
        }

        @Override
        public <R> CompletableFuture<R> call(int node, Request<R> request, long timeoutMs) {
            if (cuts.contains(List.of(self(), node))) {
                return lost(timeoutMs);
            }
            return real.call(node, request, timeoutMs).thenCompose(answer -> {
                if (cuts.contains(List.of(node, self()))) {
                    return lost(timeoutMs);
                }
                onAnswer.accept(request, answer);
                return CompletableFuture.completedFuture(answer);
            });
        }

        @Override
        public void send(int node, Request<?> request) {
            if (!cuts.contains(List.of(self(), node))) {
                real.send(node, request);
            }
        }

        @Override
        public void reset(int node) {
            real.reset(node);
        }

        @Override
        public <R, Q extends Request<R>> void serve(Class<Q> type, Handler<Q, R> handler) {
            real.serve(type, handler);
        }

        private static <R> CompletableFuture<R> lost(long timeoutMs) {
            return CompletableFuture.supplyAsync(
                    () -> {
                        throw new Refusal(Refusal.Code.UNKNOWN, "the link is cut");
                    },
                    CompletableFuture.delayedExecutor(timeoutMs, TimeUnit.MILLISECONDS));
        }
    }
}
