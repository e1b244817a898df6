package clickledger.cli.local;

import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.NewCluster;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster of processes on this machine's loopback address, kept in one folder. */
public final class LocalCluster {
    /** Lies in the folder from a restore's first change there to its last. */
    public static final String RESTORE_MARK = "restore.unfinished";

    private static final String HOST = "127.0.0.1";
    private static final String NODE_PREFIX = "node-";
    private static final Duration START_LIMIT = Duration.ofMinutes(3);

    private final Path directory;

    /**
     * What a new cluster is to be.
     *
     * @param tls as on separate machines, to rehearse or measure that
     * @param zones one for each node, or none
     */
    public record Shape(
            int nodes, @Nullable Instant manualClock, Map<String, String> settings, boolean tls, List<String> zones) {
        public Shape(int nodes, @Nullable Instant manualClock, Map<String, String> settings, boolean tls) {
            this(nodes, manualClock, settings, tls, List.of());
        }

        public Shape(int nodes, @Nullable Instant manualClock, Map<String, String> settings) {
            this(nodes, manualClock, settings, false);
        }
    }

    private LocalCluster(Path directory) throws IOException {
        this.directory = directory.toRealPath();
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(NewCluster.ADMIN_TOKEN_FILE));
    }

    public static boolean isHalfRestored(Path directory) {
        return Files.exists(directory.resolve(RESTORE_MARK));
    }

    public static LocalCluster open(Path directory) throws IOException {
        if (!exists(directory)) {
            throw new ConfigException(directory + " holds no local cluster; create one with: clickledger local up");
        }
        return new LocalCluster(directory);
    }

    /** Also those of a cluster that is only partly written. */
    public static List<LocalNode> nodesIn(Path directory) throws IOException {
        return Files.isDirectory(directory) ? new LocalCluster(directory).nodes() : List.of();
    }

    /** Writes a new cluster's configuration, and starts nothing. */
    public static LocalCluster create(Path directory, int port, Shape shape) throws IOException {
        return create(directory, port, shape, id -> LocalPorts.peerPort(port, id));
    }

    /** The same, with the port that a node's peers dial given apart, so that a proxy can stand in between. */
    public static LocalCluster create(Path directory, int port, Shape shape, IntUnaryOperator dialledPort)
            throws IOException {
        requireVacant(directory);
        return write(directory, port, plan(port, shape, dialledPort));
    }

    public static void requireVacant(Path directory) throws IOException {
        if (exists(directory)) {
            throw new ConfigException(directory + " holds a cluster already");
        }
        if (!nodesIn(directory).isEmpty()) {
            throw new ConfigException(directory + " holds nodes' folders but no " + NewCluster.ADMIN_TOKEN_FILE
                    + "; put that back, make a new one with clickledger token reset-admin, or choose another folder");
        }
    }

    /** Checks the options and the ports, and writes nothing. */
    public static NewCluster plan(int port, Shape shape) throws IOException {
        return plan(port, shape, id -> LocalPorts.peerPort(port, id));
    }

    private static NewCluster plan(int port, Shape shape, IntUnaryOperator dialledPort) throws IOException {
        int nodes = shape.nodes;
        if (nodes < 1 || port < 1 || LocalPorts.peerPort(port, nodes) > 0xFFFF) {
            throw new ConfigException("cannot place " + nodes + " nodes from port " + port);
        }
        for (Setting<?> own : List.of(Setting.DATA_DIR, Setting.HTTP_LISTEN, Setting.PEER_LISTEN)) {
            if (shape.settings.containsKey(own.name())) {
                throw new ConfigException("setting " + own.name() + " is chosen by a local cluster for each node");
            }
        }
        // Whatever listens there now could answer the probes for readiness, and pass for this cluster.
        OptionalInt taken = LocalPorts.takenPort(port, nodes);
        if (taken.isPresent()) {
            throw new ConfigException("port " + taken.getAsInt() + " is in use; choose another range with --port");
        }
        List<Member> members = IntStream.rangeClosed(1, nodes)
                .mapToObj(id -> member(id, port, dialledPort.applyAsInt(id), shape.tls))
                .map(member -> shape.zones.isEmpty()
                        ? member
                        : new Member(member.id(), member.peerAddress(), member.url(), shape.zones.get(member.id() - 1)))
                .toList();
        Map<String, String> settings = new HashMap<>(shape.settings);
        if (shape.tls) {
            // Its nodes can't tell it from a cluster of separate machines.
            settings.put(Setting.PURPOSE.name(), "test");
        }
        return NewCluster.of(members, settings, shape.manualClock, !shape.tls);
    }

    /** Writes a cluster that was planned for that port into a vacant folder. */
    public static LocalCluster write(Path directory, int port, NewCluster founding) throws IOException {
        FoundingRecord.forget(directory);
        List<Member> members = founding.definition().founders();
        for (Member member : members) {
            LocalNode node = new LocalNode(member.id(), directory.resolve(NODE_PREFIX + member.id()));
            NodeConfig.create(
                    node.configDir(),
                    founding.definition(),
                    member.id(),
                    defaults(port, member.id(), members.size()),
                    founding.nodeSettings());
        }
        if (!founding.definition().local()) {
            AdminFolder admin = AdminFolder.create(directory, founding);
            for (LocalNode node : new LocalCluster(directory).nodes()) {
                admin.certify(node.configDir(), HOST);
            }
        } else {
            founding.writeAdminToken(directory);
        }
        return new LocalCluster(directory);
    }

    /** Whether {@link #write} would give it again, but for its identity. */
    public boolean isAsPlanned(int port, NewCluster founding) throws IOException {
        ClusterDefinition planned = founding.definition();
        List<LocalNode> nodes = nodes();
        for (LocalNode node : nodes) {
            NodeConfig config = node.config();
            ClusterDefinition found = config.definition();
            Settings settings =
                    NodeConfig.settingsOf(node.id(), defaults(port, node.id(), nodes.size()), founding.nodeSettings());
            if (!Objects.equals(found.origin(), planned.origin())
                    || !found.founders().equals(planned.founders())
                    || !found.settings().equals(planned.settings())
                    || !config.settings().texts(Setting.OF_NODE).equals(settings.texts(Setting.OF_NODE))) {
                return false;
            }
        }
        return nodes.size() == planned.founders().size();
    }

    public Path directory() {
        return directory;
    }

    public String token() throws IOException {
        return Files.readString(directory.resolve(NewCluster.ADMIN_TOKEN_FILE)).strip();
    }

    public List<LocalNode> nodes() {
        try (Stream<Path> folders = Files.list(directory)) {
            return folders.map(folder -> folder.getFileName().toString())
                    .filter(name -> name.matches(NODE_PREFIX + "\\d+"))
                    .map(name -> node(Integer.parseInt(name.substring(NODE_PREFIX.length()))))
                    .sorted(Comparator.comparingInt(LocalNode::id))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public LocalNode node(int id) {
        Path folder = directory.resolve(NODE_PREFIX + id);
        if (!Files.isDirectory(folder)) {
            throw new ConfigException(directory + " has no node " + id);
        }
        return new LocalNode(id, folder);
    }

    /** The lowest places in the cluster's range of ports that no node has. */
    public List<Integer> freeSlots(int count) {
        List<String> taken = urls();
        return Stream.iterate(1, slot -> slot + 1)
                .filter(slot -> !taken.contains(memberInSlot(slot).url()))
                .limit(count)
                .toList();
    }

    /** The addresses of a node in that place. */
    public Member memberInSlot(int slot) {
        int port = firstPort();
        return member(slot, port, LocalPorts.peerPort(port, slot), false);
    }

    /** Writes the configuration of a node that the cluster has just added, like that of the first. */
    public LocalNode addNode(int id, int slot, Map<String, String> settings) throws IOException {
        NodeConfig model = nodes().getFirst().config();
        Map<String, String> texts = model.settings().texts(Setting.OF_NODE);
        texts.keySet().removeAll(List.of(Setting.HTTP_LISTEN.name(), Setting.PEER_LISTEN.name()));
        texts.putAll(settings);
        LocalNode node = new LocalNode(id, directory.resolve(NODE_PREFIX + id));
        NodeConfig.create(node.configDir(), model.definition(), id, defaults(firstPort(), slot, nodes().size()), texts);
        return node;
    }

    public List<String> urls() {
        return nodes().stream().map(LocalNode::url).toList();
    }

    /** Starts the nodes that are down, and returns once their processes run. */
    public void start(Launch launch) throws IOException {
        for (LocalNode node : nodes()) {
            node.start(launch);
        }
    }

    public FoundingRecord founding() {
        return new FoundingRecord(directory, nodes().getFirst().config().definition());
    }

    /** Its nodes must have been started. {@code whileWaiting} may throw to end the wait. */
    public void foundIfNew(Runnable whileWaiting) throws IOException {
        FoundingRecord record = founding();
        if (record.mayFound() && !record.found(urls(), START_LIMIT, _ -> whileWaiting.run())) {
            throw new IOException(
                    "the cluster was not founded; see " + nodes().getFirst().logFile());
        }
    }

    /** Founds the cluster if it is new, and waits until every node serves. Fails as soon as one exits. */
    public void awaitReady() throws IOException {
        List<LocalNode> nodes = nodes();
        foundIfNew(() -> {
            try {
                requireRunning(nodes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        for (LocalNode awaited : nodes) {
            boolean settled = Polling.until(
                    START_LIMIT,
                    () -> nodes.stream().anyMatch(node -> node.process().isEmpty()) || isReady(awaited));
            requireRunning(nodes);
            if (!settled) {
                throw new IOException("node " + awaited.id() + " is not ready; see " + awaited.logFile());
            }
        }
    }

    public void stop() {
        LocalNode.stopAll(nodes());
    }

    public void kill() {
        nodes().forEach(LocalNode::kill);
    }

    public static boolean isReady(LocalNode node) {
        return Probe.isReady(node);
    }

    static String scheme(boolean tls) {
        return tls ? "https://" : "http://";
    }

    private static Member member(int id, int port, int dialledPort, boolean tls) {
        return new Member(
                id,
                HOST + ":" + dialledPort,
                scheme(tls) + HOST + ":" + LocalPorts.httpPort(port, id),
                Member.ownZone(id));
    }

    int firstPort() {
        return URI.create(nodes().getFirst()
                        .config()
                        .definition()
                        .founders()
                        .getFirst()
                        .url())
                .getPort();
    }

    /** The nodes share this machine, so each gets its part of the memory that a lone node would take. */
    private static Map<Setting<?>, String> defaults(int port, int id, int nodes) {
        long shareBytes = NodeConfig.machineMemoryBytes() / nodes;
        return Map.of(
                Setting.DATA_DIR, "../data",
                Setting.HTTP_LISTEN, HOST + ":" + LocalPorts.httpPort(port, id),
                Setting.PEER_LISTEN, HOST + ":" + LocalPorts.peerPort(port, id),
                Setting.MEMORY_HEAP, (NodeConfig.defaultHeapBytes(shareBytes) >> 20) + "m",
                Setting.MEMORY_IDS, (NodeConfig.defaultIdBytes(shareBytes) >> 20) + "m");
    }

    private static void requireRunning(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            if (node.process().isEmpty()) {
                throw new IOException("node " + node.id() + " exited: " + lastLogLine(node));
            }
        }
    }

    private static String lastLogLine(LocalNode node) throws IOException {
        List<String> lines = Files.readAllLines(node.logFile());
        return (lines.isEmpty() ? "no message" : lines.getLast()) + " (see " + node.logFile() + ")";
    }
}
