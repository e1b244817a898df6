package clickledger.cluster.host;

import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether the data disk's free space has fallen to the reserve. */
final class DiskSpace {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

    private final Path dataDir;
    private final long reserveBytes;
    private volatile long freeBytes;
    private volatile boolean low;

    DiskSpace(Path dataDir, long reserveBytes) {
        this.dataDir = dataDir;
        this.reserveBytes = reserveBytes;
    }

    long freeBytes() {
        return freeBytes;
    }

    long reserveBytes() {
        return reserveBytes;
    }

    boolean isLow() {
        return low;
    }

    /** It takes a tenth more to recover, so that trimming a log doesn't flip the answer back and forth. */
    void measure() {
        freeBytes = dataDir.toFile().getUsableSpace();
        boolean lowNow = freeBytes < (low ? reserveBytes + reserveBytes / 10 : reserveBytes);
        if (lowNow != low) {
            LOG.warn(
                    "{} has {} MiB free, and is {} disk.reserve",
                    dataDir,
                    freeBytes >> 20,
                    lowNow ? "below" : "back above");
            low = lowNow;
        }
    }
}
