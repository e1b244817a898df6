package clickledger.faults.rig;

import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.local.LocalPorts;
import clickledger.cluster.config.Member;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterCopy;
import clickledger.faults.clients.RecoveryWait;
import clickledger.support.Ports;
import clickledger.support.QuickStart;
import clickledger.support.Release;
import clickledger.support.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** A local cluster's processes, disks, clocks and network, and all that can be done to them. Each act is noted. */
public final class Machines implements AutoCloseable {
    private final PeerProxies network;
    private final Map<Integer, SmallDisk> smallDisks = new HashMap<>();
    private final Map<Integer, Release> onEarlierRelease = new HashMap<>();
    private final Consumer<String> note;
    private final LocalCluster cluster;
    private final List<String> jvmOptions;
    private final int port;
    private int slotsUsed;

    Machines(TrialCluster scenario, Path folder, Consumer<String> note) throws IOException {
        this.note = note;
        network = new PeerProxies(scenario.roundTripMs);
        port = Ports.free();
        slotsUsed = scenario.nodes;
        cluster = scenario.creator != null
                ? createdByEarlierRelease(scenario, folder)
                : LocalCluster.create(
                        folder,
                        port,
                        new LocalCluster.Shape(
                                scenario.nodes, scenario.manualClock, scenario.settings, scenario.tls, scenario.zones),
                        node -> scenario.tls
                                ? LocalPorts.peerPort(port, node)
                                : network.proxy(node, LocalPorts.peerPort(port, node)));
        jvmOptions = new ArrayList<>(scenario.jvmOptions);
        jvmOptions.add("-D" + TestNode.PLANT_BUGS + "=" + scenario.plantsBugs);
        for (int node : scenario.diskMib == 0 ? new int[0] : all()) {
            Path mount = Files.createDirectories(node(node).directory().resolve("small"));
            smallDisks.put(node, new SmallDisk(mount, scenario.diskMib));
            set(node, "data.dir", mount.resolve("data").toString());
        }
    }

    private LocalCluster createdByEarlierRelease(TrialCluster scenario, Path folder) throws IOException {
        List<String> words = new ArrayList<>(List.of(
                "local",
                "up",
                "--dir=" + folder,
                "--port=" + port,
                "--nodes=" + scenario.nodes,
                "--manual-clock=" + scenario.manualClock));
        scenario.settings.forEach((name, value) -> words.addAll(List.of("--set", name + "=" + value)));
        scenario.creator.run(words);
        LocalCluster created = LocalCluster.open(folder);
        created.kill();
        created.nodes().forEach(node -> onEarlierRelease.put(node.id(), scenario.creator));
        return created;
    }

    public int[] all() {
        return cluster.nodes().stream().mapToInt(LocalNode::id).toArray();
    }

    public int[] allBut(int... nodes) {
        return Arrays.stream(all())
                .filter(node -> Arrays.stream(nodes).noneMatch(left -> left == node))
                .toArray();
    }

    public LocalNode node(int node) {
        return cluster.node(node);
    }

    public SmallDisk smallDisk(int node) {
        return smallDisks.get(node);
    }

    String token() throws IOException {
        return cluster.token();
    }

    /**
     * Does what {@code clickledger nodes add} does, but with a proxy before the new node, and doesn't start it.
     *
     * @param register posts the node's addresses to the cluster, and gives the answer
     */
    public int add(Function<String, JsonNode> register) throws IOException {
        int slot = ++slotsUsed;
        String url = "http://127.0.0.1:" + LocalPorts.httpPort(port, slot);
        String peerAddress = "127.0.0.1:" + network.proxy(slot, LocalPorts.peerPort(port, slot));
        JsonNode roster = register.apply("{\"url\": \"%s\", \"peer_address\": \"%s\"}".formatted(url, peerAddress));
        List<Roster.Seat> seats = roster.get("nodes")
                .valueStream()
                .map(node -> new Member(
                        node.get("id").asInt(),
                        node.get("peer_address").asString(),
                        node.get("url").asString(),
                        node.get("zone").asString()))
                .map(member -> new Roster.Seat(member, Roster.Duty.ACTIVE))
                .toList();
        LocalNode node = cluster.addNode(slot, slot, Map.of());
        RosterCopy.write(
                node.configDir(), Roster.forNewNode(roster.get("replicas").asInt(), seats));
        return slot;
    }

    /** Takes a node away for good. */
    public void retire(int node) throws IOException {
        kill(node);
        node(node).retire();
    }

    /** Starts those that are down. */
    public void start(int... nodes) throws IOException {
        note("start", nodes);
        for (int node : nodes) {
            List<String> prefix = new ArrayList<>();
            if (smallDisks.containsKey(node)) {
                prefix.addAll(smallDisk(node).prefix());
            }
            prefix.addAll(QuickStart.ARCHIVED.prefix());
            Release earlier = onEarlierRelease.get(node);
            node(node)
                    .start(
                            earlier != null
                                    ? earlier.launch(jvmOptions)
                                    : new Launch(prefix, jvmOptions, TestNode.class.getName())
                                            .with(QuickStart.ARCHIVED.jvmOptions()));
        }
    }

    void found() throws IOException {
        cluster.awaitReady();
    }

    /** A node that ends by itself fails the wait. */
    public void awaitReady(int... nodes) {
        for (int node : nodes) {
            RecoveryWait.until("node " + node + " is ready", () -> {
                if (node(node).process().isEmpty()) {
                    throw new AssertionError("node " + node + " has exited");
                }
                return LocalCluster.isReady(node(node));
            });
        }
        note("ready", nodes);
    }

    /** From its next start the node runs that release, or with null this one. */
    public void install(int node, Release release) {
        note(release == null ? "install this release on" : "install " + release.number + " on", node);
        onEarlierRelease.put(node, release);
    }

    /** SIGTERM, as for a planned restart. */
    public void stop(int node) {
        note("stop", node);
        node(node).stop();
    }

    /** SIGKILL, to all at the same moment. */
    public void kill(int... nodes) {
        note("kill", nodes);
        List<ProcessHandle> processes = Arrays.stream(nodes)
                .boxed()
                .flatMap(node -> node(node).process().stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> RecoveryWait.until("a killed node is gone", () -> !process.isAlive()));
    }

    /** Kills the nodes and empties their disks. */
    public void destroy(int... nodes) throws IOException {
        kill(nodes);
        note("empty", nodes);
        for (int node : nodes) {
            Disks.empty(node(node).dataDir());
        }
    }

    /** Its files stand still from the return on. */
    public void pause(int node) throws IOException {
        note("STOP", node);
        Signals.pause(node(node).process().orElseThrow());
    }

    public void resume(int node) throws IOException {
        signal("CONT", node);
    }

    void logThreads(int node) throws IOException {
        signal("QUIT", node);
    }

    /** Nothing that {@code from} sends reaches {@code to}. */
    public void cut(int[] from, int[] to) {
        note("cut " + Arrays.toString(from) + " to", to);
        Arrays.stream(from).forEach(sender -> Arrays.stream(to).forEach(receiver -> network.cut(sender, receiver)));
    }

    /** Only the link from the one to the other, so a third node may carry their traffic. */
    public void cutLink(int from, int to) {
        note("cut the link from " + from + " to", to);
        network.cutLink(from, to);
    }

    /** Cuts these nodes off from the rest, both ways. Clients still reach them. */
    public void isolate(int... nodes) {
        cut(nodes, allBut(nodes));
        cut(allBut(nodes), nodes);
    }

    public void heal() {
        note("heal");
        network.heal();
    }

    /** Sets the nodes' wall clocks to this machine's plus a shift. */
    public void shiftClocks(long shiftMs, int... nodes) {
        note("clock " + shiftMs + " ms on", nodes);
        try {
            for (int node : nodes) {
                Path file = node(node).directory().resolve(TestNode.SHIFT_FILE);
                Path draft = Files.writeString(file.resolveSibling("draft"), Long.toString(shiftMs));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Holds from the node's next start. */
    public void set(int node, String setting, String value) throws IOException {
        note("set " + setting + "=" + value + " on", node);
        Path file = node(node).configDir().resolve("node.properties");
        Files.writeString(file, setting + "=" + value + "\n", StandardOpenOption.APPEND);
    }

    @Override
    public void close() throws IOException {
        kill(all());
        network.close();
        smallDisks.values().forEach(SmallDisk::close);
    }

    private void signal(String signal, int node) throws IOException {
        note(signal, node);
        Signals.send(signal, node(node).process().orElseThrow());
    }

    private void note(String act, int... nodes) {
        note.accept(nodes.length == 0 ? act : act + " " + Arrays.toString(nodes));
    }
}
