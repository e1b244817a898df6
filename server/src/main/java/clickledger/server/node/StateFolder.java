package clickledger.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.FolderLock;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.LocalDisk;
import clickledger.core.io.Sha256;
import clickledger.server.admin.auth.SeenTokens;
import clickledger.storage.disk.Durable;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a node's {@link NodeFiles}. If that is not the configuration folder, the configuration may still bring such files:
 * the roster of a node that joins, a stand-in's founding, or all that the node wrote before it had a {@code state.dir}. Each is
 * taken over once, as if the configuration had been copied over the state.
 */
final class StateFolder {
    private static final Logger LOG = LoggerFactory.getLogger(StateFolder.class);

    /** Has an empty file for each that was taken over. The name says it all, so no damage lets an old file in again. */
    private static final String RECEIPTS = "taken-over";

    /** In the data folder: where the state was last. Without it, that is the configuration folder. */
    private static final String NOTE = "state.dir";

    private StateFolder() {}

    /** Creates it if need be, and keeps other processes out until the result is closed. */
    static Closeable lock(NodeConfig config) throws IOException {
        Path folder = config.stateDir();
        if (config.keepsStateApart() && folder.startsWith(config.dataDir())) {
            throw new ConfigException("setting state.dir must be outside data.dir, since it vouches for that folder");
        }
        try {
            Durable.createDirectories(folder);
            if (Files.isWritable(folder)) {
                return FolderLock.take(folder.resolve("lock"), "another process runs the node of " + folder);
            }
        } catch (IOException e) {
            throw unwritable(folder + " (" + e.getMessage() + ")");
        }
        throw unwritable(folder.toString());
    }

    /** Makes it hold the node's latest state, and no other cluster's. The data folder must be locked too. */
    static void enter(NodeConfig config) throws IOException {
        followMove(config);
        if (config.keepsStateApart()) {
            takeOver(config);
        }
        NodeFiles.claim(config);
    }

    private static void takeOver(NodeConfig config) throws IOException {
        if (NodeFiles.isClaimed(config.stateDir())) {
            // What is there goes by its own owner, and not by one that comes now.
            NodeFiles.claim(config);
        }
        Path receipts = config.stateDir().resolve(RECEIPTS);
        byte[] machine =
                (config.spec().clusterId() + " " + config.nodeId() + " " + config.generation() + "\n").getBytes(UTF_8);
        // Files that were moved back into the configuration may have left their receipts here.
        boolean hasRunThere = NodeFiles.clusterOf(config.configDir())
                .equals(Optional.of(config.spec().clusterId()));
        for (String name : NodeFiles.all()) {
            Path given = config.configDir().resolve(name);
            if (Files.notExists(given)) {
                continue;
            }
            byte[] content = Files.readAllBytes(given);
            Path receipt = receipts.resolve(name + "-" + Sha256.hex(List.of(machine, content)));
            Path taken = config.stateDir().resolve(name);
            if (Files.notExists(receipt) || (hasRunThere && Files.notExists(taken))) {
                // A token may have been revoked since the configuration was last written. Empty files vouch for none.
                Durable.replace(taken, NodeFiles.vouchesForTokens(name) ? new byte[0] : content);
                Durable.createDirectories(receipts);
                Durable.replace(receipt, new byte[0]);
            }
        }
    }

    /** Refuses to leave the state behind in another folder. */
    private static void followMove(NodeConfig config) throws IOException {
        Path note = config.dataDir().resolve(NOTE);
        String last = Files.exists(note) ? new String(Files.readAllBytes(note), UTF_8) : "";
        String now = config.keepsStateApart() ? config.stateDir().toString() : "";
        Path former = Path.of(last.replace('\0', '_'));
        boolean isInFormer = !last.isEmpty() && NodeFiles.isClaimed(former);
        if (isInFormer && !Files.isSameFile(former, config.stateDir())) {
            throw new ConfigException("this node's state is still in " + former + "; move all of it to "
                    + config.stateDir() + ", or delete it if it has been copied there");
        }
        // The state was moved or lost, and what is here may be from before it. A blank disk has yet to be founded with
        // a token.
        if (!last.isEmpty()
                && !isInFormer
                && DiskLabel.read(new LocalDisk(config.dataDir()))
                        .filter(DiskLabel::blank)
                        .isEmpty()) {
            SeenTokens.forget(new LocalDisk(config.stateDir()));
        }
        if (last.equals(now)) {
            return;
        }
        try {
            Durable.replace(note, now.getBytes(UTF_8));
        } catch (IOException e) {
            // A node starts with a full disk too.
            LOG.warn("cannot note the state folder in {}: {}", note, e.toString());
        }
    }

    private static ConfigException unwritable(String folder) {
        return new ConfigException("the node cannot write its state to " + folder
                + "; give the setting state.dir a folder that lasts, outside data.dir");
    }
}
