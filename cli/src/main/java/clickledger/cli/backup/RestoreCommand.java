package clickledger.cli.backup;

import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.node.NewCluster;
import clickledger.cluster.backup.BackupFolder;
import clickledger.cluster.backup.BackupLocation;
import clickledger.cluster.backup.LostFiles;
import clickledger.cluster.backup.Restore;
import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.server.node.NodeFiles;
import clickledger.storage.disk.Durable;
import java.io.IOException;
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

    /** @param revivedTokens those of the working ones that are known to have been revoked after the snapshot */
    record Result(
            String snapshot,
            String oldClusterId,
            String completeThrough,
            List<String> workingTokens,
            List<String> revivedTokens,
            List<String> lostFiles) {}

    private final LostFiles lost = new LostFiles();

    @Mixin
    private Output output;

    @Option(
            names = "--from",
            required = true,
            paramLabel = "DIR|URL",
            description = "Where the backups are: a folder, or s3://BUCKET/PREFIX.")
    private BackupLocation from;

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
        try (BackupFolder folder = from.open()) {
            restoreFrom(folder);
        }
        return 0;
    }

    private void restoreFrom(BackupFolder folder) throws IOException {
        Restore restore;
        if (localDir != null && configDir == null) {
            restore = createLocal(folder, localDir);
        } else if (configDir != null && localDir == null && snapshot == null && settings.isEmpty()) {
            NodeConfig config = NodeConfig.read(configDir);
            restore = Restore.forNode(folder, config);
            restore.seed(config, NodeFiles.firstDisks(config).orElse(null), lost);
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
                        restore.revivedTokens(),
                        lost.names()),
                this::describe);
    }

    private void describe(Result done) {
        output.line(
                "Restored snapshot %s, which is complete up to %s. The cluster seals nothing until you have"
                        + " started it and accepted that with: clickledger gap",
                done.snapshot(), done.completeThrough());
        if (!done.lostFiles().isEmpty()) {
            output.line(
                    "Warning: these files are missing or damaged in the backup, and were left out: %s. The cluster rebuilds those"
                            + " that it can. It refuses what would read the others, and its status names them.",
                    some(done.lostFiles()));
        }
        List<String> manifests =
                done.lostFiles().stream().filter(ArchiveNames::isOfADay).toList();
        if (!manifests.isEmpty()) {
            output.line(
                    "Warning: the cluster makes %s again from the archive files, if it has them all. While its status names a manifest,"
                            + " no period is sealed whose recount reaches back to that day, which may be 190 days later."
                            + " Then put a sound copy into SHARD/files of one node, and keep the backup.",
                    some(manifests));
        }
        if (!done.workingTokens().isEmpty()) {
            output.line(
                    "These tokens are suspended, since they may have been revoked after that time: %s. Revoke any that were, and then run: clickledger token accept",
                    some(done.workingTokens()));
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

    private Restore createLocal(BackupFolder folder, Path directory) throws IOException {
        Restore restore = Restore.of(folder, snapshot, settings);
        if (!EarlierAttempt.isAllIn(directory)) {
            LocalCluster.requireVacant(directory);
        }
        NewCluster founding = LocalCluster.plan(port, new LocalCluster.Shape(nodes, null, settings))
                .continuing(restore);
        boolean resumes = LocalCluster.isHalfRestored(directory)
                && LocalCluster.exists(directory)
                && LocalCluster.open(directory).isAsPlanned(port, founding);
        if (!resumes) {
            if (LocalCluster.exists(directory)) {
                restore.check(restore.snapshot().shardMap().allShards());
            }
            Durable.createDirectories(directory);
            Durable.replace(directory.resolve(LocalCluster.RESTORE_MARK), new byte[0]);
            EarlierAttempt.discard(directory, output);
            LocalCluster.write(directory, port, founding);
        }
        for (LocalNode node : LocalCluster.open(directory).nodes()) {
            restore.seed(NodeConfig.read(node.configDir()), null, lost);
        }
        new LocalDisk(directory).delete(LocalCluster.RESTORE_MARK);
        return restore;
    }
}
