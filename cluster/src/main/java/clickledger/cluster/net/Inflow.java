package clickledger.cluster.net;

import clickledger.core.replica.Refusal;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The bytes of another node's file, on a connection of their own and with no checksum. TCP holds the sender back while they are not
 * asked for. It must be closed.
 */
public interface Inflow extends AutoCloseable {
    /**
     * The next piece, which is valid until the next call of either method. It fails with {@link Refusal.Code#UNKNOWN} if the node is silent,
     * and with {@link Refusal.Code#UNAVAILABLE} if the connection is refused or ends, for whatever reason.
     */
    CompletableFuture<ByteBuffer> next();

    @Override
    void close();
}
