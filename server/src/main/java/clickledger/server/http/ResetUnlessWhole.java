package clickledger.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Guards a body that ends with its connection. Until it has all been written, any end of the connection is a reset,
 * which the reader sees as an error. The kernel does that for a process that is killed, too.
 */
final class ResetUnlessWhole extends ChannelOutboundHandlerAdapter {
    private static final int RESET = 0;
    private static final int ORDERLY = -1;

    private ResetUnlessWhole() {}

    /** Call it before anything is written, and before others listen to {@code written}. */
    static void guard(Channel channel, ChannelPromise written) {
        if (!channel.isActive()) {
            return;
        }
        ResetUnlessWhole guard = new ResetUnlessWhole();
        channel.config().setOption(ChannelOption.SO_LINGER, RESET);
        channel.pipeline().addLast(guard);
        written.addListener(result -> {
            if (result.isSuccess() && channel.isActive()) {
                channel.pipeline().remove(guard);
                channel.config().setOption(ChannelOption.SO_LINGER, ORDERLY);
            }
        });
    }

    /** Goes past TLS, whose farewell would say that nothing is missing. */
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        var _ = context.pipeline().firstContext().close(promise);
    }
}
