package clickledger.cluster.net;

import clickledger.cluster.machine.SharedBuffer;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection to another node, directly or through a {@link Relay}. There the two ends run their own TLS inside that with the
 * relay, which so can neither read nor forge what it carries.
 *
 * @param toRelay the frames that ask the node at the address for a tunnel; none if it is the wanted node itself
 */
record Dialer(
        InetSocketAddress address,
        List<Frame> toRelay,
        @Nullable Supplier<SslContext> tls,
        ChannelGroup channels) {
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final long TUNNEL_TIMEOUT_MS = 5000;
    private static final String END_TO_END_TLS = "tls";

    /** Succeeds once the node can be written to. {@code furnish} has by then added the handlers that follow TLS. */
    ChannelFuture dial(EventLoop loop, Consumer<Channel> furnish) {
        if (toRelay.isEmpty()) {
            return connect(loop, END_TO_END_TLS, furnish);
        }
        ChannelFuture connecting = connect(loop, null, _ -> {});
        Channel channel = connecting.channel();
        ChannelPromise through = new DefaultChannelPromise(channel, loop);
        connecting.addListener(done -> {
            if (!done.isSuccess()) {
                through.setFailure(done.cause());
                return;
            }
            var timer = loop.schedule(() -> abort(channel), TUNNEL_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            through.addListener(_ -> timer.cancel(false));
            channel.closeFuture().addListener(_ -> through.tryFailure(new ClosedChannelException()));
            channel.pipeline().addLast(new Passage(through, furnish));
            toRelay.forEach(FrameWriter.of(channel, _ -> {})::write);
        });
        return through;
    }

    /** For a connection that another node has opened. */
    static void beginPipeline(Channel accepted, @Nullable SslContext tls) {
        beginPipeline(accepted, tls, END_TO_END_TLS);
    }

    static boolean isShakingHands(Channel channel) {
        return channel.pipeline().get(END_TO_END_TLS) instanceof SslHandler ssl
                && !ssl.handshakeFuture().isDone();
    }

    /** Closes it past TLS, whose farewell would wait behind all that is stuck. */
    static void abort(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first == null ? channel.close() : first.close();
    }

    private static void beginPipeline(Channel channel, @Nullable SslContext tls, @Nullable String name) {
        if (tls == null) {
            SharedBuffer.serveReadsOf(channel);
        } else {
            channel.config()
                    .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, SharedBuffer.BYTES));
            channel.pipeline().addLast(name, tls.newHandler(channel.alloc()));
        }
    }

    private ChannelFuture connect(EventLoop loop, @Nullable String tlsName, Consumer<Channel> furnish) {
        return new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel opened) {
                        channels.add(opened);
                        beginPipeline(opened, tls == null ? null : tls.get(), tlsName);
                        furnish.accept(opened);
                    }
                })
                .connect(address);
    }

    /** Awaits the relay's one byte. Nothing can follow it, since a callee never speaks first. */
    private final class Passage extends ChannelInboundHandlerAdapter {
        private final ChannelPromise through;
        private final Consumer<Channel> furnish;

        Passage(ChannelPromise through, Consumer<Channel> furnish) {
            this.through = through;
            this.furnish = furnish;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ((ByteBuf) bytes).release();
            Channel channel = context.channel();
            if (tls != null) {
                channel.pipeline().addLast(END_TO_END_TLS, tls.get().newHandler(channel.alloc()));
            }
            furnish.accept(channel);
            channel.pipeline().remove(this);
            through.trySuccess();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            PeerTransport.drop(context.channel(), cause);
        }
    }
}
