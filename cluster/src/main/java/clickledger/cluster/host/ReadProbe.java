package clickledger.cluster.host;

import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Headway;
import clickledger.cluster.machine.Machine;
import clickledger.core.replica.Done;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/**
 * Times a small read of the data disk, past the cache. A follower reads little else, so it could not tell otherwise that it would
 * make a poor leader. It runs on the node's loop.
 */
final class ReadProbe {
    private final Machine machine;
    private final Headway headway = new Headway(RaftHost.CHECK_MS);
    private long begun;
    private long ended;

    ReadProbe(Machine machine) {
        this.machine = machine;
    }

    CompletableFuture<?> read() {
        begun++;
        return machine.loop().blocking(this::readLabel).whenComplete((_, _) -> ended++);
    }

    void check() {
        headway.look(ended, begun);
    }

    long stalledMs() {
        return headway.stalledMs();
    }

    private Done readLabel() {
        try {
            machine.data().readUncached(DiskLabel.FILE, 0, Disk.SECTOR_BYTES);
        } catch (IOException _) {
            // Only the time counts here. Whoever needs a file deals with its errors.
        }
        return Done.DONE;
    }
}
