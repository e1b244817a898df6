package clickledger.cli.members;

import static clickledger.cli.members.NodeProgress.text;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.local.Launch;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.node.AdminFolder;
import clickledger.cli.node.NodeAddress;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Setting;
import clickledger.cluster.config.Settings;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.members.Roster;
import clickledger.cluster.members.RosterChange;
import clickledger.cluster.members.RosterCopy;
import clickledger.server.admin.auth.SeenTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Registers a new machine with the cluster, and writes what it needs to start. */
final class Enlisting {
    private final ClickLedgerClient client;
    private final NodesCommand.Common common;
    private final NodesCommand.Machine machine;
    private final Path directory;

    Enlisting(ClickLedgerClient client, NodesCommand.Common common, NodesCommand.Machine machine) {
        this.client = client;
        this.common = common;
        this.machine = machine;
        directory = common.cluster
                .directory()
                .orElseThrow(() -> new ConfigException("--dir must name the admin folder, or a local cluster's"));
        new Settings(machine.settings, Setting.OF_NODE);
    }

    /** @param count of a local cluster's new nodes */
    void add(List<NodeAddress> addresses, @Nullable Integer count, @Nullable Integer shards) throws IOException {
        if (!AdminFolder.isOne(directory)) {
            if (!addresses.isEmpty()) {
                throw new ConfigException("a local cluster chooses its nodes' addresses itself");
            }
            addLocally(count == null ? 1 : count, shards);
            return;
        }
        if (addresses.isEmpty() || count != null) {
            throw new ConfigException(
                    "name the new node's host" + (count == null ? "" : "; --count is for local clusters"));
        }
        List<Member> planned =
                addresses.stream().map(address -> address.member(0)).toList();
        if (planned.stream().map(Member::url).distinct().count() < planned.size()) {
            throw new ConfigException("two nodes have the same host and port");
        }
        addresses.forEach(this::requireFree);
        Path out = machine.newFolder();
        AdminFolder admin = new AdminFolder(directory);
        for (NodeAddress address : addresses) {
            rehearse(admin, address, out, machine.settings);
        }
        JsonNode nodes = register(
                addresses.stream()
                        .map(address -> fields(address.member(0), address.zone()))
                        .toList(),
                admin.lastNodeId(),
                shards);
        for (NodeAddress address : addresses) {
            Path folder = addresses.size() == 1
                    ? out
                    : out.resolve("node-" + idAt(nodes, address.member(0).url()));
            write(nodes, address, folder, machine.settings);
        }
    }

    private void addLocally(int count, @Nullable Integer shards) throws IOException {
        if (count < 1 || count > RosterChange.AddAll.MAX_NODES) {
            throw new ConfigException("--count must be from 1 to " + RosterChange.AddAll.MAX_NODES);
        }
        LocalCluster cluster = LocalCluster.open(directory);
        List<Integer> slots = cluster.freeSlots(count);
        int lastId = cluster.nodes().stream().mapToInt(LocalNode::id).max().orElse(0);
        JsonNode nodes = register(
                slots.stream()
                        .map(slot -> fields(cluster.memberInSlot(slot), null))
                        .toList(),
                lastId,
                shards);
        for (int slot : slots) {
            LocalNode node =
                    cluster.addNode(idAt(nodes, cluster.memberInSlot(slot).url()), slot, machine.settings);
            RosterCopy.write(node.configDir(), addresses(nodes));
            SeenTokens.forget(new LocalDisk(node.configDir()));
            node.start(Launch.asUserWants());
        }
    }

    private JsonNode register(List<Map<String, Object>> nodes, int afterId, @Nullable Integer shards) {
        boolean isSingle = nodes.size() == 1 && shards == null;
        Map<String, Object> request = new HashMap<>(isSingle ? nodes.getFirst() : Map.of("nodes", nodes));
        request.put("after_id", afterId);
        if (shards != null) {
            request.put("click_shards", shards);
        }
        return NodeChange.post(client, NodeProgress.PATH + (isSingle ? "" : "/add"), request);
    }

    private static Map<String, Object> fields(Member planned, @Nullable String zone) {
        Map<String, Object> fields = new HashMap<>(Map.of("peer_address", planned.peerAddress(), "url", planned.url()));
        if (zone != null) {
            fields.put("zone", zone);
        }
        return fields;
    }

    void replace(int id, @Nullable NodeAddress address) throws IOException {
        JsonNode old = client.get(NodeProgress.PATH)
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("id").intValue() == id)
                .findAny()
                .orElseThrow(() -> new ConfigException("there is no node " + id));
        if (!text(old, "state").equals("down")) {
            throw new ConfigException("node " + id + " is up; stop it for good first, or add one and remove this one");
        }
        if (AdminFolder.isOne(directory)) {
            enlist(
                    NodeProgress.PATH + "/" + id + "/address",
                    address == null ? NodeAddress.ofUrl(text(old, "url")) : address,
                    old.get("generation").intValue() + 1);
        } else {
            throw new ConfigException("to replace a local node, empty its data_dir and run: clickledger local up");
        }
    }

    /** Stops and deletes the local nodes that have left, or takes their URLs out of the admin folder. */
    static void forgetRemoved(ClusterOptions cluster, JsonNode nodes) throws IOException {
        Path directory = cluster.directory().orElse(null);
        List<Member> members = addresses(nodes).members();
        if (directory != null && AdminFolder.isOne(directory)) {
            new AdminFolder(directory).writeUrls(members);
        } else if (directory != null && LocalCluster.exists(directory)) {
            for (LocalNode node : LocalCluster.open(directory).nodes()) {
                if (members.stream().noneMatch(member -> member.id() == node.id())) {
                    node.retire();
                }
            }
        }
    }

    /** The cluster takes the same address again for a retry, which is right only for a node that has never come. */
    private void requireFree(NodeAddress address) {
        JsonNode nodes = client.get(NodeProgress.PATH);
        for (JsonNode node : nodes.get("nodes")) {
            boolean hasCome = !text(node, "state").equals("down")
                    || !text(node, "duty").equals("active")
                    || node.get("generation").intValue() > 0
                    || NodeProgress.replicasOf(node, nodes) > 0;
            if (hasCome && text(node, "peer_address").equals(address.member(0).peerAddress())) {
                throw new ConfigException("node " + node.get("id") + " has that address; to give its place to a new"
                        + " machine, run: clickledger nodes replace " + node.get("id"));
            }
        }
    }

    /** Whatever keeps the folder from being written must show before the cluster is changed. */
    private static void rehearse(AdminFolder admin, NodeAddress address, Path folder, Map<String, String> settings)
            throws IOException {
        try {
            admin.writeNode(1, address, folder, settings);
        } finally {
            if (Files.isDirectory(folder)) {
                new LocalDisk(Objects.requireNonNull(folder.getParent()))
                        .delete(folder.getFileName().toString());
            }
        }
    }

    private void enlist(String path, NodeAddress address, int generation) throws IOException {
        Path out = machine.newFolder();
        Map<String, Object> request = fields(address.member(0), address.zone());
        request.put("generation", generation);
        Map<String, String> settings = new HashMap<>(machine.settings);
        settings.put(Setting.NODE_GENERATION.name(), Integer.toString(generation));
        rehearse(new AdminFolder(directory), address, out, settings);
        write(NodeChange.post(client, path, request), address, out, settings);
    }

    private void write(JsonNode nodes, NodeAddress address, Path out, Map<String, String> settings) throws IOException {
        AdminFolder admin = new AdminFolder(directory);
        int id = idAt(nodes, address.member(0).url());
        admin.noteNodeId(id);
        admin.writeNode(id, address, out, settings);
        RosterCopy.write(out, addresses(nodes));
        SeenTokens.forget(new LocalDisk(out));
        admin.writeUrls(addresses(nodes).members());
        common.output.progress(
                "node %d: move %s to %s, and run: clickledger node --config DIR", id, out, address.host());
    }

    private static int idAt(JsonNode nodes, String url) {
        return addresses(nodes).members().stream()
                .filter(member -> member.url().equals(url))
                .findAny()
                .orElseThrow()
                .id();
    }

    /** Enough of the roster to find the others. Its version is 0, so the node takes the first real one it meets. */
    private static Roster addresses(JsonNode nodes) {
        List<Roster.Seat> seats = nodes.get("nodes")
                .valueStream()
                .map(node -> new Member(
                        node.get("id").intValue(),
                        text(node, "peer_address"),
                        text(node, "url"),
                        text(node, "zone"),
                        node.get("generation").intValue()))
                .map(member -> new Roster.Seat(member, Roster.Duty.ACTIVE))
                .toList();
        return Roster.forNewNode(nodes.get("replicas").intValue(), seats);
    }
}
