package clickledger.support;

import clickledger.cli.local.LocalPorts;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Ports for the tests' clusters, below those of outgoing connections. Blocks go in turn, because a killed node's ports
 * look free. The latest are also reserved by a socket on a spare port, so that test JVMs can run side by side.
 */
public final class Ports {
    private static final int FIRST = 20_000;
    private static final int BLOCKS = 127;
    private static final int BLOCK_PORTS = 100;
    private static final int MAX_NODES = 10;
    private static final int SPARE_PORT = BLOCK_PORTS - 1;
    private static final int MAX_RESERVED = 32;
    private static final Deque<ServerSocket> RESERVED = new ArrayDeque<>();

    private static int nextBlock = ThreadLocalRandom.current().nextInt(BLOCKS);

    private Ports() {}

    /** The first port of a cluster of up to ten nodes. */
    public static synchronized int free() throws IOException {
        for (int tries = 0; tries < BLOCKS; tries++) {
            int port = FIRST + nextBlock++ % BLOCKS * BLOCK_PORTS;
            if (LocalPorts.freePort(port, MAX_NODES) == port && reserve(port)) {
                return port;
            }
        }
        throw new IOException("there are no free ports");
    }

    private static boolean reserve(int port) throws IOException {
        try {
            RESERVED.add(new ServerSocket(port + SPARE_PORT, 1, InetAddress.getLoopbackAddress()));
        } catch (BindException _) {
            return false;
        }
        if (RESERVED.size() > MAX_RESERVED) {
            RESERVED.remove().close();
        }
        return true;
    }
}
