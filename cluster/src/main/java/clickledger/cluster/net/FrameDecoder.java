package clickledger.cluster.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Reads a connection's {@link Frame}s. Each comes as blocks: its payloads, and then its head. A block is a length, a CRC-32C of the
 * content, and the content. The length counts the checksum too, and is negated for a payload. Bytes move into their block's array as they
 * arrive, so no buffer is kept.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
    static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** Memory is taken on a length's word, so a caller must first say who it is. */
    private static final int MAX_HELLO_BYTES = 4 << 10;

    private final Consumer<Frame> receiver;
    private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
    private List<byte[]> payloads = new ArrayList<>();
    private long roomBytes;

    /** Null while the prefix is arriving. */
    private byte @Nullable [] content;

    private int filled;

    private FrameDecoder(int firstFrameBytes, Consumer<Frame> receiver) {
        roomBytes = firstFrameBytes;
        this.receiver = receiver;
    }

    static FrameDecoder forCaller(Consumer<Frame> answers) {
        return new FrameDecoder(Frame.MAX_BYTES, answers);
    }

    static FrameDecoder forCallee(Consumer<Frame> requests) {
        return new FrameDecoder(MAX_HELLO_BYTES, requests);
    }

    static int checksum(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        ByteBuf in = (ByteBuf) bytes;
        try {
            while (in.isReadable() && context.channel().isActive()) {
                read(in);
            }
        } finally {
            in.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // No later block fits, since a head must never be joined to the wrong payloads.
        roomBytes = 0;
        PeerTransport.drop(context.channel(), cause);
    }

    private void read(ByteBuf in) {
        byte[] target = content == null ? prefix.array() : content;
        int length = Math.min(in.readableBytes(), target.length - filled);
        in.readBytes(target, filled, length);
        filled += length;
        if (filled == target.length) {
            filled = 0;
            if (content == null) {
                content = begin();
            } else {
                content = null;
                end(target);
            }
        }
    }

    private byte[] begin() {
        long length = Math.abs((long) prefix.getInt(0)) - Integer.BYTES;
        if (length <= 0 || length > roomBytes) {
            throw new CorruptedFrameException("a message has an impossible length");
        }
        roomBytes -= length;
        return new byte[(int) length];
    }

    private void end(byte[] whole) {
        if (checksum(whole) != prefix.getInt(Integer.BYTES)) {
            throw new CorruptedFrameException("a message fails its checksum");
        }
        if (prefix.getInt(0) < 0) {
            payloads.add(whole);
        } else {
            Frame frame = new Frame(whole, payloads);
            payloads = new ArrayList<>();
            roomBytes = Frame.MAX_BYTES;
            receiver.accept(frame);
        }
    }
}
