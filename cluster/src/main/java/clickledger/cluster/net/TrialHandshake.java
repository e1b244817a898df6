package clickledger.cluster.net;

import clickledger.cluster.config.ConfigException;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Shakes hands in memory, since a key that is not its certificate's loads without an error and fails only at the client. */
final class TrialHandshake {
    private TrialHandshake() {}

    static void require(SslContext context, Path certificate, Path key) throws SSLException {
        // Whom to trust is up to the real clients. The signature is checked all the same.
        EmbeddedChannel client = channel(SslContextBuilder.forClient()
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build());
        EmbeddedChannel server = channel(context);
        try {
            while (!client.outboundMessages().isEmpty()) {
                pass(client, server);
                pass(server, client);
            }
        } catch (DecoderException e) {
            throw new ConfigException(
                    key + " does not work with the certificate " + certificate + ": " + e.getMessage());
        } finally {
            var _ = client.close();
            var _ = server.close();
            client.releaseOutbound();
            server.releaseOutbound();
        }
    }

    static EmbeddedChannel channel(SslContext context) {
        SslHandler handler = context.newHandler(UnpooledByteBufAllocator.DEFAULT);
        // It waits for nobody, so a time limit could only end a node that has stalled.
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler);
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
