package clickledger.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** What the benchmark needs from the operating system and the JDK doesn't offer. */
final class Processes {
    private Processes() {}

    static long cpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().map(Duration::toNanos).orElse(0L);
    }

    /** Resident memory; 0 if the process is gone, or the system has no {@code /proc}. */
    static long memoryBytes(ProcessHandle process) {
        return 1024 * numberInProc(process, "status", "VmRSS:");
    }

    /** All that its read calls have returned, from the page cache too; 0 as for {@link #memoryBytes}. */
    static long readBytes(ProcessHandle process) {
        return numberInProc(process, "io", "rchar:");
    }

    private static long numberInProc(ProcessHandle process, String file, String label) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), file)).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException _) {
            return 0;
        }
    }

    static long maxOpenFiles() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }

    static void signal(ProcessHandle process, String signal) {
        run("sh", "-c", "kill -s " + signal + " " + process.pid());
    }

    /** After a full collection. It needs the JDK's {@code jcmd}. */
    static long liveHeapBytes(ProcessHandle jvm) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String total = run(jcmd, Long.toString(jvm.pid()), "GC.class_histogram").strip();
        return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
    }

    static void syncFileSystem(Path anyFile) {
        run("sync", "-f", anyFile.toString());
    }

    static void pinThisProcess(String cores) {
        run(
                "taskset",
                "-a",
                "-c",
                "-p",
                cores,
                Long.toString(ProcessHandle.current().pid()));
    }

    /** Gives what the command has printed. */
    static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String said = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(String.join(" ", command) + " failed: " + said.strip());
            }
            return said;
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }
}
