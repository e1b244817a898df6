package clickledger.cluster.net;

import clickledger.core.replica.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fills a buffer from a connection, a piece at a time. Without TLS, the socket reads straight into it. Its state is confined to its loop. */
final class SocketInflow extends ChannelInboundHandlerAdapter implements Inflow {
    /** The call number of a request for a stream. What follows it is the file, or the end of the connection. */
    static final long CALL = -2;

    private static final long TICK_MS = 500;

    private final EventLoop loop;
    private final int node;
    private final ByteBuffer piece;
    private final long patienceMs;
    private final Consumer<SocketInflow> onClosed;

    /** What TLS has opened beyond the piece that was asked for. */
    private final ArrayDeque<ByteBuf> early = new ArrayDeque<>();

    private long unaskedBytes;
    private @Nullable Channel channel;
    private @Nullable CompletableFuture<ByteBuffer> wanted;
    private @Nullable ByteBuf lent;
    private @Nullable Refusal end;
    private boolean closed;

    /** Counted in ticks, so that a pause of this process ends nothing. */
    private long silentMs;

    /** For the piece that is wanted. */
    private final AtomicLong waitMs = new AtomicLong();

    /** @param onClosed runs once the buffer is free */
    SocketInflow(
            EventLoop loop,
            int node,
            ByteBuffer piece,
            long sizeBytes,
            long patienceMs,
            Consumer<SocketInflow> onClosed) {
        this.loop = loop;
        this.node = node;
        this.piece = piece;
        unaskedBytes = sizeBytes;
        this.patienceMs = patienceMs;
        this.onClosed = onClosed;
    }

    int node() {
        return node;
    }

    long waitMs() {
        return waitMs.get();
    }

    @Override
    public CompletableFuture<ByteBuffer> next() {
        CompletableFuture<ByteBuffer> next = new CompletableFuture<>();
        onLoop(() -> {
            piece.clear().limit((int) Math.min(piece.capacity(), unaskedBytes));
            unaskedBytes -= piece.limit();
            wanted = next;
            silentMs = 0;
            advance();
        });
        return next;
    }

    @Override
    public void close() {
        onLoop(() -> {
            if (!closed) {
                closed = true;
                end(Refusal.Code.UNAVAILABLE, "was closed");
                early.forEach(ByteBuf::release);
                early.clear();
                onClosed.accept(this);
            }
        });
    }

    /** For any thread. */
    void breakOff(String why) {
        onLoop(() -> end(Refusal.Code.UNAVAILABLE, why));
    }

    /** On the loop. */
    void begin(Channel connected, List<Frame> greeting) {
        channel = connected;
        if (end != null) {
            var _ = connected.close();
            return;
        }
        connected.config().setAutoRead(false);
        if (connected.pipeline().get(SslHandler.class) == null) {
            readIntoPiece(connected);
        }
        var ticks = loop.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
        connected.closeFuture().addListener(_ -> ticks.cancel(false));
        greeting.forEach(FrameWriter.of(connected, _ -> {})::write);
        advance();
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // It is known by its identity.
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        silentMs = 0;
        if (bytes == lent) {
            piece.position(piece.position() + bytes.readableBytes());
            bytes.release();
        } else if (closed) {
            bytes.release();
        } else {
            early.add(bytes);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        advance();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end(Refusal.Code.UNAVAILABLE, "has ended");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        PeerTransport.drop(context.channel(), cause);
    }

    private void advance() {
        CompletableFuture<ByteBuffer> asked = wanted;
        if (asked == null) {
            return;
        }
        while (piece.hasRemaining() && !early.isEmpty()) {
            ByteBuf first = early.getFirst();
            int count = Math.min(piece.remaining(), first.readableBytes());
            first.readBytes(piece.slice(piece.position(), count));
            piece.position(piece.position() + count);
            if (!first.isReadable()) {
                early.removeFirst().release();
            }
        }
        if (!piece.hasRemaining()) {
            wanted = null;
            waitMs.set(0);
            asked.complete(piece.flip());
        } else if (end != null) {
            wanted = null;
            asked.completeExceptionally(end);
        } else if (channel != null) {
            channel.read();
        }
    }

    private void tick() {
        long waitedMs = wanted == null ? 0 : TICK_MS;
        silentMs += waitedMs;
        waitMs.addAndGet(waitedMs);
        if (silentMs > patienceMs) {
            end(Refusal.Code.UNKNOWN, "has passed nothing for " + patienceMs + " ms");
        }
    }

    private void end(Refusal.Code code, String what) {
        if (end == null) {
            end = new Refusal(code, "the stream from node " + node + " " + what);
        }
        if (channel != null && channel.isOpen()) {
            Dialer.abort(channel);
        }
        advance();
    }

    private void readIntoPiece(Channel connected) {
        connected.config().setRecvByteBufAllocator(new DefaultMaxMessagesRecvByteBufAllocator(1) {
            @Override
            public ExtendedHandle newHandle() {
                return new MaxMessageHandle() {
                    @Override
                    public int guess() {
                        return piece.capacity();
                    }

                    @Override
                    public ByteBuf allocate(ByteBufAllocator allocator) {
                        boolean hasRoom = wanted != null && early.isEmpty() && piece.hasRemaining();
                        lent = hasRoom ? Unpooled.wrappedBuffer(piece.slice()).clear() : null;
                        return lent == null ? allocator.ioBuffer() : lent;
                    }
                };
            }
        });
    }

    private void onLoop(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }
}
