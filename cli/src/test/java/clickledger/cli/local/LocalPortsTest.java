package clickledger.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class LocalPortsTest {
    /** Below the ports of the system tests and of outgoing connections. */
    private static final int FROM = 18_300;

    @Test
    void aPortThatIsListenedOnIsTaken() throws IOException {
        int port = LocalPorts.freePort(FROM + 500, 3);
        try (ServerSocket other = new ServerSocket(LocalPorts.peerPort(port, 2), 1, InetAddress.getLoopbackAddress())) {
            assertThat(LocalPorts.takenPort(port, 3)).hasValue(other.getLocalPort());
        }
    }

    @Test
    void aLookDoesNotTakeThePortWhileProcessesAreStarted() throws Exception {
        staysFreeBeside(
                LocalPorts.freePort(FROM, 3),
                () -> new ProcessBuilder("true").start().waitFor());
    }

    @Test
    void norFromAnotherWhoLooks() throws Exception {
        int port = LocalPorts.freePort(FROM, 3);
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
