package clickledger.cluster.machine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long things have run, by the kernel's clock that no one can set and that counts a suspension too. */
final class Uptime {
    /** The kernel rounds these times, and those of files, to its ticks. */
    static final long ERROR_MS = 30;

    private static final int TICK_MS = 10;

    /** Among the fields of a process's {@code stat} that follow its name. */
    private static final int START_TIME_FIELD = 19;

    private Uptime() {}

    static long ofMachineMs() throws IOException {
        String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
        return Math.round(1000 * Double.parseDouble(seconds));
    }

    /** {@link ProcessHandle} would be up to a second off. */
    static long ofProcessMs() throws IOException {
        String stat = Files.readString(Path.of("/proc/self/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return ofMachineMs() - TICK_MS * Long.parseLong(fields[START_TIME_FIELD]);
    }
}
