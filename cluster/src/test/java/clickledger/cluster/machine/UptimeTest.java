package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UptimeTest {
    @Test
    void aFileIsSinceTheLaunchOnlyIfItIsNeitherOlderNorFromTheFuture(@TempDir Path folder) throws IOException {
        long launchMs =
                ProcessHandle.current().info().startInstant().orElseThrow().toEpochMilli();
        try (LocalMachine machine = new LocalMachine(folder, folder, folder, InstantSource.system())) {
            assertThat(machine.isSinceLaunch(
                            ManagementFactory.getRuntimeMXBean().getStartTime()))
                    .isTrue();
            assertThat(machine.isSinceLaunch(launchMs - 60_000)).isFalse();
            assertThat(machine.isSinceLaunch(System.currentTimeMillis() + 60_000))
                    .isFalse();
        }
    }

    /** Under lxcfs, that file counts from the container's start. */
    @Test
    void neitherUptimeGoesByWhatAContainerShowsInProc(@TempDir Path folder) throws IOException, InterruptedException {
        Path shown = Files.writeString(folder.resolve("uptime"), "0.01 0.01\n");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String script = "unshare -Urm mount --bind $0 /proc/uptime || exit 77;"
                + " exec unshare -Urm sh -c 'mount --bind $0 /proc/uptime && exec \"$@\"' $0 \"$@\"";
        ProcessBuilder command = new ProcessBuilder(
                "sh", "-c", script, shown.toString(), java, "--enable-native-access=ALL-UNNAMED", Told.class.getName());
        command.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        long beforeMs = Uptime.ofMachineMs();

        Process child = command.start();
        List<Long> toldMs = child.inputReader().lines().map(Long::valueOf).toList();

        assumeTrue(child.waitFor() != 77, "it needs a mount namespace");
        assertThat(toldMs.getFirst()).isBetween(beforeMs, Uptime.ofMachineMs());
        assertThat(toldMs.getLast()).isBetween(0L, Uptime.ofMachineMs() - beforeMs + Uptime.ERROR_MS);
    }

    static final class Told {
        static void main() throws IOException {
            System.out.println(Uptime.ofMachineMs());
            System.out.println(Uptime.ofProcessMs());
        }
    }
}
