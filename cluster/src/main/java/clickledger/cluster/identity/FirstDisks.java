package clickledger.cluster.identity;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Each founder's first disk, or only the node's own until it knows them all. It is kept beside the configuration.
 *
 * @param disks by node. A founder's incarnation is its first disk's id.
 * @param agreed whether all founders are known to have recorded this list. No other disk ever founds then.
 */
@Format("disks.first-disks")
public record FirstDisks(List<MemberId> disks, boolean agreed) {
    private static final String FILE = "first.disks";
    private static final int VERSION = 1;

    public static Optional<FirstDisks> read(Disk config) throws IOException {
        return SmallFile.readUnlessDamaged(config, FILE, VERSION, FirstDisks.class);
    }

    public void write(Disk config) throws IOException {
        SmallFile.write(config, FILE, VERSION, this);
    }

    public Optional<MemberId> of(int node) {
        return disks.stream().filter(disk -> disk.node() == node).findFirst();
    }
}
