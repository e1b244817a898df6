package clickledger.cluster.time;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's cluster time stood. A node has one beside its configuration and one with its data, so that losing either folder loses no time. */
public final class ClockFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final String FILE = "clock";
    private static final int FORMAT = 1;

    private final Machine machine;
    private final Disk disk;

    // Confined to the node's loop.
    private NodeClock.@Nullable Saved unsaved;
    private boolean saving;
    private boolean failing;

    public ClockFile(Machine machine, Disk disk) {
        this.disk = disk;
        this.machine = machine;
    }

    /** Either folder may have been put back, or have been full. A confirmation may set the time back, so it counts first. */
    public static NodeClock.@Nullable Saved latestOf(ClockFile one, ClockFile other) throws IOException {
        return Stream.concat(one.read().stream(), other.read().stream())
                .max(Comparator.comparingLong(NodeClock.Saved::confirmations)
                        .thenComparingLong(NodeClock.Saved::timeMs))
                .orElse(null);
    }

    private Optional<NodeClock.Saved> read() throws IOException {
        return SmallFile.readUnlessDamaged(disk, FILE, FORMAT, NodeClock.Saved.class);
    }

    /** Returns at once. Of those that come during a write, only the last is written. */
    public void save(NodeClock.Saved saved) {
        machine.loop().execute(() -> {
            unsaved = saved;
            writeNext();
        });
    }

    private void writeNext() {
        NodeClock.Saved next = unsaved;
        if (saving || next == null) {
            return;
        }
        saving = true;
        unsaved = null;
        Futures.whenDone(
                machine.loop().blocking(() -> {
                    SmallFile.write(disk, FILE, FORMAT, next);
                    return next;
                }),
                (_, failure) -> {
                    if (failure != null && !failing) {
                        LOG.warn("cannot save the cluster time in {}: {}", disk.describe(FILE), failure.toString());
                    }
                    failing = failure != null;
                    saving = false;
                    writeNext();
                });
    }
}
