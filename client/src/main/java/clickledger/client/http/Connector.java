package clickledger.client.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Holds the credentials: opens connections, with TLS if the URL asks for it, and signs requests. */
public final class Connector {
    private static final int CONNECT_TIMEOUT_MS = 3_000;
    private static final int MAX_RESPONSE_BYTES = 512 << 20;

    /** A node would otherwise drop a slow read after 4 s, and each repeat would begin anew. Many proxies wait for 60 s. */
    private static final String WAIT_FOR_SLOW_WORK = "wait=50";

    private final @Nullable String authorization;
    private final boolean hasOwnCa;
    private @Nullable Tls tls;

    /** A connection that can carry a request, once it has a handler for the answers. */
    record Opened(Channel channel, InetAddress address) {
        void answerTo(ChannelHandler handler, Runnable bytesCame) {
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                    bytesCame.run();
                    context.fireChannelRead(bytes);
                }
            });
            channel.pipeline()
                    .addLast(new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), handler);
        }
    }

    public Connector(@Nullable String token, @Nullable Path caFile) {
        this.authorization = token == null ? null : "Bearer " + token;
        hasOwnCa = caFile != null;
        if (hasOwnCa) {
            tls = new Tls(caFile);
        }
    }

    /**
     * Whether a URL that the user never named must show a certificate of the user's own CA before it is sent anything. A public
     * authority vouches for whoever has a name now, and plain HTTP for nobody.
     */
    boolean provesToBeOurs(BaseUrl url) {
        return hasOwnCa && url.secure();
    }

    /**
     * Tries each of the host's addresses in turn, and fails as the last one did. Completes on {@code loop}.
     *
     * @param trying is told of each address before it is tried
     */
    CompletableFuture<Opened> connect(BaseUrl url, Addresses addresses, EventLoop loop, Consumer<InetAddress> trying) {
        return addresses
                .resolve()
                .thenComposeAsync(all -> connectToAny(url, all, loop, trying), loop)
                .whenCompleteAsync(
                        (opened, failure) -> {
                            if (opened != null) {
                                addresses.prefer(opened.address());
                            }
                        },
                        loop);
    }

    private CompletableFuture<Opened> connectToAny(
            BaseUrl url, List<InetAddress> addresses, EventLoop loop, Consumer<InetAddress> trying) {
        trying.accept(addresses.get(0));
        CompletableFuture<Opened> first = connectTo(url, addresses.get(0), loop);
        return addresses.size() == 1
                ? first
                : first.exceptionallyCompose(
                        failure -> connectToAny(url, addresses.subList(1, addresses.size()), loop, trying));
    }

    private CompletableFuture<Opened> connectTo(BaseUrl url, InetAddress address, EventLoop loop) {
        ChannelFuture connected = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new CloseOnFailure())
                .connect(address, url.port());
        CompletableFuture<Opened> ready = new CompletableFuture<>();
        connected.addListener(done -> {
            if (connected.isSuccess()) {
                ready.complete(new Opened(connected.channel(), address));
            } else {
                ready.completeExceptionally(connected.cause());
            }
        });
        return url.secure() ? ready.thenCompose(opened -> shakeHands(url, opened)) : ready;
    }

    private CompletableFuture<Opened> shakeHands(BaseUrl url, Opened opened) {
        Channel channel = opened.channel();
        SslHandler ssl = tls().newHandler(channel.alloc(), url);
        channel.pipeline().addFirst(ssl);
        CompletableFuture<Opened> secured = new CompletableFuture<>();
        ssl.handshakeFuture().addListener(handshake -> {
            try {
                if (handshake.isSuccess()) {
                    Tls.verifyName(ssl, url.host());
                    secured.complete(opened);
                } else {
                    secured.completeExceptionally(handshake.cause());
                }
            } catch (SSLPeerUnverifiedException | CertificateParsingException e) {
                var unused = channel.close();
                secured.completeExceptionally(e);
            }
        });
        return secured;
    }

    /** The request's head, up to where its body's length is to follow. Netty refuses what no head may hold. */
    byte[] encodeHead(BaseUrl url, ApiRequest request) {
        HttpRequest message = new DefaultHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.valueOf(request.method()), url.path() + request.path());
        message.headers().set(HttpHeaderNames.HOST, url.authority());
        if (request.body().length > 0) {
            message.headers().set(HttpHeaderNames.CONTENT_TYPE, request.contentType());
        }
        if (request.isRead()) {
            EndMark.askFor(message.headers());
        }
        if (request.isRead() || request.idempotencyKey() != null) {
            message.headers().set("prefer", WAIT_FOR_SLOW_WORK);
        }
        if (request.idempotencyKey() != null) {
            message.headers().set("idempotency-key", request.idempotencyKey());
        }
        if (authorization != null) {
            message.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        StringBuilder head = new StringBuilder(message.method() + " " + message.uri() + " HTTP/1.1\r\n");
        message.headers().forEach(header -> head.append(header.getKey() + ": " + header.getValue() + "\r\n"));
        return head.append("content-length: ").toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Reading the JVM's authorities is slow, so plain HTTP goes without. */
    private synchronized Tls tls() {
        if (tls == null) {
            tls = new Tls(null);
        }
        return tls;
    }

    /** Until a connection has its own handler, a failure is reported by the handshake's future, and not also logged. */
    private static final class CloseOnFailure extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (context.pipeline().last() == this) {
                var unused = context.close();
            } else {
                context.fireExceptionCaught(cause);
            }
        }
    }
}
