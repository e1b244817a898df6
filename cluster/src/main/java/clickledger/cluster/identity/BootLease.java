package clickledger.cluster.identity;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.io.Format;
import java.io.IOException;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a long stop count as a reboot. A node that has run on another host meanwhile may come back to the folders that it left here,
 * and nothing but the time shows that. For one thread at a time.
 */
final class BootLease {
    static final long LASTS_MS = 5 * 60_000;

    private static final Logger LOG = LoggerFactory.getLogger(BootLease.class);
    private static final long RENEWAL_MS = 10_000;
    private static final String FILE = "lease";
    private static final int FORMAT = 1;

    @Format(value = "disks.boot-lease", since = 4)
    private record Renewed(long uptimeMs) {}

    private final Machine machine;
    private long renewedMs;

    /** Empties the boot folder unless the node has run here lately. So it must come before anything reads that folder. */
    BootLease(Machine machine) throws IOException {
        this.machine = machine;
        Disk boot = machine.boot();
        long nowMs = machine.uptimeMs();
        Optional<Long> stoppedMs =
                SmallFile.readUnlessDamaged(boot, FILE, FORMAT, Renewed.class).map(last -> nowMs - last.uptimeMs());
        if (stoppedMs.filter(ms -> ms >= 0 && ms < LASTS_MS).isEmpty()) {
            stoppedMs.ifPresent(ms -> LOG.info("the node last ran here {} s ago, which counts as a reboot", ms / 1000));
            for (String name : boot.list("")) {
                boot.delete(name);
            }
        }
        write(nowMs);
    }

    void renewIfDue() throws IOException {
        long nowMs = machine.uptimeMs();
        if (nowMs - renewedMs >= RENEWAL_MS) {
            write(nowMs);
        }
    }

    private void write(long nowMs) throws IOException {
        SmallFile.write(machine.boot(), FILE, FORMAT, new Renewed(nowMs));
        renewedMs = nowMs;
    }
}
