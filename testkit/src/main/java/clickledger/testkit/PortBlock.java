package clickledger.testkit;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The loopback ports of a cluster of up to ten nodes, bound from the moment that they are chosen. Their sockets don't listen, so a node can
 * listen there, and calls are refused while none does. Meanwhile the system gives them to nobody, and no other JVM gets the block.
 */
public final class PortBlock implements AutoCloseable {
    private static final int FIRST_HUNDRED = 21;
    private static final int END_HUNDRED = 74;

    /** There are no more blocks than this. */
    public static final int MOST = 4 * (END_HUNDRED - FIRST_HUNDRED);

    private static final int NODES = 10;
    private static final int PEER_OFFSET = 50;

    /** These blocks have ports that browsers refuse to call: 4045 and 6000. */
    private static final Set<Integer> REFUSED_BY_BROWSERS = Set.of(4036, 6000);

    /** Four blocks interleave in each hundred ports. They end before 7400, where a developer's own cluster listens. */
    private static final List<Integer> FIRST_PORTS = IntStream.range(FIRST_HUNDRED, END_HUNDRED)
            .flatMap(hundred -> IntStream.of(0, 12, 24, 36).map(offset -> 100 * hundred + offset))
            .boxed()
            .filter(port -> !REFUSED_BY_BROWSERS.contains(port))
            .toList();

    private static final int COUNT = FIRST_PORTS.size();

    private static int next = ThreadLocalRandom.current().nextInt(COUNT);

    private final int first;
    private final List<Socket> holders = new ArrayList<>();

    private PortBlock(int first) {
        this.first = first;
    }

    /** Blocks go in turn, so that late calls to an ended cluster reach no other. */
    public static synchronized PortBlock take() throws IOException {
        for (int tries = 0; tries < COUNT; tries++) {
            PortBlock block = new PortBlock(FIRST_PORTS.get(next++ % COUNT));
            try {
                block.holdAll();
                return block;
            } catch (BindException _) {
                block.close();
            }
        }
        throw new IOException("all " + COUNT + " blocks of ports are in use");
    }

    /** The first node's HTTP port. */
    public int first() {
        return first;
    }

    @Override
    public void close() throws IOException {
        for (Socket holder : holders.reversed()) {
            holder.close();
        }
    }

    /** The port after the nodes' is shared with nobody, and so decides who has the block. */
    private void holdAll() throws IOException {
        hold(first + NODES, false);
        for (int node = 0; node < NODES; node++) {
            hold(first + node, true);
            hold(first + PEER_OFFSET + node, true);
        }
    }

    private void hold(int port, boolean isShared) throws IOException {
        Socket holder = new Socket();
        holders.add(holder);
        holder.setReuseAddress(isShared);
        holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }
}
