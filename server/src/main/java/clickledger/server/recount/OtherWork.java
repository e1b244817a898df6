package clickledger.server.recount;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** How many cores the node kept busy when it last ran no recount. One thread notes that, and any may ask. */
final class OtherWork {
    /** Work that takes one core on average needs more at times. */
    private static final int HEADROOM = 2;

    private volatile double busyCores = Double.POSITIVE_INFINITY;
    private boolean hasReading;
    private long lastNanos;
    private long lastCpuNanos;

    void note(boolean hasRecounted) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        note(hasRecounted, System.nanoTime(), system.getProcessCpuTime());
    }

    /** @param hasRecounted at any time since the last call */
    void note(boolean hasRecounted, long nowNanos, long cpuNanos) {
        if (hasReading && !hasRecounted) {
            busyCores = (double) (cpuNanos - lastCpuNanos) / (nowNanos - lastNanos);
        }
        hasReading = true;
        lastNanos = nowNanos;
        lastCpuNanos = cpuNanos;
    }

    /** None until it is known. */
    int spareOf(int cores) {
        return (int) Math.round(Math.max(0, cores - HEADROOM * busyCores));
    }
}
