package clickledger.cluster.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.MessageToMessageEncoder;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link Frame} on a connection as blocks: its payloads, and then its head. A block is a length, a CRC-32C of the
 * content, and the content. The length counts the checksum too, and is negated for a payload.
 */
final class FrameCodec {
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;
    /** Netty reuses buffers of this size, but takes much larger ones from the system each time. */
    private static final int BUFFER_BYTES = 128 << 10;
    /** Memory is taken on a length's word, so a caller must first say who it is. */
    private static final int MAX_HELLO_BYTES = 4 << 10;

    private static final int MAX_FRAMES_PER_FLUSH = 256;

    private FrameCodec() {}

    static void addForCaller(Channel channel) {
        add(channel, Frame.MAX_BYTES);
    }

    static void addForCallee(Channel channel) {
        add(channel, MAX_HELLO_BYTES);
    }

    private static void add(Channel channel, int firstFrameBytes) {
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, BUFFER_BYTES));
        channel.pipeline()
                .addLast(
                        new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true),
                        new Decoder(firstFrameBytes),
                        new Encoder());
    }

    private static int checksum(byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(content);
        return (int) crc.getValue();
    }

    private static final class Encoder extends MessageToMessageEncoder<Frame> {
        Encoder() {
            super(Frame.class);
        }

        @Override
        protected void encode(ChannelHandlerContext context, Frame frame, List<Object> out) {
            try {
                for (byte[] payload : frame.payloads()) {
                    addBlock(context, -(payload.length + Integer.BYTES), payload, out);
                }
                addBlock(context, frame.head().length + Integer.BYTES, frame.head(), out);
            } catch (Throwable failure) {
                // Netty would write what there is, and the next head would take these payloads for its own.
                out.forEach(ReferenceCountUtil::release);
                out.clear();
                PeerTransport.drop(context, failure);
                throw failure;
            }
        }

        private static void addBlock(ChannelHandlerContext context, int lengthField, byte[] content, List<Object> out) {
            int length = Math.min(content.length, BUFFER_BYTES - PREFIX_BYTES);
            out.add(context.alloc()
                    .ioBuffer(PREFIX_BYTES + length)
                    .writeInt(lengthField)
                    .writeInt(checksum(content))
                    .writeBytes(content, 0, length));
            for (int offset = length; offset < content.length; offset += length) {
                length = Math.min(content.length - offset, BUFFER_BYTES);
                out.add(context.alloc().ioBuffer(length).writeBytes(content, offset, length));
            }
        }
    }

    /** Moves bytes into their block's array as they arrive, so that nothing piles up in a growing buffer. */
    private static final class Decoder extends ByteToMessageDecoder {
        private List<byte[]> payloads = new ArrayList<>();
        private long roomBytes;
        private byte @Nullable [] content;
        private int filled;
        private int checksum;
        private boolean isPayload;

        Decoder(int firstFrameBytes) {
            roomBytes = firstFrameBytes;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (content == null) {
                if (in.readableBytes() < PREFIX_BYTES) {
                    return;
                }
                content = begin(in.readInt(), in.readInt());
            }
            int length = Math.min(in.readableBytes(), content.length - filled);
            in.readBytes(content, filled, length);
            filled += length;
            if (filled == content.length) {
                end(content, out);
            }
        }

        private byte[] begin(int lengthField, int checksumField) {
            long length = Math.abs((long) lengthField) - Integer.BYTES;
            if (length <= 0 || length > roomBytes) {
                throw corrupt("a message has an impossible length");
            }
            roomBytes -= length;
            isPayload = lengthField < 0;
            checksum = checksumField;
            filled = 0;
            return new byte[(int) length];
        }

        private void end(byte[] whole, List<Object> out) {
            content = null;
            if (checksum(whole) != checksum) {
                throw corrupt("a message fails its checksum");
            }
            if (isPayload) {
                payloads.add(whole);
            } else {
                out.add(new Frame(whole, payloads));
                payloads = new ArrayList<>();
                roomBytes = Frame.MAX_BYTES;
            }
        }

        /** No later block fits, since a head must never be joined to the wrong payloads. */
        private CorruptedFrameException corrupt(String why) {
            roomBytes = 0;
            return new CorruptedFrameException(why);
        }
    }
}
