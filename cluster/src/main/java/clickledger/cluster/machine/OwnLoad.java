package clickledger.cluster.machine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;

/** Tells a process that is late because it has much to do from one that is kept from running. Ask it on the loop. */
final class OwnLoad {
    private static final double FULL_SHARE = 0.75;

    /** More than this in collections is a sickness, and not work. */
    private static final double MAX_COLLECTING_SHARE = 0.25;

    private final SocketLoop loop;
    private Reading last = new Reading(Elapsed.nowMs(), 0, 0, 0);

    private record Reading(long atMs, long loopMs, long processMs, long collectingMs) {}

    OwnLoad(SocketLoop loop) {
        this.loop = loop;
    }

    long coreWaitMs() {
        return loop.ownThreadsCoreWaitMs();
    }

    /** Whether work has filled the loop, or all cores, since the last call. */
    boolean wasFull() {
        Reading before = last;
        last = new Reading(
                Elapsed.nowMs(),
                loop.ownThreadsCpuNs() / 1_000_000,
                ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime() / 1_000_000,
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum());
        long passedMs = last.atMs() - before.atMs();
        long busyMs = Math.max(
                last.loopMs() - before.loopMs(),
                (last.processMs() - before.processMs()) / Runtime.getRuntime().availableProcessors());
        return busyMs > FULL_SHARE * passedMs
                && last.collectingMs() - before.collectingMs() <= MAX_COLLECTING_SHARE * passedMs;
    }
}
