package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.support.Command;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalUpTest {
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
