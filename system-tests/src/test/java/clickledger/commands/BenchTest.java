package clickledger.commands;

import static clickledger.support.Command.clickledger;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchTest {
    @Test
    void aRollingRestartOverTlsLosesNothing(@TempDir Path directory) throws IOException {
        Command bench = clickledger(
                        "bench --json --tls --fault roll --fault-at 1s --fault-for 1s --warm-up 1s --duration 40s --scale 0.0002"
                                + " --rate 1000 --reads 0 --set memory.heap=512m --port",
                        Ports.free(),
                        "--tmp",
                        directory)
                .succeeded();

        assertThat(bench.err()).containsSubsequence("restarting node 1", "restarting node 2", "restarting node 3");
        assertThat(bench.lastLineAsJson().get("exact").asBoolean()).isTrue();
        assertThat(bench.lastLineAsJson().get("recovery_seconds").asDouble()).isPositive();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void theRoutingClientLosesNothingWhileALeaderIsPaused(@TempDir Path directory) throws IOException {
        Command bench = clickledger(
                        "bench --json --routing --fault pause --fault-at 3s --fault-for 3s --warm-up 1s --duration 10s"
                                + " --scale 0.0002 --rate 5000 --request-size 8 --reads 20 --set memory.heap=512m --port",
                        Ports.free(),
                        "--tmp",
                        directory)
                .succeeded();

        assertThat(bench.lastLineAsJson().get("exact").asBoolean()).isTrue();
    }

    /** Most of its time is the wait for a whole minute, the only moment at which a billing day can end. */
    @Test
    void aDayEndsAndIsSealedDuringTheLoad(@TempDir Path directory) throws IOException {
        Command bench = clickledger(
                        "bench --json --nodes 1 --seal-after 10s --warm-up 1s --duration 12s --scale 0.0002 --rate 1000"
                                + " --reads 0 --set memory.heap=512m --port",
                        Ports.free(),
                        "--tmp",
                        directory)
                .succeeded();

        assertThat(bench.err()).containsPattern("(?s)period (\\S+) ends.*period \\1 sealed \\d+\\.\\d s after its cut");
        assertThat(bench.lastLineAsJson().get("exact").asBoolean()).isTrue();
        assertThat(directory).isEmptyDirectory();
    }
}
