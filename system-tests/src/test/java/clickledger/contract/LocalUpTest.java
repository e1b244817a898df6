package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cli.local.LocalCluster;
import clickledger.support.Command;
import clickledger.support.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalUpTest {
    @Test
    void aClusterThatWasDownServesOnceItIsUpAgain(@TempDir Path directory) throws IOException {
        String port = Integer.toString(Ports.free());
        Command.run(directory, "local", "up", "--nodes", "1", "--port", port, "--set", "memory.heap=256m")
                .succeeded();
        LocalCluster cluster = LocalCluster.open(directory);
        try {
            cluster.stop();
            Command.run(directory, "local", "up").succeeded();

            assertThat(LocalCluster.isReady(cluster.node(1))).isTrue();

            cluster.stop();
            Files.writeString(
                    cluster.node(1).configDir().resolve("node.properties"), "no.such=1\n", StandardOpenOption.APPEND);
            Command refused = Command.run(directory, "local", "up");

            assertThat(refused.exitCode()).isOne();
            assertThat(refused.err()).contains("no.such");
        } finally {
            cluster.kill();
        }
    }

    @Test
    void aPortInUseIsNamedAndNoClusterIsLeftBehind(@TempDir Path parent) throws IOException {
        try (ServerSocket other = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String port = Integer.toString(other.getLocalPort());

            Command up = Command.run(parent.resolve("cluster"), "local", "up", "--port", port);

            assertThat(up.exitCode()).isOne();
            assertThat(up.err()).contains("port " + port + " is in use").hasLineCount(1);
            assertThat(parent).isEmptyDirectory();
        }
    }
}
