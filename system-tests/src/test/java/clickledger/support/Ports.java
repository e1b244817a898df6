package clickledger.support;

import clickledger.cli.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Ports for the tests' clusters, below those of outgoing connections. Blocks go in turn, because a killed node's ports
 * look free, and from a random one on, so that builds can run side by side.
 */
public final class Ports {
    private static final int FIRST = 20_000;
    private static final int BLOCKS = 100;
    private static final int BLOCK_PORTS = 100;
    private static final int MAX_NODES = 10;
    private static final AtomicInteger NEXT_BLOCK =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(BLOCKS));

    private Ports() {}

    /** The first port of a cluster of up to ten nodes. */
    public static int free() throws IOException {
        for (int tries = 0; tries < BLOCKS; tries++) {
            int port = FIRST + NEXT_BLOCK.getAndIncrement() % BLOCKS * BLOCK_PORTS;
            if (LocalCluster.freePort(port, MAX_NODES) == port) {
                return port;
            }
        }
        throw new IOException("there are no free ports");
    }
}
