package clickledger.cli.members;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.cli.node.NodeAddress;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.client.http.NoAnswerException;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.machine.Elapsed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger nodes}. Interrupting a command stops only its display of the progress. */
@Command(name = "nodes", description = "List, add, drain, remove and replace nodes while the cluster serves.")
public final class NodesCommand {
    private static final String ID = "The node's id.";
    private static final int TRIES_OF_TRUST = 3;
    private static final int REFUSALS_OF_TRUST = 10;

    /** The options of every {@code nodes} command. */
    static final class Common {
        @Mixin
        ClusterOptions cluster = new ClusterOptions();

        @Mixin
        Output output = new Output();

        @Option(names = "--no-wait", description = "Return without waiting for the replicas to move.")
        boolean noWait;
    }

    /** The options of a command that sets up a machine. */
    static final class Machine {
        @Option(
                names = "--out",
                paramLabel = "DIR",
                description =
                        "A new folder for the node's configuration. Several nodes get a folder node-ID each in it.")
        @Nullable
        Path out;

        @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the node.")
        Map<String, String> settings = new LinkedHashMap<>();

        Path newFolder() {
            if (out == null || !Files.notExists(out, LinkOption.NOFOLLOW_LINKS)) {
                throw new ConfigException("--out must name a new folder for the node's configuration");
            }
            return out.toAbsolutePath().normalize();
        }
    }

    private interface Change {
        void make(ClickLedgerClient client) throws IOException;
    }

    @Command(name = "list", description = "List the nodes, and the replicas that have yet to move.")
    void list(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            NodeProgress.print(client.get(NodeProgress.PATH), output);
        }
    }

    @Command(name = "wait", description = "Show the progress until every replica is where it ought to be.")
    void await(@Mixin Common common) throws IOException {
        Enlisting.forgetRemoved(common.cluster, run(common, _ -> {}));
    }

    @Command(name = "add", description = "Add nodes and write their configuration. A local cluster starts them too.")
    void add(
            @Parameters(
                            arity = "0..*",
                            paramLabel = NodeAddress.FORM,
                            converter = NodeAddress.Converter.class,
                            description = NodeAddress.DESCRIPTION)
                    @Nullable
                    List<NodeAddress> addresses,
            @Option(names = "--count", paramLabel = "N", description = "How many nodes a local cluster adds (1).")
                    @Nullable
                    Integer count,
            @Option(
                            names = "--shards",
                            paramLabel = "N",
                            description = "Also raise the click shards to N, in the same plan.")
                    @Nullable
                    Integer shards,
            @Mixin Machine machine,
            @Mixin Common common)
            throws IOException {
        run(common, client -> {
            JsonNode before = client.get(NodeProgress.PATH);
            new Enlisting(client, common, machine).add(addresses == null ? List.of() : addresses, count, shards);
            Gains.between(before, client.get(NodeProgress.PATH)).forEach(line -> common.output.progress("%s", line));
        });
    }

    @Command(name = "replace", description = "Give the id and replicas of a node that is down for good to a new one.")
    void replace(
            @Parameters(index = "0", paramLabel = "ID", description = ID) int id,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = NodeAddress.FORM,
                            converter = NodeAddress.Converter.class,
                            description = "The new machine (default: the same address).")
                    @Nullable
                    NodeAddress address,
            @Option(
                            names = "--survivor",
                            paramLabel = "DIR",
                            description = "After most disks are lost: ask no node, and go by this copy of a surviving"
                                    + " node's configuration folder, or of its state.dir.")
                    @Nullable
                    Path survivor,
            @Mixin Machine machine,
            @Mixin Common common)
            throws IOException {
        if (survivor == null) {
            run(common, client -> new Enlisting(client, common, machine).replace(id, address));
        } else if (address == null) {
            StandIn.write(id, survivor, common, machine);
        } else {
            throw new ConfigException("with --survivor, the new machine takes the lost one's address");
        }
    }

    @Command(
            name = "drain",
            description = "Move leads and clients off a node, and its replicas if other nodes can take them.")
    void drain(@Parameters(paramLabel = "ID", description = ID) int id, @Mixin Common common) throws IOException {
        run(common, client -> assign(client, id, "drained"));
    }

    @Command(name = "resume", description = "Let a drained or leaving node hold replicas again.")
    void resume(@Parameters(paramLabel = "ID", description = ID) int id, @Mixin Common common) throws IOException {
        run(common, client -> assign(client, id, "active"));
    }

    @Command(name = "remove", description = "Drain nodes, up or down, and then drop them from the cluster.")
    void remove(@Parameters(arity = "1..*", paramLabel = "ID", description = ID) int[] ids, @Mixin Common common)
            throws IOException {
        JsonNode result = run(
                common,
                client -> Removal.of(
                        IntStream.of(ids).boxed().toList(),
                        client.get(NodeProgress.PATH),
                        all -> NodeChange.post(client, NodeProgress.PATH + "/remove", Map.of("nodes", all)),
                        common.output));
        Enlisting.forgetRemoved(common.cluster, result);
    }

    @Command(name = "replicas", description = "Set how many replicas each shard has.")
    void replicas(@Parameters(paramLabel = "N", description = "3 to 9.") int replicas, @Mixin Common common)
            throws IOException {
        run(common, client -> NodeChange.post(client, "/v1/replicas", Map.of("replicas", replicas)));
    }

    @Command(
            name = "shards",
            description = {
                "Raise the number of click shards while the cluster serves. It can't be lowered again.",
                "To end a growth early, give the present number."
            })
    void shards(
            @Parameters(paramLabel = "N", description = "One for each node is usual.") int shards, @Mixin Common common)
            throws IOException {
        run(common, client -> NodeChange.wantClickShards(client, shards));
    }

    @Command(
            name = "trust",
            description = {
                "Let a rebooted node vote, where too few others are up to prove that its disk is current.",
                "If the node was restored from an image or a copy, this can lose confirmed clicks."
            })
    void trust(
            @Parameters(paramLabel = "ID", description = ID) int id,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        try (ClickLedgerClient client =
                cluster.client().readTimeout(Duration.ofSeconds(15)).open()) {
            output.report(vouchFor(client, id), answer -> {
                String shards = answer.required("shards")
                        .valueStream()
                        .map(JsonNode::stringValue)
                        .collect(Collectors.joining(", "));
                output.line("node %d %s", id, shards.isEmpty() ? "waits in no shard" : "now votes in " + shards);
            });
        }
    }

    /** The operator means the disk that the node has now. One that starts while the command waits may have another. */
    private static JsonNode vouchFor(ClickLedgerClient client, int id) throws IOException {
        String path = NodeProgress.PATH + "/" + id + "/trust";
        long askedMs = Elapsed.nowMs();
        JsonNode present = pastSilentNodes(() -> client.get(path));
        if (present.required("running_ms").asLong() <= Elapsed.nowMs() - askedMs) {
            throw new IOException(
                    "node " + id + " has only just started; if its disk is still no old copy, run this again");
        }
        Map<String, String> word = Map.of("run", present.required("run").stringValue());
        // With no quorum, perhaps only one node can check the token. Each try takes the next, and none waits.
        for (int refusals = 1; ; refusals++) {
            try {
                return pastSilentNodes(() -> client.post(path, word));
            } catch (ApiException failure) {
                if (refusals == REFUSALS_OF_TRUST || failure.status() != 503 || failure.getCause() != null) {
                    throw failure;
                }
            }
        }
    }

    /** With no quorum no node is ready, so the client can't tell a paused one beforehand. Each try takes the next. */
    private static JsonNode pastSilentNodes(Supplier<JsonNode> request) {
        for (int tries = 1; ; tries++) {
            try {
                return request.get();
            } catch (ApiException failure) {
                if (tries == TRIES_OF_TRUST || !(failure.getCause() instanceof NoAnswerException)) {
                    throw failure;
                }
            }
        }
    }

    private static void assign(ClickLedgerClient client, int id, String duty) {
        NodeChange.post(client, NodeProgress.PATH + "/" + id + "/duty", Map.of("duty", duty));
    }

    private static JsonNode run(Common common, Change change) throws IOException {
        try (ClickLedgerClient client = common.cluster.client().open()) {
            change.make(client);
            NodeProgress.sayWhatSurvives(client.get(NodeProgress.PATH), common.output);
            JsonNode nodes = common.noWait ? client.get(NodeProgress.PATH) : NodeProgress.await(client, common.output);
            NodeProgress.print(nodes, common.output);
            return nodes;
        }
    }
}
