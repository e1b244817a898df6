package clickledger.cli.local;

import clickledger.cli.node.CreationOptions;
import clickledger.cluster.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Starts, lists and stops a cluster on this machine. */
@Command(name = "local", description = "Run a cluster on this machine, one process a node.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LocalCommand {
    @Spec
    CommandSpec command;

    /** The options of every {@code local} command. */
    @SuppressWarnings("NullAway.Init")
    static final class Target {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's folder.")
        Path directory;

        @Option(names = "--json", description = "Report as JSON.")
        boolean json;
    }

    @Command(
            name = "up",
            description = "Create the cluster and wait until it serves, or start its nodes that are down.")
    void up(
            @Mixin Target target,
            @Option(names = "--nodes", defaultValue = "3", paramLabel = "N", description = "How many nodes (3).")
                    int nodes,
            @Option(names = "--port", defaultValue = "7400", paramLabel = "PORT", description = "The first (7400).")
                    int port,
            @Option(names = "--only", paramLabel = "ID", description = "Start just this node of an existing cluster.")
                    @Nullable
                    Integer only,
            @Mixin CreationOptions creation)
            throws IOException {
        if (LocalCluster.isHalfRestored(target.directory)) {
            throw new ConfigException(
                    target.directory + " holds a restore that has not finished, as its file "
                            + LocalCluster.RESTORE_MARK
                            + " shows; run restore again, or choose another folder, or delete that file if the nodes have served since");
        }
        if (only != null) {
            LocalCluster.open(target.directory).node(only).start(Launch.asUserWants());
        } else if (LocalCluster.exists(target.directory)) {
            LocalCluster cluster = LocalCluster.open(target.directory);
            requireUnchanged(cluster, creation);
            requireSame("--nodes", nodes, cluster.nodes().size(), "add nodes with: clickledger nodes add");
            requireSame("--port", port, cluster.firstPort(), "its ports cannot change");
            startAgain(cluster);
        } else {
            startNew(LocalCluster.create(
                    target.directory, port, new LocalCluster.Shape(nodes, creation.manualClock, creation.settings)));
        }
        status(target);
    }

    @Command(name = "status", description = "List the nodes and the admin token. It needs no quorum.")
    void status(@Mixin Target target) throws IOException {
        LocalCluster cluster = LocalCluster.open(target.directory);
        PrintWriter out = command.commandLine().getOut();
        if (target.json) {
            out.println(toJson(cluster));
        } else {
            for (LocalNode node : cluster.nodes()) {
                String state =
                        node.process().map(process -> "pid " + process.pid()).orElse("down");
                out.printf("node %s  %s  %s%n", node.id(), node.url(), state);
            }
            out.println("token   " + cluster.token());
        }
        out.flush();
    }

    @Command(name = "down", description = "Stop the nodes. Their data stays.")
    void down(@Mixin Target target) throws IOException {
        LocalCluster.open(target.directory).stop();
        if (target.json) {
            status(target);
        }
    }

    private static void startNew(LocalCluster cluster) throws IOException {
        try {
            cluster.start(Launch.asUserWants());
            cluster.awaitReady();
        } catch (IOException e) {
            cluster.kill();
            throw e;
        }
    }

    /** A cluster that was down is wanted for use. If it doesn't get ready, its nodes stay up to say why. */
    private static void startAgain(LocalCluster cluster) throws IOException {
        boolean wasDown =
                cluster.nodes().stream().allMatch(node -> node.process().isEmpty());
        cluster.start(Launch.asUserWants());
        if (wasDown || cluster.founding().mayFound()) {
            cluster.awaitReady();
        }
    }

    private void requireSame(String option, int given, int actual, String advice) {
        if (given != actual
                && command.commandLine().getParseResult().subcommand().hasMatchedOption(option)) {
            throw new ConfigException("the cluster has " + option + " " + actual + ", not " + given + "; " + advice);
        }
    }

    /** Repeating the creating command is fine, but other settings would be ignored without a word. */
    private static void requireUnchanged(LocalCluster cluster, CreationOptions creation) {
        var config = cluster.nodes().getFirst().config();
        if (creation.manualClock != null && !config.spec().manualClock()) {
            throw new ConfigException(cluster.directory() + " was created on the real clock, which cannot change");
        }
        creation.settings.forEach((name, text) -> {
            if (!config.hasSetting(name, text)) {
                throw new ConfigException(cluster.directory() + " was not created with " + name + "=" + text
                        + "; a node's own settings can be changed in its config/node.properties");
            }
        });
    }

    private static ObjectNode toJson(LocalCluster cluster) throws IOException {
        ObjectNode report = JsonNodeFactory.instance.objectNode().put("token", cluster.token());
        ArrayNode nodes = report.putArray("nodes");
        for (LocalNode node : cluster.nodes()) {
            nodes.addObject()
                    .put("id", node.id())
                    .put("url", node.url())
                    .put("pid", node.process().map(ProcessHandle::pid).orElse(null))
                    .put("data_dir", node.dataDir().toString());
        }
        return report;
    }
}
