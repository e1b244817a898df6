package clickledger.cluster.net;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/**
 * Loopback ports that the system gives to nobody else, also while their node is down. Each is held by a socket that is bound and doesn't
 * listen, so a node can listen there, and connections are refused while none does.
 */
public final class HeldPorts implements AutoCloseable {
    private final List<Socket> holders = new ArrayList<>();

    public int take() throws IOException {
        Socket holder = new Socket();
        holders.add(holder);
        holder.setReuseAddress(true);
        holder.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return holder.getLocalPort();
    }

    @Override
    public void close() {
        try {
            for (Socket holder : holders) {
                holder.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
