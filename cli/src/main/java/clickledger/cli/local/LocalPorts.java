package clickledger.cli.local;

import clickledger.cli.node.NodeAddress;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** Which ports the nodes of a local cluster have, given its first. */
public final class LocalPorts {
    private LocalPorts() {}

    /** Each block of 100 ports serves 50 nodes. */
    public static int httpPort(int port, int id) {
        int perBlock = NodeAddress.PEER_PORT_OFFSET;
        return port + (id - 1) / perBlock * 2 * perBlock + (id - 1) % perBlock;
    }

    public static int peerPort(int port, int id) {
        return httpPort(port, id) + NodeAddress.PEER_PORT_OFFSET;
    }

    /** The first of {@code from}, {@code from + 100} and so on where a cluster of this size finds its ports free. */
    public static int freePort(int from, int nodes) throws IOException {
        return IntStream.iterate(from, port -> peerPort(port, nodes) <= 0xFFFF, port -> port + 100)
                .filter(port -> takenPort(port, nodes).isEmpty())
                .findFirst()
                .orElseThrow(() -> new IOException("there are no free ports from " + from));
    }

    public static OptionalInt takenPort(int port, int nodes) {
        return IntStream.rangeClosed(1, nodes)
                .flatMap(id -> IntStream.of(httpPort(port, id), peerPort(port, id)))
                .filter(wanted -> !isFree(wanted))
                .findFirst();
    }

    /**
     * It binds and doesn't listen, which takes the port from nobody. A listener would, even after it is closed, while a child process
     * that is being started holds a copy.
     */
    private static boolean isFree(int port) {
        try (Socket socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
