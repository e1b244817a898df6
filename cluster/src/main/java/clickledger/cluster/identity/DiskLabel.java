package clickledger.cluster.identity;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Says whose a data folder is.
 *
 * @param diskId zero from a restore until the node first starts
 * @param blank true until it is settled whether this disk founds the node's replicas
 */
@Format("disks.label")
public record DiskLabel(String clusterId, int node, long diskId, boolean blank) {
    public static final String FILE = "disk.label";

    /** It stands for the layout of the whole folder. */
    private static final int VERSION = 2;

    private static final Pattern SHARD_FOLDER = Pattern.compile("(click|ledger|control)-\\d+");
    private static final Pattern REPLICA_ENTRY = Pattern.compile(
            "(files|checkpoint|outvoted|copying|displaced|scrubbed|moving|rescued|log|identity)(\\.[a-z]+)?");

    public static Optional<DiskLabel> read(Disk data) throws IOException {
        return SmallFile.readUnlessDamaged(data, FILE, VERSION, DiskLabel.class);
    }

    public void write(Disk data) throws IOException {
        SmallFile.write(data, FILE, VERSION, this);
    }

    /** Refuses another node's folder. */
    public void check(NodeConfig config, Disk data) {
        String ownClusterId = config.spec().clusterId();
        if (!clusterId.equals(ownClusterId) || node != config.nodeId()) {
            throw new ConfigException(data.describe("") + " holds the data of node " + node + " of cluster " + clusterId
                    + ", but this is node " + config.nodeId() + " of cluster " + ownClusterId
                    + (isFromRestore()
                            ? "; run restore for this node, or empty the folder"
                            : "; name another data.dir, or empty this one"));
        }
    }

    /** Gives the label, if there is a sound one. Refuses a folder that is or may be another node's, a backup or an export. */
    public static Optional<DiskLabel> requireOwn(NodeConfig config, Disk data) throws IOException {
        Optional<DiskLabel> found = refuseOthers(config, data);
        if (found.isEmpty() && holdsOnlyARestore(data)) {
            throw new ConfigException(data.describe("") + " holds a restore, but no sound " + FILE
                    + " that says for which cluster; empty the folder, and run restore for this node again");
        }
        return found;
    }

    /** A node that has started leaves a log beside a checkpoint, and its logs tell whose they are. */
    private static boolean holdsOnlyARestore(Disk data) throws IOException {
        Set<String> entries = new HashSet<>();
        for (String folder : data.list("")) {
            if (SHARD_FOLDER.matcher(folder).matches()) {
                entries.addAll(data.list(folder));
            }
        }
        return entries.contains("checkpoint") && entries.stream().noneMatch(name -> name.startsWith("log"));
    }

    private static Optional<DiskLabel> refuseOthers(NodeConfig config, Disk data) throws IOException {
        Optional<DiskLabel> found = read(data);
        found.ifPresent(label -> label.check(config, data));
        if (!data.exists(FILE)) {
            for (ShardId shard : config.spec().initialMap().allShards()) {
                refuseForeignFiles(data, shard);
            }
        }
        return found;
    }

    /**
     * Gives a folder that no node has used to this one, also if a restore has filled it for another.
     *
     * @param diskId zero, or the one under which an early start has offered a disk for a founding that has not happened. The
     *     other nodes let no other found
     */
    public static void assignForRestore(NodeConfig config, Disk data, long diskId) throws IOException {
        if (!awaitsFounding(data, diskId)) {
            if (isUsed(config, data)) {
                throw new ConfigException(config.dataDir() + " has been used by a node; a restore needs an unused one");
            }
            refuseOthers(config, data);
        }
        // Before the label, which would vouch for what an earlier restore has left.
        for (ShardId shard : config.spec().initialMap().allShards()) {
            data.delete(shard + "/checkpoint");
        }
        new DiskLabel(config.spec().clusterId(), config.nodeId(), diskId, true).write(data);
    }

    /** Whether {@link #assignForRestore} would delete checkpoints of an earlier restore. */
    public static boolean holdsRestore(NodeConfig config, Disk data, long diskId) throws IOException {
        return config.spec().initialMap().allShards().stream().anyMatch(shard -> data.exists(shard + "/checkpoint"))
                && (awaitsFounding(data, diskId) || !isUsed(config, data));
    }

    private static boolean awaitsFounding(Disk data, long diskId) throws IOException {
        return read(data)
                .filter(label -> label.isFromRestore() || (label.blank && label.diskId == diskId))
                .isPresent();
    }

    /** Whether a node has ever started on the folder. */
    public static boolean hasServed(NodeConfig config, Disk data) throws IOException {
        return read(data).filter(DiskLabel::isFromRestore).isEmpty() && isUsed(config, data);
    }

    static DiskLabel readOrCreate(NodeConfig config, Disk data, long newDiskId) throws IOException {
        Optional<DiskLabel> found = requireOwn(config, data);
        if (found.isPresent() && !found.get().isFromRestore()) {
            return found.get();
        }
        // A disk that has lost only its label must not found a shard for the second time.
        boolean blank = found.isPresent() || !isUsed(config, data);
        DiskLabel fresh = new DiskLabel(config.spec().clusterId(), config.nodeId(), newDiskId, blank);
        fresh.write(data);
        return fresh;
    }

    private boolean isFromRestore() {
        return diskId == 0;
    }

    private static boolean isUsed(NodeConfig config, Disk data) {
        return data.exists(FILE)
                || config.spec().initialMap().allShards().stream().anyMatch(shard -> data.exists(shard + "/log"));
    }

    /** A backup and an export have folders of the same names, in which a node would delete. */
    private static void refuseForeignFiles(Disk data, ShardId shard) throws IOException {
        for (String name : data.list(shard.toString())) {
            if (!REPLICA_ENTRY.matcher(name).matches()) {
                throw new ConfigException(data.describe(shard + "/" + name)
                        + " is not a node's, so the folder may be a backup or an export; name another data.dir");
            }
        }
    }

    DiskLabel settled() {
        return new DiskLabel(clusterId, node, diskId, false);
    }
}
