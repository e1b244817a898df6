package clickledger.cluster.health;

import clickledger.cluster.identity.DiskLabel;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Times the data disk, by the logs' writes and by a small read past the cache. An idle node writes nothing, and a follower reads
 * little else. It runs on the node's loop.
 */
final class DiskTimes {
    private final Machine machine;
    private final List<Long> writeWaitsMs = new ArrayList<>();
    private boolean reading;
    private long lastReadMs;

    /** Counted in looks, so that a pause of the process is no stall. */
    private long readWaitMs;

    DiskTimes(Machine machine) {
        this.machine = machine;
    }

    /** Gives for how long the trial read has waited. */
    long look(List<Vitals> replicas) {
        writeWaitsMs.add(
                replicas.stream().mapToLong(Vitals::unsyncedForMs).max().orElse(0));
        readWaitMs += reading ? NodeHealth.LOOK_MS : 0;
        return readWaitMs;
    }

    /** Gives how long the disk has mostly taken since the last call, which must be a look ago or more. */
    long endRound() {
        Collections.sort(writeWaitsMs);
        long tookMs = Math.max(writeWaitsMs.get(writeWaitsMs.size() / 2), Math.max(lastReadMs, readWaitMs));
        writeWaitsMs.clear();
        if (!reading) {
            reading = true;
            long begunMs = machine.loop().elapsedMs();
            Futures.whenDone(machine.loop().blocking(this::readLabel), (_, _) -> {
                reading = false;
                readWaitMs = 0;
                lastReadMs = machine.loop().elapsedMs() - begunMs;
            });
        }
        return tookMs;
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
