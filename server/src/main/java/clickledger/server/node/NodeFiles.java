package clickledger.server.node;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.files.cold.ColdLabel;
import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.identity.FirstDisks;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.LocalDisk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import clickledger.storage.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a running node writes to its {@link StateFolder}. None of it names its cluster, and it is left behind when a new
 * cluster's folder is copied over the old one.
 */
public final class NodeFiles {
    private static final Logger LOG = LoggerFactory.getLogger(NodeFiles.class);
    private static final String OWNER_FILE = "owner";
    private static final String ROSTER = "roster";
    private static final String ROSTER_OWNER_FILE = "roster.owner";
    private static final String SEEN_TOKENS = "seen-tokens";
    private static final String SEEN_OPERATORS = "seen-operators";
    private static final int FORMAT = 1;
    private static final List<String> OF_ANY_NODE = List.of(
            "clock",
            "clock.leaps",
            "first.disks",
            "progress.marks",
            "progress.marks.0.2.0",
            "peers.marks",
            SEEN_OPERATORS,
            "seen-by-run",
            "seen-cut-off");

    /** The folder of a node that joins later comes with its own. */
    private static final List<String> OF_A_FOUNDER = List.of(ROSTER, SEEN_TOKENS);

    @Format(value = "node.files-owner", since = 2)
    private record Owner(String clusterId) {}

    private NodeFiles() {}

    /** The owner comes last, since it vouches for the others. */
    static List<String> all() {
        return Stream.of(OF_ANY_NODE, OF_A_FOUNDER, List.of(ColdLabel.NOTE_FILE, ROSTER_OWNER_FILE, OWNER_FILE))
                .flatMap(List::stream)
                .toList();
    }

    static boolean vouchesForTokens(String name) {
        return name.equals(SEEN_TOKENS) || name.equals(SEEN_OPERATORS);
    }

    static boolean isClaimed(Path folder) {
        return Files.exists(folder.resolve(OWNER_FILE));
    }

    /** The id of the cluster whose node has kept its state in the folder. */
    public static Optional<String> clusterOf(Path folder) throws IOException {
        return owner(new LocalDisk(folder)).map(Owner::clusterId);
    }

    /** Sets another cluster's files aside, and notes that those from now on are this one's. */
    static void claim(NodeConfig config) throws IOException {
        Disk folder = new LocalDisk(config.stateDir());
        Owner own = new Owner(config.spec().clusterId());
        Owner found = owner(folder).orElse(null);
        if (found == null) {
            setAsideUnvouchedRoster(config, folder, own);
            try {
                SmallFile.write(folder, OWNER_FILE, FORMAT, own);
            } catch (IOException e) {
                // A node starts with a full configuration disk too.
                LOG.warn("cannot note the cluster in {}: {}", config.stateDir(), e.toString());
            }
        } else if (!found.equals(own)) {
            Path aside = config.stateDir().resolve("of-cluster-" + found.clusterId());
            LOG.warn("moving what a node of another cluster has left to {}", aside);
            Durable.createDirectories(aside);
            for (String name : present(config, config.stateDir())) {
                Durable.move(config.stateDir().resolve(name), aside.resolve(name));
            }
            SmallFile.write(folder, OWNER_FILE, FORMAT, own);
        }
    }

    /**
     * For a restore: what the node has recorded of this cluster's founding, if it has been started. It refuses an earlier
     * release's files, which have no owner, so that a start would take them for its own.
     */
    public static Optional<FirstDisks> firstDisks(NodeConfig config) throws IOException {
        Disk folder = new LocalDisk(config.stateDir());
        Optional<Owner> owner = owner(folder);
        for (Path place : List.of(config.stateDir(), config.configDir())) {
            List<String> left = present(config, place);
            if (owner(new LocalDisk(place)).isEmpty() && !left.isEmpty()) {
                throw new ConfigException(place + " holds files that a node wrote before (" + String.join(", ", left)
                        + "); a restore needs the folder from init alone");
            }
        }
        return owner.equals(Optional.of(new Owner(config.spec().clusterId())))
                ? FirstDisks.read(folder)
                : Optional.empty();
    }

    /** For a tool that gives a founder's new folder a roster. An owner would vouch for what the folder is copied over, too. */
    public static void vouchForRoster(Disk folder, String clusterId) throws IOException {
        SmallFile.write(folder, ROSTER_OWNER_FILE, FORMAT, new Owner(clusterId));
    }

    /**
     * An earlier release's roster may be another cluster's, and would spread to every node. If this node has served, the roster is
     * its own. If not, it can do without: the others tell it the true one.
     */
    private static void setAsideUnvouchedRoster(NodeConfig config, Disk folder, Owner own) throws IOException {
        if (isFounder(config)
                && folder.exists(ROSTER)
                && !DiskLabel.hasServed(new LocalDisk(config.dataDir()))
                && !SmallFile.readUnlessDamaged(folder, ROSTER_OWNER_FILE, FORMAT, Owner.class)
                        .equals(Optional.of(own))) {
            Path aside = config.stateDir().resolve(ROSTER + ".unowned");
            LOG.warn("moving a list of nodes that may be another cluster's to {}", aside);
            Durable.move(config.stateDir().resolve(ROSTER), aside);
        }
    }

    private static boolean isFounder(NodeConfig config) {
        return config.generation() == 0
                && config.definition().founders().stream().anyMatch(member -> member.id() == config.nodeId());
    }

    private static List<String> present(NodeConfig config, Path folder) {
        return Stream.concat(OF_ANY_NODE.stream(), isFounder(config) ? OF_A_FOUNDER.stream() : Stream.empty())
                .filter(name -> Files.exists(folder.resolve(name)))
                .toList();
    }

    private static Optional<Owner> owner(Disk folder) throws IOException {
        return SmallFile.readUnlessDamaged(folder, OWNER_FILE, FORMAT, Owner.class);
    }
}
