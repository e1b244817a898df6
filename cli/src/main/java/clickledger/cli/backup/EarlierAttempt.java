package clickledger.cli.backup;

import clickledger.cli.api.Output;
import clickledger.cli.local.LocalCluster;
import clickledger.cli.local.LocalNode;
import clickledger.cli.node.NewCluster;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.files.cold.ColdLabel;
import clickledger.cluster.files.offload.OffloadTier;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.server.admin.auth.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a {@code restore --dir} has left, wherever it was stopped. Until a node starts, that is nothing but a copy of a backup. */
final class EarlierAttempt {
    private static final String CONFIG = "|config(/(node\\.properties|cluster\\.def)(\\.draft)?)?";

    /** A launch that failed before the node took its lock leaves these. */
    private static final String LAUNCH = "|pid|node\\.log";

    private static final String DATA = "|data(/(data\\.lock|probe\\d+\\.tmp|" + Pattern.quote(DiskLabel.FILE) + "|"
            + OffloadTier.FILE + "|(click|ledger|control)-\\d+(/" + DiskLabel.RESTORED_ENTRY + ")?)(\\.draft)?)?";

    private static final Pattern WITHOUT_DATA = Pattern.compile(CONFIG + LAUNCH);
    private static final Pattern WITH_DATA = Pattern.compile(CONFIG + LAUNCH + DATA);

    /** Of the longest paths above, which start at a node's folder. */
    private static final int DEPTH = 3;

    private EarlierAttempt() {}

    /** Whether all that {@link #discard} would delete is a restore's. The files must show it, since anyone may have put others there. */
    static boolean isAllIn(Path directory) throws IOException {
        List<LocalNode> nodes = LocalCluster.nodesIn(directory);
        if (LocalCluster.exists(directory)) {
            byte[] tokenSha256 = Secrets.sha256(LocalCluster.open(directory).token());
            for (LocalNode node : nodes) {
                if (!NodeConfig.isIn(node.configDir())
                        || !isUnusedRestore(node)
                        || !Arrays.equals(node.config().definition().adminTokenSha256(), tokenSha256)) {
                    return false;
                }
            }
            return !nodes.isEmpty();
        }
        for (LocalNode node : nodes) {
            if (!holdsOnly(node, WITHOUT_DATA, _ -> false)
                    || (NodeConfig.isIn(node.configDir()) && !isUnusedRestore(node))) {
                return false;
            }
        }
        return LocalCluster.isHalfRestored(directory);
    }

    /** Data, token, configurations: a restore's order reversed, so that a stop here leaves what a stop there could. */
    static void discard(Path directory, Output output) throws IOException {
        List<LocalNode> nodes = LocalCluster.nodesIn(directory);
        if (LocalCluster.exists(directory)) {
            for (LocalNode node : nodes) {
                discardColdFolder(node.config().coldDir(), output);
                delete(node.directory().resolve("data"));
            }
            new LocalDisk(directory).delete(NewCluster.ADMIN_TOKEN_FILE);
        }
        for (LocalNode node : nodes) {
            delete(node.directory());
        }
    }

    private static boolean isUnusedRestore(LocalNode node) throws IOException {
        NodeConfig config = node.config();
        Path cold = config.coldDir();
        return config.definition().origin() != null
                && !ColdLabel.isIn(cold)
                && holdsOnly(node, WITH_DATA, path -> cold.startsWith(path) || path.startsWith(cold))
                && !DiskLabel.hasServed(new LocalDisk(config.dataDir()));
    }

    private static boolean holdsOnly(LocalNode node, Pattern names, Predicate<Path> others) throws IOException {
        try (Stream<Path> paths = Files.walk(node.directory(), DEPTH)) {
            return paths.allMatch(path -> !Files.isSymbolicLink(path)
                    && (names.matcher(node.directory().relativize(path).toString())
                                    .matches()
                            || others.test(path)));
        }
    }

    /** The next attempt is another cluster, with a cold folder of its own. This one may be why the last has failed. */
    private static void discardColdFolder(Path folder, Output output) {
        try {
            delete(folder);
        } catch (IOException e) {
            output.progress("If the earlier attempt has left %s, delete it; that failed with %s", folder, e);
        }
    }

    private static void delete(Path folder) throws IOException {
        new LocalDisk(folder.resolve("..").normalize())
                .delete(folder.getFileName().toString());
    }
}
