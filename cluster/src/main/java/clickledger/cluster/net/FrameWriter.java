package clickledger.cluster.net;

import clickledger.cluster.machine.SharedBuffer;
import clickledger.cluster.machine.SocketLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one connection's frames, as {@link FrameDecoder} describes them. Those of one turn of the loop leave in one write, however
 * many shards they are for. It runs on the connection's loop.
 */
final class FrameWriter {
    private static final long SOON_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Channel channel;
    private final Executor endOfTurn;
    private final SharedBuffer buffers;
    private final LongConsumer onGone;
    private final Runnable endTurn = this::endTurn;
    private List<Frame> frames = new ArrayList<>();
    private @Nullable ByteBuf filling;
    private long bytesLeft;
    private boolean flushesThisTurn;
    private boolean flushesSoon;
    private long flushedNs;

    /** @param onGone hears the size of the frames that the socket has taken, or never will */
    FrameWriter(Channel channel, Executor endOfTurn, SharedBuffer buffers, LongConsumer onGone) {
        this.channel = channel;
        this.endOfTurn = endOfTurn;
        this.buffers = buffers;
        this.onGone = onGone;
        flushedNs = nowNs() - SOON_NS;
    }

    static FrameWriter of(Channel channel, LongConsumer onGone) {
        SocketLoop loop = (SocketLoop) channel.eventLoop();
        return new FrameWriter(channel, loop::atEndOfTurn, loop.writeBuffer(), onGone);
    }

    void write(Frame frame) {
        frames.add(frame);
        if (!flushesThisTurn) {
            flushesThisTurn = true;
            endOfTurn.execute(endTurn);
        }
    }

    /** On a busy connection it waits up to 50 ms to share a write, which costs both ends as much as ten clicks do. */
    void writeSoon(Frame frame) {
        if (nowNs() - flushedNs >= SOON_NS) {
            write(frame);
            return;
        }
        frames.add(frame);
        if (!flushesSoon) {
            flushesSoon = true;
            var _ = channel.eventLoop().schedule(this::endWait, SOON_NS, TimeUnit.NANOSECONDS);
        }
    }

    private void endTurn() {
        flushesThisTurn = false;
        flush();
    }

    private void endWait() {
        flushesSoon = false;
        flush();
    }

    private long nowNs() {
        return channel.eventLoop().ticker().nanoTime();
    }

    private void flush() {
        if (frames.isEmpty()) {
            return;
        }
        flushedNs = nowNs();
        List<Frame> taken = frames;
        frames = new ArrayList<>();
        long frameBytes = 0;
        bytesLeft = 0;
        for (Frame frame : taken) {
            frameBytes += frame.sizeBytes();
            bytesLeft += FrameDecoder.PREFIX_BYTES * (1L + frame.payloads().size());
        }
        bytesLeft += frameBytes;
        long goneBytes = frameBytes;
        send(taken).addListener(sent -> {
            onGone.accept(goneBytes);
            if (!sent.isSuccess()) {
                // The next head would otherwise take what was written for its own payloads.
                PeerTransport.drop(channel, sent.cause());
            }
        });
    }

    private ChannelFuture send(List<Frame> taken) {
        try {
            for (Frame frame : taken) {
                for (byte[] payload : frame.payloads()) {
                    addBlock(-(payload.length + Integer.BYTES), payload);
                }
                addBlock(frame.head().length + Integer.BYTES, frame.head());
            }
            return sendFilled();
        } catch (RuntimeException | OutOfMemoryError noBuffer) {
            return channel.newFailedFuture(noBuffer);
        }
    }

    private void addBlock(int lengthField, byte[] content) {
        roomFor(FrameDecoder.PREFIX_BYTES).writeInt(lengthField).writeInt(FrameDecoder.checksum(content));
        bytesLeft -= FrameDecoder.PREFIX_BYTES;
        for (int offset = 0, length; offset < content.length; offset += length) {
            ByteBuf buffer = roomFor(1);
            length = Math.min(content.length - offset, buffer.writableBytes());
            buffer.writeBytes(content, offset, length);
            bytesLeft -= length;
        }
    }

    private ByteBuf roomFor(int bytes) {
        if (filling != null && filling.writableBytes() < bytes) {
            sendFilled().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        }
        if (filling == null) {
            filling = buffers.take(channel.alloc(), (int) Math.min(bytesLeft, buffers.cheapBytes()));
        }
        return filling;
    }

    private ChannelFuture sendFilled() {
        ByteBuf full = Objects.requireNonNull(filling);
        filling = null;
        return channel.writeAndFlush(full);
    }
}
