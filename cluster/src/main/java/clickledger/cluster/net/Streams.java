package clickledger.cluster.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.DefaultFileRegion;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedNioFile;
import io.netty.handler.stream.ChunkedWriteHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** The files that a node is receiving and sending as streams. Safe for any thread. */
final class Streams {
    /** In each direction. */
    static final int MAX_STREAMS = 16;

    static final int PIECE_BYTES = 1 << 20;

    /** Of the buffers' addresses, so that direct I/O can write from them. */
    private static final int ALIGNMENT_BYTES = 4096;

    private static final int TLS_CHUNK_BYTES = 128 << 10;

    /** A receiver that takes nothing for this long may be paused or gone, and would keep a deleted file on the disk. */
    private static final long IDLE_SECONDS = 60;

    private final EventLoopGroup senders;
    private final Semaphore outflows = new Semaphore(MAX_STREAMS);

    // Guarded by this.
    private final Set<SocketInflow> inflows = new HashSet<>();
    private final ArrayDeque<ByteBuffer> freePieces = new ArrayDeque<>();

    /** @param senders may wait for the disk */
    Streams(EventLoopGroup senders) {
        this.senders = senders;
    }

    /** One that has yet to get its connection, unless there are too many. */
    synchronized Optional<SocketInflow> newInflow(EventLoop loop, int node, long sizeBytes, long patienceMs) {
        if (inflows.size() == MAX_STREAMS) {
            return Optional.empty();
        }
        ByteBuffer piece = freePieces.isEmpty()
                ? ByteBuffer.allocateDirect(PIECE_BYTES + ALIGNMENT_BYTES - 1).alignedSlice(ALIGNMENT_BYTES)
                : freePieces.pop();
        SocketInflow inflow = new SocketInflow(loop, node, piece, sizeBytes, patienceMs, closed -> free(closed, piece));
        inflows.add(inflow);
        return Optional.of(inflow);
    }

    synchronized void reset(int node) {
        inflows.stream().filter(inflow -> inflow.node() == node).forEach(inflow -> inflow.breakOff("was reset"));
    }

    /** The longest that a stream from the node has waited for its present piece. */
    synchronized long waitMs(int node) {
        long longestMs = 0;
        for (SocketInflow inflow : inflows) {
            longestMs = Math.max(longestMs, inflow.node() == node ? inflow.waitMs() : 0);
        }
        return longestMs;
    }

    /** Gives the connection over to the file. Call it on the connection's loop. The receiver closes it, once it has read all. */
    void send(Channel channel, Path file) {
        if (!channel.isActive() || !outflows.tryAcquire()) {
            var _ = channel.close();
            return;
        }
        channel.closeFuture().addListener(_ -> outflows.release());
        PeerTransport.move(channel, senders.next(), () -> pour(channel, file));
    }

    private synchronized void free(SocketInflow closed, ByteBuffer piece) {
        inflows.remove(closed);
        freePieces.push(piece);
    }

    /** Without TLS the kernel sends the file from its cache, and no byte passes this process. */
    private static void pour(Channel channel, Path file) {
        channel.pipeline().addFirst(new IdleStateHandler(true, 0, IDLE_SECONDS, 0, TimeUnit.SECONDS) {
            @Override
            protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
                if (!event.isFirst()) {
                    var _ = context.close();
                }
            }
        });
        try {
            FileChannel content = FileChannel.open(file);
            Object message;
            if (channel.pipeline().get(SslHandler.class) == null) {
                message = new DefaultFileRegion(content, 0, content.size());
            } else {
                channel.pipeline().addLast(new ChunkedWriteHandler());
                message = new ChunkedNioFile(content, TLS_CHUNK_BYTES);
            }
            channel.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        } catch (IOException e) {
            PeerTransport.drop(channel, e);
        }
    }
}
