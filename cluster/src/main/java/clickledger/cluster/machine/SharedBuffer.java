package clickledger.cluster.machine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.nio.ByteBuffer;

/**
 * One buffer for all of a loop's sockets, which so stays in the processor's cache. Most uses end within the call that began them.
 * While one lasts longer, because a socket is full, the others get buffers of their own.
 */
public final class SharedBuffer {
    /** Netty reuses buffers of this size, but takes much larger ones from the system each time. */
    public static final int BYTES = 128 << 10;

    private static final int MAX_READS_A_TURN = 16;

    /** The collector frees it. */
    private final ByteBuf shared;

    public SharedBuffer(int bytes) {
        shared = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(bytes));
    }

    /** The most that {@link #take} gives cheaply now. */
    public int cheapBytes() {
        return shared.refCnt() == 1 ? shared.capacity() : BYTES;
    }

    /** An empty buffer of at least this size, which must be released. */
    public ByteBuf take(ByteBufAllocator otherwise, int bytes) {
        return shared.refCnt() == 1 && bytes <= shared.capacity()
                ? shared.retain().clear()
                : otherwise.ioBuffer(bytes);
    }

    /** Has the channel read into the buffer of whichever loop it is on. Its handlers must copy what they keep, which TLS does not. */
    public static void serveReadsOf(Channel channel) {
        channel.config().setRecvByteBufAllocator(new DefaultMaxMessagesRecvByteBufAllocator(MAX_READS_A_TURN) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return BYTES;
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        return channel.eventLoop() instanceof SocketLoop loop
                                ? loop.readBuffer().take(allocator, BYTES)
                                : allocator.ioBuffer();
                    }
                };
            }
        });
    }
}
