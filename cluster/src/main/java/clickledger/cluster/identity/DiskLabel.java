package clickledger.cluster.identity;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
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

    /** A regular expression for what a restore writes into a shard's folder. */
    public static final String RESTORED_ENTRY = "(files|" + EarlierFolders.NAME + "|checkpoint(\\.draft)?)";

    /** It stands for the layout of the whole folder. */
    private static final int VERSION = 2;

    private static final Pattern SHARD_FOLDER = Pattern.compile("(click|ledger|control)-\\d+");
    private static final Pattern REPLICA_ENTRY = Pattern.compile(
            "(files|checkpoint|outvoted|copying|displaced|scrubbed|moving|rescued|log|identity)(\\.[a-z]+)?|"
                    + EarlierFolders.NAME);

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
        for (String folder : shardFolders(data)) {
            entries.addAll(data.list(folder));
        }
        return entries.contains("checkpoint") && entries.stream().noneMatch(name -> name.startsWith("log"));
    }

    /** An earlier restore may have had any shards. */
    private static List<String> shardFolders(Disk data) throws IOException {
        return data.list("").stream().filter(SHARD_FOLDER.asMatchPredicate()).toList();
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
     * Gives a folder that no node has used to this one, also if a restore has filled it for another. What that has left of these
     * shards moves to {@link EarlierFolders}, and of any other is deleted.
     *
     * @param diskId zero, or the one under which an early start has offered a disk for a founding that has not happened. The
     *     other nodes let no other found
     */
    public static void assignForRestore(NodeConfig config, Disk data, List<ShardId> shards, long diskId)
            throws IOException {
        if (!awaitsFounding(data, diskId)) {
            if (isUsed(data)) {
                throw new ConfigException(config.dataDir() + " has been used by a node; a restore needs an unused one");
            }
            refuseOthers(config, data);
        }
        // Before the label, which would vouch for what an earlier restore has left.
        for (String folder : shardFolders(data)) {
            data.delete(folder + "/checkpoint");
            if (shards.stream().map(ShardId::toString).noneMatch(folder::equals)) {
                deleteRestored(data, folder);
            }
        }
        for (ShardId shard : shards) {
            EarlierFolders.setAside(data, shard);
        }
        new DiskLabel(config.spec().clusterId(), config.nodeId(), diskId, true).write(data);
    }

    /** What no restore writes stays. */
    private static void deleteRestored(Disk data, String shardFolder) throws IOException {
        for (String name : data.list(shardFolder)) {
            if (name.matches(RESTORED_ENTRY)) {
                data.delete(shardFolder + "/" + name);
            }
        }
        if (data.list(shardFolder).isEmpty()) {
            data.delete(shardFolder);
        }
    }

    /** Whether {@link #assignForRestore} would delete checkpoints of another cluster's restore, which may be of another snapshot. */
    public static boolean holdsOtherRestore(NodeConfig config, Disk data, long diskId) throws IOException {
        return shardFolders(data).stream().anyMatch(shard -> data.exists(shard + "/checkpoint"))
                && (awaitsFounding(data, diskId) || !isUsed(data))
                && read(data)
                        .filter(label -> label.clusterId.equals(config.spec().clusterId()))
                        .isEmpty();
    }

    private static boolean awaitsFounding(Disk data, long diskId) throws IOException {
        return read(data)
                .filter(label -> label.isFromRestore() || (label.blank && label.diskId == diskId))
                .isPresent();
    }

    /** Whether a node has ever started on the folder. */
    public static boolean hasServed(Disk data) throws IOException {
        return read(data).filter(DiskLabel::isFromRestore).isEmpty() && isUsed(data);
    }

    static DiskLabel readOrCreate(NodeConfig config, Disk data, long newDiskId) throws IOException {
        Optional<DiskLabel> found = requireOwn(config, data);
        if (found.isPresent() && !found.get().isFromRestore()) {
            return found.get();
        }
        // A disk that has lost only its label must not found a shard for the second time.
        boolean blank = found.isPresent() || !isUsed(data);
        DiskLabel fresh = new DiskLabel(config.spec().clusterId(), config.nodeId(), newDiskId, blank);
        fresh.write(data);
        return fresh;
    }

    private boolean isFromRestore() {
        return diskId == 0;
    }

    private static boolean isUsed(Disk data) throws IOException {
        return data.exists(FILE) || shardFolders(data).stream().anyMatch(shard -> data.exists(shard + "/log"));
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
