package clickledger.cli.backup;

import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.node.NewCluster;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.node.NodeFiles;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Fill a new node, or a new local cluster, from a backup.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand implements Callable<Integer> {
    private static final int MAX_NAMED_TOKENS = 20;

    /** Lies in a local cluster's folder while its nodes' configurations are written or deleted, and so can't tell whose they are. */
    private static final String UNFINISHED = "restore.unfinished";

    private static final String DATA = "data";

    /** @param revivedTokens those of the working ones that are known to have been revoked after the snapshot */
    record Result(
            String snapshot,
            String oldClusterId,
            String completeThrough,
            List<String> workingTokens,
            List<String> revivedTokens) {}

    @Mixin
    private Output output;

    @Option(names = "--from", required = true, paramLabel = "DIR", description = "The folder of the backups.")
    private Path from;

    @Option(names = "--config", paramLabel = "DIR", description = "A node's folder, written by init --from-backup.")
    private @Nullable Path configDir;

    @Option(names = "--dir", paramLabel = "DIR", description = "Instead: the folder of a local cluster to create.")
    private @Nullable Path localDir;

    @Option(names = "--snapshot", paramLabel = "NAME", description = "With --dir: which one (the newest).")
    private @Nullable String snapshot;

    @Option(names = "--nodes", defaultValue = "3", paramLabel = "N", description = "With --dir: how many (3).")
    private int nodes;

    @Option(names = "--port", defaultValue = "7400", paramLabel = "PORT", description = "With --dir: the first (7400).")
    private int port;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "With --dir: a setting of the nodes.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException {
        Restore restore;
        if (localDir != null && configDir == null) {
            restore = createLocal(localDir);
        } else if (configDir != null && localDir == null && snapshot == null && settings.isEmpty()) {
            NodeConfig config = NodeConfig.read(configDir);
            restore = Restore.forNode(new BackupFolder(from), config);
            restore.seed(config, NodeFiles.firstDisks(config).orElse(null));
        } else {
            throw new ConfigException("give either --dir, or --config without --snapshot and --set");
        }
        String through =
                Instant.ofEpochMilli(restore.snapshot().completeThroughMs()).toString();
        output.report(
                new Result(
                        restore.name(),
                        restore.snapshot().spec().clusterId(),
                        through,
                        restore.workingTokens(),
                        restore.revivedTokens()),
                this::describe);
        return 0;
    }

    private void describe(Result done) {
        output.line(
                "Restored snapshot %s, which is complete up to %s. The cluster seals nothing until you have"
                        + " started it and accepted that with: clickledger gap",
                done.snapshot(), done.completeThrough());
        if (!done.workingTokens().isEmpty()) {
            output.line(
                    "These tokens work, even if they were revoked after that time: %s.", some(done.workingTokens()));
        }
        if (!done.revivedTokens().isEmpty()) {
            output.line(
                    "A later snapshot shows that these were, so revoke them again: %s.", some(done.revivedTokens()));
        }
    }

    private static String some(List<String> names) {
        int more = names.size() - MAX_NAMED_TOKENS;
        return more <= 0
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_NAMED_TOKENS)) + " and " + more + " more, which --json lists";
    }

    private Restore createLocal(Path directory) throws IOException {
        Restore restore = Restore.of(new BackupFolder(from), snapshot, settings);
        discardEarlierAttempt(directory);
        if (!LocalCluster.exists(directory) && LocalCluster.nodesIn(directory).isEmpty()) {
            markUnfinished(directory);
        }
        for (LocalNode node : LocalCluster.create(directory, port, new LocalCluster.Shape(nodes, null, settings))
                .nodes()) {
            restore.define(NodeConfig.read(node.configDir()).definition()).write(node.configDir());
        }
        Files.delete(directory.resolve(UNFINISHED));
        for (LocalNode node : LocalCluster.open(directory).nodes()) {
            restore.seed(NodeConfig.read(node.configDir()), null);
        }
        return restore;
    }

    /** A restored cluster that has never started holds nothing but a copy of a backup. */
    private void discardEarlierAttempt(Path directory) throws IOException {
        List<LocalNode> nodes = LocalCluster.nodesIn(directory);
        if (!isUnfinished(directory, nodes)) {
            if (!LocalCluster.exists(directory) || nodes.isEmpty()) {
                return;
            }
            for (LocalNode node : nodes) {
                if (!isUnusedRestore(node.config())) {
                    return;
                }
            }
            for (LocalNode node : nodes) {
                discardColdFolder(node.config().coldDir());
                new LocalDisk(node.directory()).delete(DATA);
            }
            markUnfinished(directory);
        }
        for (LocalNode node : nodes) {
            new LocalDisk(directory).delete(node.directory().getFileName().toString());
        }
        Files.deleteIfExists(directory.resolve(NewCluster.ADMIN_TOKEN_FILE));
    }

    private static void markUnfinished(Path directory) throws IOException {
        Durable.createDirectories(directory);
        Durable.replace(directory.resolve(UNFINISHED), new byte[0]);
    }

    /** The mark alone doesn't tell, since someone may have started a cluster there since. */
    private static boolean isUnfinished(Path directory, List<LocalNode> nodes) {
        return Files.exists(directory.resolve(UNFINISHED))
                && nodes.stream()
                        .noneMatch(node -> hasStarted(node.configDir())
                                || Files.exists(node.directory().resolve(DATA), LinkOption.NOFOLLOW_LINKS));
    }

    private static boolean hasStarted(Path configDir) {
        return Files.exists(configDir.resolve("lock"));
    }

    /** The next attempt is another cluster, with a cold folder of its own. This one may be why the last has failed. */
    private void discardColdFolder(Path folder) {
        try {
            new LocalDisk(folder.resolve("..").normalize())
                    .delete(folder.getFileName().toString());
        } catch (IOException e) {
            output.progress("If the earlier attempt has left %s, delete it; that failed with %s", folder, e);
        }
    }

    private static boolean isUnusedRestore(NodeConfig config) throws IOException {
        return config.definition().origin() != null
                && !hasStarted(config.configDir())
                && !DiskLabel.hasServed(config, new LocalDisk(config.dataDir()));
    }
}
