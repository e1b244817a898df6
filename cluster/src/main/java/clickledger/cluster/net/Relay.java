package clickledger.cluster.net;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.concurrent.Semaphore;

/**
 * Carries other nodes' connections to a third, byte for byte. It always goes straight on, so no route can loop. It answers nothing in
 * the third's name, and one end's close is the other's, so a dead node looks as dead as without it. It stops reading from one side while
 * the other is full, so a tunnel holds about 200 kB each way at most.
 */
final class Relay {
    /** The call number of a request for a tunnel. The answer is one byte, or the end of the connection. */
    static final long CALL = -3;

    private static final int MAX_TUNNELS = 512;

    /** A caller that is cut off can't say that it has left. */
    private static final int IDLE_SECONDS = 120;

    private final Semaphore tunnels = new Semaphore(MAX_TUNNELS);

    @Format(value = "net.tunnel", since = 5)
    record Tunnel(int node, Lane lane) implements Request<Done> {}

    /** Gives the caller's connection over to the node that {@code onward} dials. Call it on the connection's loop. */
    void carry(Channel caller, Dialer onward) {
        if (!caller.isActive() || !tunnels.tryAcquire()) {
            var _ = caller.close();
            return;
        }
        caller.closeFuture().addListener(_ -> tunnels.release());
        ChannelFuture dialing = onward.dial(caller.eventLoop(), _ -> {});
        dialing.addListener(done -> {
            if (done.isSuccess() && caller.isActive()) {
                caller.pipeline().remove(FrameDecoder.class);
                join(caller, dialing.channel());
                join(dialing.channel(), caller);
                caller.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } else {
                var _ = caller.close();
                var _ = dialing.channel().close();
            }
        });
    }

    private static void join(Channel from, Channel to) {
        from.pipeline().addLast(new IdleStateHandler(0, 0, IDLE_SECONDS), new Pump(to));
        from.closeFuture()
                .addListener(_ -> to.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
    }

    private static final class Pump extends ChannelInboundHandlerAdapter {
        private final Channel other;

        Pump(Channel other) {
            this.other = other;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            try {
                // A few bytes would otherwise hold a whole read buffer.
                other.write(other.alloc().ioBuffer(bytes.readableBytes()).writeBytes(bytes))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            } finally {
                bytes.release();
            }
            if (!other.isWritable()) {
                other.flush();
                context.channel().config().setAutoRead(other.isWritable());
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            other.flush();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                other.config().setAutoRead(true);
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof IdleStateEvent) {
                Dialer.abort(context.channel());
                Dialer.abort(other);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            PeerTransport.drop(context.channel(), cause);
        }
    }
}
