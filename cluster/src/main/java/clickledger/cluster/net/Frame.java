package clickledger.cluster.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.core.io.Wire;
import clickledger.core.replica.Refusal;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.MessageToByteEncoder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One message between nodes: its length, a CRC-32C of the rest, the call's number, the record's class name behind a
 * one-byte length, and the record as CBOR.
 */
record Frame(long callId, String type, byte[] body) {
    private static final int MAX_BYTES = 128 << 20;
    private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES + 1;
    private static final Map<String, Class<?>> RECORDS = new ConcurrentHashMap<>();

    static Frame of(long callId, Object message) {
        Frame frame = new Frame(callId, message.getClass().getName(), Wire.encode(message));
        if (frame.sizeBytes() > MAX_BYTES) {
            throw new Refusal(Refusal.Code.INVALID, frame.type + " is too large to send: " + frame.sizeBytes());
        }
        return frame;
    }

    static void addCodec(ChannelPipeline pipeline) {
        pipeline.addLast(new Decoder(), new Encoder());
    }

    /** Only this program's own records can be named from the network. */
    static Class<?> recordClass(String name) {
        return RECORDS.computeIfAbsent(name, _ -> {
            try {
                Class<?> type = Class.forName(name, false, Frame.class.getClassLoader());
                if (name.startsWith("clickledger.") && type.isRecord()) {
                    return type;
                }
            } catch (ClassNotFoundException _) {
                // A newer node's message; refused below.
            }
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node does not know the message " + name);
        });
    }

    Object message() {
        return Wire.decode(body, recordClass(type));
    }

    int sizeBytes() {
        return HEADER_BYTES + type.length() + body.length;
    }

    private static int checksum(ByteBuf bytes, int from) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.nioBuffer(from, bytes.writerIndex() - from));
        return (int) crc.getValue();
    }

    private static final class Encoder extends MessageToByteEncoder<Frame> {
        Encoder() {
            super(Frame.class);
        }

        @Override
        protected ByteBuf allocateBuffer(ChannelHandlerContext context, Frame frame, boolean preferDirect) {
            return context.alloc().ioBuffer(frame.sizeBytes());
        }

        @Override
        protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
            out.writeInt(frame.sizeBytes() - Integer.BYTES).writeInt(0).writeLong(frame.callId);
            out.writeByte(frame.type.length()).writeCharSequence(frame.type, US_ASCII);
            out.writeBytes(frame.body);
            out.setInt(Integer.BYTES, checksum(out, 2 * Integer.BYTES));
        }
    }

    private static final class Decoder extends LengthFieldBasedFrameDecoder {
        Decoder() {
            super(MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
            ByteBuf bytes = (ByteBuf) super.decode(context, in);
            if (bytes == null) {
                return null;
            }
            try {
                if (bytes.readInt() != checksum(bytes, bytes.readerIndex())) {
                    throw new CorruptedFrameException("a message fails its checksum");
                }
                long callId = bytes.readLong();
                String type = bytes.readString(bytes.readUnsignedByte(), US_ASCII);
                return new Frame(callId, type, ByteBufUtil.getBytes(bytes));
            } finally {
                bytes.release();
            }
        }
    }
}
