package clickledger.faults.rig;

import clickledger.cluster.net.Hello;
import clickledger.core.io.Wire;
import clickledger.faults.clients.RecoveryWait;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntBinaryOperator;

/**
 * A proxy before each node's peer port. A cut direction falls silent, as behind a firewall that drops packets, and what
 * was held arrives late when it heals. A tunnel names its first caller, so the relay's proxy puts a mark before it, which the next takes off.
 */
public final class PeerProxies implements AutoCloseable {
    /** A frame has its length, a checksum and a call number before its record's name. */
    private static final int NAME_OFFSET = 16;

    /** The call number of a request for a tunnel. */
    private static final long TUNNEL = -3;

    /** No frame has this length. The relay's id follows it. */
    private static final int RELAYED = 0;

    private record Direction(int from, int to) {}

    /** Between the nodes that talk, and on the link that this connection crosses. */
    private record Flow(Direction ends, Direction link) {
        Flow back() {
            return new Flow(new Direction(ends.to(), ends.from()), new Direction(link.to(), link.from()));
        }
    }

    private final Set<Direction> cut = ConcurrentHashMap.newKeySet();
    private final Set<Direction> cutLinks = ConcurrentHashMap.newKeySet();
    private final Set<ServerSocket> listeners = ConcurrentHashMap.newKeySet();

    private final IntBinaryOperator roundTripMs;

    PeerProxies(IntBinaryOperator roundTripMs) {
        this.roundTripMs = roundTripMs;
    }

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

    void cutLink(int from, int to) {
        cutLinks.add(new Direction(from, to));
    }

    void heal() {
        cutLinks.clear();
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
            int relay = length == RELAYED ? in.readInt() : 0;
            byte[] hello = readBlock(in, relay == 0 ? length : in.readInt());
            byte[] body = Arrays.copyOfRange(hello, NAME_OFFSET + 1 + hello[NAME_OFFSET], hello.length);
            int from = Wire.unpack(body, Hello.class).fromNode();
            Flow flow = new Flow(new Direction(from, node), new Direction(relay == 0 ? from : relay, node));
            awaitOpen(flow);
            try (Socket callee = new Socket(InetAddress.getLoopbackAddress(), peerPort)) {
                caller.setTcpNoDelay(true);
                callee.setTcpNoDelay(true);
                callee.getOutputStream().write(hello);
                Thread.startVirtualThread(() -> pump(callee, caller, flow.back()));
                byte[] first = readBlock(in, in.readInt());
                awaitOpen(flow);
                callee.getOutputStream().write(first);
                if (ByteBuffer.wrap(first).getLong(NAME_OFFSET - Long.BYTES) == TUNNEL) {
                    // The caller goes on only once the relay passes bytes through.
                    // If it gives up first, the relay still reads frames, and must get no mark.
                    byte next = in.readByte();
                    callee.getOutputStream()
                            .write(ByteBuffer.allocate(2 * Integer.BYTES + 1)
                                    .putInt(RELAYED)
                                    .putInt(node)
                                    .put(next)
                                    .array());
                }
                pump(caller, callee, flow);
            }
        } catch (IOException _) {
            // One of the two is down, which the other learns from its closed connection.
        }
    }

    /** The length of a payload is negated. */
    private static byte[] readBlock(DataInputStream in, int length) throws IOException {
        byte[] block = ByteBuffer.allocate(Integer.BYTES + Math.abs(length))
                .putInt(length)
                .array();
        in.readFully(block, Integer.BYTES, Math.abs(length));
        return block;
    }

    private void pump(Socket source, Socket sink, Flow flow) {
        byte[] buffer = new byte[32 << 10];
        long delayNs = roundTripMs.applyAsInt(flow.link().from(), flow.link().to()) * 1_000_000L / 2;
        try (sink;
                ExecutorService underWay =
                        Executors.newSingleThreadExecutor(Thread.ofVirtual().factory())) {
            while (true) {
                int read = source.getInputStream().read(buffer);
                awaitOpen(flow);
                if (read < 0) {
                    return;
                }
                if (delayNs == 0) {
                    sink.getOutputStream().write(buffer, 0, read);
                } else {
                    byte[] bytes = Arrays.copyOf(buffer, read);
                    long dueNs = System.nanoTime() + delayNs;
                    underWay.execute(() -> deliver(bytes, sink, dueNs));
                }
            }
        } catch (IOException _) {
            // Closing the sink ends the other direction too.
        }
    }

    private static void deliver(byte[] bytes, Socket sink, long dueNs) {
        try {
            Thread.sleep(Duration.ofNanos(dueNs - System.nanoTime()));
            sink.getOutputStream().write(bytes);
        } catch (IOException | InterruptedException _) {
            // The other direction reads from the sink, and ends both.
        }
    }

    private void awaitOpen(Flow flow) {
        while (cut.contains(flow.ends()) || cut.contains(flow.link()) || cutLinks.contains(flow.link())) {
            RecoveryWait.hold(20);
        }
    }
}
