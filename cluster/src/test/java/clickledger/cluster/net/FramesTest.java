package clickledger.cluster.net;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.machine.SharedBuffer;
import clickledger.core.io.Format;
import clickledger.core.io.Tagged;
import clickledger.core.io.Wire;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FramesTest {
    private final Random random = new Random(1);
    private final Queue<Frame> received = new ArrayDeque<>();
    private final Queue<Runnable> endOfTurn = new ArrayDeque<>();

    @Format("test.inner")
    record Inner(List<byte[]> pieces, long[] numbers) {}

    @Format("test.outer")
    record Outer(byte[] first, @Tagged Object inner, String last) {}

    @Test
    void messagesArriveWholeHoweverTheBytesAreCut() {
        int[] lengths = {0, 1, 1_023, 1_024, (128 << 10) - 8, 128 << 10, 300_000};
        Inner inner = new Inner(IntStream.of(lengths).mapToObj(this::bytes).toList(), new long[] {1, -2});
        Outer sent = new Outer(bytes(5_000), inner, "end");
        byte[] stream = encode(Frame.of(7, sent), Frame.of(8, sent));

        for (int longestCut : new int[] {9, 5_000, stream.length}) {
            EmbeddedChannel receiver = caller();
            for (int at = 0, cut; at < stream.length; at += cut) {
                cut = Math.min(stream.length - at, 1 + random.nextInt(longestCut));
                receiver.writeInbound(Unpooled.wrappedBuffer(stream, at, cut));
            }
            for (long callId = 7; callId <= 8; callId++) {
                Frame frame = received.remove();
                assertThat(frame.callId()).isEqualTo(callId);
                assertThat(Wire.encode(frame.message())).isEqualTo(Wire.encode(sent));
            }
        }
    }

    @Test
    void noFlippedBitYieldsAMessage() {
        Outer sent = new Outer(bytes(1_024), new Hello(1, "c", 1, 2, 0, 0), "end");
        byte[] stream = encode(Frame.of(7, sent));
        for (int bit = 0; bit < 8 * stream.length; bit++) {
            byte[] damaged = stream.clone();
            damaged[bit / 8] ^= (byte) (1 << bit % 8);
            EmbeddedChannel receiver = callee();
            receiver.pipeline()
                    .fireChannelRead(Unpooled.wrappedBuffer(damaged))
                    .fireChannelRead(Unpooled.wrappedBuffer(stream));
            assertThat(received).as("bit %d", bit).isEmpty();
            receiver.pipeline().close();
        }
    }

    @Test
    void aCallerCannotClaimMemoryBeforeItsHello() {
        ByteBuf claim = Unpooled.buffer().writeInt(100 << 20).writeInt(0);
        EmbeddedChannel receiver = callee();
        receiver.writeInbound(claim);
        assertThat(receiver.isOpen()).isFalse();
    }

    @Test
    void aHelloLooksAsInTheFirstProtocolSoThatAnyReleaseCanRefuseIt() {
        Hello hello = new Hello(Hello.PROTOCOL, "c", 1, 2, 0, 0);
        byte[] type = Hello.class.getName().getBytes(StandardCharsets.US_ASCII);
        byte[] cbor = Wire.pack(hello);
        ByteBuffer expected = ByteBuffer.allocate(17 + type.length + cbor.length);
        expected.putInt(expected.capacity() - 4).putInt(0).putLong(0);
        expected.put((byte) type.length).put(type).put(cbor);
        CRC32C crc = new CRC32C();
        crc.update(expected.array(), 8, expected.capacity() - 8);

        assertThat(encode(Frame.of(0, hello)))
                .isEqualTo(expected.putInt(4, (int) crc.getValue()).array());
    }

    /** Buffers outside the heap can run out without ending the process. */
    @Test
    void aFrameThatIsWrittenInPartLendsItsPayloadsToNoOther() {
        EmbeddedChannel sender = caller();
        sender.config().setAllocator(new AbstractByteBufAllocator() {
            private int buffers;

            @Override
            public ByteBuf ioBuffer(int capacity) {
                if (++buffers == 2) {
                    throw new OutOfMemoryError("Cannot reserve direct buffer memory");
                }
                return Unpooled.buffer(capacity);
            }

            @Override
            protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
                return Unpooled.buffer(capacity, maxCapacity);
            }

            @Override
            protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
                return newHeapBuffer(capacity, maxCapacity);
            }

            @Override
            public boolean isDirectBufferPooled() {
                return false;
            }
        });
        Inner second = new Inner(List.of(bytes(2000)), new long[0]);
        FrameWriter writer = writer(sender);
        writer.write(Frame.of(1, new Inner(Collections.nCopies(3, bytes(SharedBuffer.BYTES - 8)), new long[0])));
        endOfTurn.remove().run();
        writer.write(Frame.of(2, second));
        endOfTurn.remove().run();

        EmbeddedChannel receiver = caller();
        assertThat(sender.outboundMessages()).isNotEmpty();
        sender.outboundMessages().forEach(receiver::writeInbound);
        assertThat(received).isEmpty();
        assertThat(sender.isOpen()).isFalse();
    }

    @Test
    void theFramesOfOneTurnLeaveInOneWrite() {
        EmbeddedChannel sender = caller();
        FrameWriter writer = writer(sender);
        for (int shard = 0; shard < 64; shard++) {
            writer.write(Frame.of(shard, new Inner(List.of(bytes(1500)), new long[0])));
        }
        assertThat(sender.outboundMessages()).isEmpty();

        endOfTurn.remove().run();

        assertThat(sender.outboundMessages()).hasSize(1);
        caller().writeInbound(sender.outboundMessages().remove());
        assertThat(received).hasSize(64);
    }

    @Test
    void aFrameThatCanWaitLeavesWithTheNextOrElseAlone() {
        EmbeddedChannel sender = caller();
        sender.freezeTime();
        FrameWriter writer = writer(sender);
        Inner message = new Inner(List.of(), new long[0]);
        writer.writeSoon(Frame.of(1, message));
        endOfTurn.remove().run();
        assertThat(sender.outboundMessages()).as("on a quiet connection").hasSize(1);

        writer.writeSoon(Frame.of(2, message));
        assertThat(endOfTurn).isEmpty();
        writer.write(Frame.of(3, message));
        endOfTurn.remove().run();
        writer.writeSoon(Frame.of(4, message));
        assertThat(sender.outboundMessages()).hasSize(2);
        sender.advanceTimeBy(1, TimeUnit.SECONDS);
        sender.runScheduledPendingTasks();

        assertThat(sender.outboundMessages()).hasSize(3);
        sender.outboundMessages().forEach(caller()::writeInbound);
        assertThat(received).extracting(Frame::callId).containsExactly(1L, 2L, 3L, 4L);
    }

    private FrameWriter writer(EmbeddedChannel channel) {
        return new FrameWriter(channel, endOfTurn::add, new SharedBuffer(SharedBuffer.BYTES), _ -> {});
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private byte[] encode(Frame... frames) {
        EmbeddedChannel sender = caller();
        List.of(frames).forEach(writer(sender)::write);
        endOfTurn.remove().run();
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        for (ByteBuf piece = sender.readOutbound(); piece != null; piece = sender.readOutbound()) {
            stream.writeBytes(ByteBufUtil.getBytes(piece));
            piece.release();
        }
        return stream.toByteArray();
    }

    private EmbeddedChannel caller() {
        return new EmbeddedChannel(FrameDecoder.forCaller(received::add));
    }

    private EmbeddedChannel callee() {
        return new EmbeddedChannel(FrameDecoder.forCallee(received::add));
    }
}
