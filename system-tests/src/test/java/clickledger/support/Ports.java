package clickledger.support;

import clickledger.cli.local.LocalPorts;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Ports for whatever a test starts, below those of outgoing connections. A stopped node's ports look free, so a socket on a spare port
 * reserves each block, also against other JVMs, until the test that took it ends. What a class takes before its tests lasts until the
 * class ends, and what another thread takes lasts as long as the JVM.
 */
public final class Ports implements BeforeAllCallback, BeforeEachCallback {
    static final int BLOCKS = 127;

    private static final int FIRST = 20_000;
    private static final int BLOCK_PORTS = 100;
    private static final int MAX_NODES = 10;
    private static final int SPARE_PORT = BLOCK_PORTS - 1;

    private static final Owner JVM = new Owner(null);
    private static final ThreadLocal<Owner> OWNER = ThreadLocal.withInitial(() -> JVM);

    private static int nextBlock = ThreadLocalRandom.current().nextInt(BLOCKS);

    /** A class or a test. It begins and ends on one thread, within its outer one. */
    static final class Owner implements AutoCloseable {
        private final Owner outer;
        private final List<ServerSocket> reservations = new ArrayList<>();

        private Owner(Owner outer) {
            this.outer = outer;
        }

        static Owner begin() {
            OWNER.set(new Owner(OWNER.get()));
            return OWNER.get();
        }

        @Override
        public void close() throws IOException {
            OWNER.set(outer);
            for (ServerSocket reservation : reservations) {
                reservation.close();
            }
        }
    }

    /** The first port of a cluster of up to ten nodes. Blocks go in turn, so that late calls to an ended cluster reach no other. */
    public static synchronized int free() throws IOException {
        for (int tries = 0; tries < BLOCKS; tries++) {
            int port = FIRST + nextBlock++ % BLOCKS * BLOCK_PORTS;
            if (reserve(port) && LocalPorts.takenPort(port, MAX_NODES).isEmpty()) {
                return port;
            }
        }
        throw new IOException("there are no free ports");
    }

    /** Whether {@link #free} gave this port to the running test. */
    public static synchronized boolean isOwn(int port) {
        return OWNER.get().reservations.stream().anyMatch(held -> held.getLocalPort() == port + SPARE_PORT);
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        own(context);
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        own(context);
    }

    private static void own(ExtensionContext context) {
        context.getStore(ExtensionContext.Namespace.GLOBAL).put(Owner.class, Owner.begin());
    }

    private static boolean reserve(int port) throws IOException {
        try {
            OWNER.get().reservations.add(new ServerSocket(port + SPARE_PORT, 1, InetAddress.getLoopbackAddress()));
            return true;
        } catch (BindException _) {
            return false;
        }
    }
}
