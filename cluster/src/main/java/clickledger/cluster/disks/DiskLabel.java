package clickledger.cluster.disks;

import clickledger.cluster.config.ConfigException;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import java.io.IOException;
import java.util.Optional;

/**
 * Says whose a data folder is.
 *
 * @param blank true until it is settled whether this disk founds the node's replicas
 */
public record DiskLabel(String clusterId, int node, long diskId, boolean blank) {
    public static final String FILE = "disk.label";

    /** It stands for the layout of the whole folder. */
    private static final int VERSION = 2;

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
                    + "; name another data.dir, or empty this one");
        }
    }

    DiskLabel settled() {
        return new DiskLabel(clusterId, node, diskId, false);
    }
}
