package clickledger.client.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.URI;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Holds the credentials: opens connections, with TLS if the URL asks for it, and signs requests. */
public final class Connector {
    private static final int CONNECT_TIMEOUT_MS = 3_000;
    private static final int MAX_RESPONSE_BYTES = 512 << 20;

    private final @Nullable String authorization;
    private final @Nullable Path caFile;
    private @Nullable SslContext tls;

    public Connector(@Nullable String token, @Nullable Path caFile) {
        this.authorization = token == null ? null : "Bearer " + token;
        this.caFile = caFile;
        if (caFile != null) {
            tls = newTlsContext(caFile);
        }
    }

    /** Completes once the connection can carry a request. */
    Future<Channel> connect(URI url, EventLoop loop, ChannelHandler handler) {
        boolean secure = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : secure ? 443 : 80;
        ChannelFuture connected = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (secure) {
                            channel.pipeline().addLast(tls().newHandler(channel.alloc(), url.getHost(), port));
                        }
                        channel.pipeline()
                                .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), handler);
                    }
                })
                .connect(url.getHost(), port);
        Promise<Channel> ready = loop.newPromise();
        connected.addListener(_ -> {
            SslHandler ssl =
                    connected.isSuccess() ? connected.channel().pipeline().get(SslHandler.class) : null;
            Future<?> last = ssl == null ? connected : ssl.handshakeFuture();
            last.addListener(_ -> {
                if (last.isSuccess()) {
                    ready.setSuccess(connected.channel());
                } else {
                    ready.setFailure(last.cause());
                }
            });
        });
        return ready;
    }

    FullHttpRequest encode(URI url, ApiRequest request) {
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.method()),
                request.path(),
                Unpooled.wrappedBuffer(request.body()));
        message.headers()
                .set(HttpHeaderNames.HOST, url.getRawAuthority())
                .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        if (request.body().length > 0) {
            message.headers().set(HttpHeaderNames.CONTENT_TYPE, request.contentType());
        }
        if (authorization != null) {
            message.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        return message;
    }

    private synchronized SslContext tls() {
        if (tls == null) {
            tls = newTlsContext(caFile);
        }
        return tls;
    }

    private static SslContext newTlsContext(@Nullable Path caFile) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("cannot read CA certificates from " + caFile, e);
        }
    }
}
