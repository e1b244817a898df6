package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether the data disk's free space has fallen to the reserve. */
public final class DiskSpace {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

    private final Disk disk;
    private final long reserveBytes;
    private volatile long freeBytes;
    private volatile boolean low;

    public DiskSpace(Disk disk, long reserveBytes) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
    }

    public long freeBytes() {
        return freeBytes;
    }

    public long reserveBytes() {
        return reserveBytes;
    }

    public boolean isLow() {
        return low;
    }

    /** Whether it would still be well above the reserve with so much more on it. It waits for the disk. */
    public boolean canSpare(long bytes) {
        return bytes <= spareBytes();
    }

    long spareBytes() {
        return disk.freeBytes() - reserveBytes - reserveBytes / 5;
    }

    /** It takes a tenth more to recover, so that trimming a log doesn't flip the answer back and forth. */
    public void measure() {
        freeBytes = disk.freeBytes();
        boolean lowNow = freeBytes < (low ? reserveBytes + reserveBytes / 10 : reserveBytes);
        if (lowNow != low) {
            LOG.warn(
                    "the data disk has {} MiB free, and is {} disk.reserve",
                    freeBytes >> 20,
                    lowNow ? "below" : "back above");
            low = lowNow;
        }
    }
}
