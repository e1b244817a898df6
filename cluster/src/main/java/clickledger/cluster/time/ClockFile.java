package clickledger.cluster.time;

import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.replica.Futures;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's cluster time stood. It lies beside the configuration, so that it outlasts the data disk. */
public final class ClockFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final String FILE = "clock";
    private static final int FORMAT = 1;

    private final Machine machine;

    // Confined to the node's loop.
    private NodeClock.@Nullable Saved unsaved;
    private boolean saving;
    private boolean failing;

    public ClockFile(Machine machine) {
        this.machine = machine;
    }

    public NodeClock.@Nullable Saved read() throws IOException {
        return SmallFile.readUnlessDamaged(machine.config(), FILE, FORMAT, NodeClock.Saved.class)
                .orElse(null);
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
                    SmallFile.write(machine.config(), FILE, FORMAT, next);
                    return next;
                }),
                (_, failure) -> {
                    if (failure != null && !failing) {
                        LOG.warn("cannot save the cluster time: {}", failure.toString());
                    }
                    failing = failure != null;
                    saving = false;
                    writeNext();
                });
    }
}
