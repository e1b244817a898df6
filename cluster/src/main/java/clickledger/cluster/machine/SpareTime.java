package clickledger.cluster.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;

/** Tells from Linux's counters whether the cores that this process may use have been idle for a share of the time. For one thread at a time. */
public final class SpareTime {
    /** A burst of background work fills every gap for a second or so, and must not count as saturation. */
    private static final int READINGS = 2;

    private static final double LEAST_IDLE_SHARE = 0.03;

    /** Of a line of {@code stat}, after the core's name: user, nice, system, idle, iowait, irq, softirq, steal. */
    private static final int COLUMNS = 8;

    private static final int IDLE = 3;
    private static final int IO_WAIT = 4;

    private final Path proc;
    private final double leastIdleShare;
    private final ArrayDeque<Ticks> earlier = new ArrayDeque<>();

    private record Ticks(long idle, long all) {}

    /** Enough is any time to speak of. */
    SpareTime(Path proc) {
        this(proc, LEAST_IDLE_SHARE);
    }

    public SpareTime(Path proc, double leastIdleShare) {
        this.proc = proc;
        this.leastIdleShare = leastIdleShare;
    }

    /** Since the last call but one. False until that is known, and if the counters can't be read. */
    public boolean isEnough() {
        Ticks now;
        try {
            now = read();
        } catch (IOException | RuntimeException _) {
            return false;
        }
        earlier.add(now);
        Ticks then = earlier.size() > READINGS ? earlier.remove() : now;
        return now.idle - then.idle > leastIdleShare * (now.all - then.all);
    }

    private Ticks read() throws IOException {
        BitSet allowed = allowedCores();
        long idle = 0;
        long all = 0;
        for (String line : Files.readAllLines(proc.resolve("stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                long[] numbers = Arrays.stream(line.substring("cpu".length()).split(" ", -1))
                        .mapToLong(Long::parseLong)
                        .toArray();
                if (allowed.get((int) numbers[0])) {
                    idle += numbers[1 + IDLE] + numbers[1 + IO_WAIT];
                    all += Arrays.stream(numbers, 1, 1 + COLUMNS).sum();
                }
            }
        }
        return new Ticks(idle, all);
    }

    private BitSet allowedCores() throws IOException {
        BitSet cores = new BitSet();
        for (String line : Files.readAllLines(proc.resolve("self/status"))) {
            if (line.startsWith("Cpus_allowed_list:")) {
                for (String range :
                        line.substring(line.indexOf(':') + 1).strip().split(",", -1)) {
                    String[] ends = range.split("-", -1);
                    cores.set(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]) + 1);
                }
            }
        }
        return cores;
    }
}
