package clickledger.cluster.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** Tells from Linux's counters how long one thread waits for a core. For one asking thread at a time. */
final class CoreWaits {
    private static final long WORK_MS = 10;

    /** Less counts as this much, or one wait of an idle thread would seem long. */
    private static final long LEAST_WORK_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private final Path counters;
    private long ranNs;
    private long waitedNs;

    CoreWaits(Path threadFolder) {
        counters = threadFolder.resolve("schedstat");
    }

    static CoreWaits ofThisThread() {
        Path link = Path.of("/proc/thread-self");
        try {
            return new CoreWaits(link.toRealPath());
        } catch (IOException _) {
            return new CoreWaits(link);
        }
    }

    /** For each 10 ms of its work since the last call. Zero where the system doesn't count that. */
    long waitMs() {
        try {
            String[] fields = Files.readString(counters).split(" ", -1);
            long ranBeforeNs = ranNs;
            long waitedBeforeNs = waitedNs;
            ranNs = Long.parseLong(fields[0]);
            waitedNs = Long.parseLong(fields[1]);
            return WORK_MS * (waitedNs - waitedBeforeNs) / Math.max(LEAST_WORK_NS, ranNs - ranBeforeNs);
        } catch (IOException | RuntimeException _) {
            return 0;
        }
    }
}
