package clickledger.cluster.identity;

import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.Format;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When the data folder came to this host. The one before may still have the folders as they were, and believes them until its
 * {@link BootLease} ends.
 *
 * @param leaseEndsMs the machine's uptime by which that is surely so
 */
@Format(value = "disks.arrival", since = 4)
record Arrival(String host, long leaseEndsMs) {
    private static final Logger LOG = LoggerFactory.getLogger(Arrival.class);
    private static final String FILE = "arrival";
    private static final int FORMAT = 1;

    /** Notes a start, and gives for how long an earlier host's lease may still last. It waits for the disk. */
    static long note(Machine machine) throws IOException {
        String host = machine.hostId();
        long nowMs = machine.uptimeMs();
        boolean hasMoved;
        try {
            Arrival last =
                    SmallFile.read(machine.data(), FILE, FORMAT, Arrival.class).orElse(null);
            if (last != null && last.host.equals(host)) {
                return Math.max(0, last.leaseEndsMs - nowMs);
            }
            // Without a note, no host has had a lease for these logs.
            hasMoved = last != null;
        } catch (DamagedFileException e) {
            LOG.warn("{}; it counts as a move from another host", e.getMessage());
            hasMoved = true;
        }
        long leftMs = hasMoved ? BootLease.LASTS_MS : 0;
        try {
            SmallFile.write(machine.data(), FILE, FORMAT, new Arrival(host, nowMs + leftMs));
        } catch (IOException e) {
            // A node must start on a full disk too.
            LOG.warn("cannot note on which host the node runs: {}", e.toString());
        }
        return leftMs;
    }
}
