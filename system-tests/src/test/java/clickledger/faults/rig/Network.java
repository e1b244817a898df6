package clickledger.faults.rig;

import clickledger.cluster.net.Hello;
import clickledger.core.io.Wire;
import clickledger.faults.clients.Patience;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A proxy before each node's peer port. A cut direction falls silent, as behind a firewall that drops packets, and what
 * was held arrives late when it heals.
 */
public final class Network implements AutoCloseable {
    /** A frame has its length, a checksum and a call number before its record's name. */
    private static final int NAME_OFFSET = 16;

    private record Direction(int from, int to) {}

    private final Set<Direction> cut = ConcurrentHashMap.newKeySet();
    private final Set<ServerSocket> listeners = ConcurrentHashMap.newKeySet();

    /** Gives the port that the node's peers must dial. */
    int proxy(int node, int peerPort) {
        try {
            ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
            listeners.add(listener);
            Thread.startVirtualThread(() -> accept(listener, node, peerPort));
            return listener.getLocalPort();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void cut(int from, int to) {
        cut.add(new Direction(from, to));
    }

    void heal() {
        cut.clear();
    }

    @Override
    public void close() throws IOException {
        heal();
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void accept(ServerSocket listener, int node, int peerPort) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> connect(caller, node, peerPort));
            }
        } catch (IOException _) {
            // The network was closed.
        }
    }

    private void connect(Socket caller, int node, int peerPort) {
        try (caller) {
            DataInputStream in = new DataInputStream(caller.getInputStream());
            int length = in.readInt();
            byte[] hello =
                    ByteBuffer.allocate(Integer.BYTES + length).putInt(length).array();
            in.readFully(hello, Integer.BYTES, length);
            byte[] body = Arrays.copyOfRange(hello, NAME_OFFSET + 1 + hello[NAME_OFFSET], hello.length);
            int from = Wire.unpack(body, Hello.class).fromNode();
            awaitOpen(new Direction(from, node));
            try (Socket callee = new Socket(InetAddress.getLoopbackAddress(), peerPort)) {
                caller.setTcpNoDelay(true);
                callee.setTcpNoDelay(true);
                callee.getOutputStream().write(hello);
                Thread.startVirtualThread(() -> pump(callee, caller, new Direction(node, from)));
                pump(caller, callee, new Direction(from, node));
            }
        } catch (IOException _) {
            // One of the two is down, which the other learns from its closed connection.
        }
    }

    private void pump(Socket source, Socket sink, Direction direction) {
        byte[] buffer = new byte[32 << 10];
        try (sink) {
            while (true) {
                int read = source.getInputStream().read(buffer);
                awaitOpen(direction);
                if (read < 0) {
                    return;
                }
                sink.getOutputStream().write(buffer, 0, read);
            }
        } catch (IOException _) {
            // Closing the sink ends the other direction too.
        }
    }

    private void awaitOpen(Direction direction) {
        while (cut.contains(direction)) {
            Patience.hold(20);
        }
    }
}
