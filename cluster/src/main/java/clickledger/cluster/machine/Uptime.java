package clickledger.cluster.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/** How long things have run, by the kernel's clock that no one can set and that counts a suspension too. */
final class Uptime {
    /** The kernel rounds these times, and those of files, to its ticks. */
    static final long ERROR_MS = 30;

    private static final int TICK_MS = 10;

    /** Among the fields of a process's {@code stat} that follow its name. */
    private static final int START_TIME_FIELD = 19;

    private static final int CLOCK_BOOTTIME = 7;

    @SuppressWarnings("restricted")
    private static final MethodHandle GET_TIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

    private Uptime() {}

    /** {@code /proc/uptime} would not do: under lxcfs it counts from the container's start. */
    static long ofMachineMs() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment secondsAndNanos = arena.allocate(JAVA_LONG, 2);
            if (getTime(secondsAndNanos) != 0) {
                throw new IOException("this system doesn't tell the time since its boot");
            }
            return 1000 * secondsAndNanos.getAtIndex(JAVA_LONG, 0)
                    + secondsAndNanos.getAtIndex(JAVA_LONG, 1) / 1_000_000;
        }
    }

    private static int getTime(MemorySegment into) {
        try {
            return (int) GET_TIME.invokeExact(CLOCK_BOOTTIME, into);
        } catch (Throwable impossible) {
            throw new AssertionError(impossible);
        }
    }

    /** {@link ProcessHandle} would be up to a second off. */
    static long ofProcessMs() throws IOException {
        String stat = Files.readString(Path.of("/proc/self/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return ofMachineMs() - TICK_MS * Long.parseLong(fields[START_TIME_FIELD]);
    }
}
