package clickledger.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.testkit.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LocalPortsTest {
    @AutoClose
    private final PortBlock block = PortBlock.take();

    private final int port = block.first();

    LocalPortsTest() throws IOException {}

    @Test
    void aPortThatIsListenedOnIsTaken() throws IOException {
        try (ServerSocket other = new ServerSocket(LocalPorts.peerPort(port, 2), 1, InetAddress.getLoopbackAddress())) {
            assertThat(LocalPorts.takenPort(port, 3)).hasValue(other.getLocalPort());
            assertThat(LocalPorts.freePort(port, 3)).isGreaterThan(port);
        }
    }

    @Test
    void aLookDoesNotTakeThePortWhileProcessesAreStarted() throws Exception {
        staysFreeBeside(port, () -> new ProcessBuilder("true").start().waitFor());
    }

    @Test
    void norFromAnotherWhoLooks() throws Exception {
        staysFreeBeside(port, () -> LocalPorts.takenPort(port, 3));
    }

    private static void staysFreeBeside(int port, Callable<?> other) throws Exception {
        try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
            Future<?> others = thread.submit(() -> {
                for (int i = 0; i < 200; i++) {
                    other.call();
                }
                return null;
            });
            while (!others.isDone()) {
                assertThat(LocalPorts.takenPort(port, 3)).isEmpty();
            }
            others.get();
        }
    }
}
