package clickledger.cluster.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.InstantSource;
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
}
