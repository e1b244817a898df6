package clickledger.cluster.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.core.io.Wire;
import clickledger.core.replica.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DatabindContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;

/**
 * One message between nodes. {@link FrameCodec} puts it on a connection.
 *
 * @param head the call's number, the record's class name behind a one-byte length, and the record as CBOR
 * @param payloads the record's long byte arrays, for which the CBOR has only their positions in this list. They are the
 *     record's own arrays at both ends, so bulk data is copied once into a socket's buffer and once out of it.
 */
record Frame(byte[] head, List<byte[]> payloads) {
    static final int MAX_BYTES = 128 << 20;

    private static final int SHORTEST_PAYLOAD_BYTES = 1 << 10;
    private static final int TYPE_OFFSET = Long.BYTES + 1;
    private static final Map<String, ObjectReader> READERS = new ConcurrentHashMap<>();
    private static final ObjectMapper CBOR = Wire.builder()
            .disable(DeserializationFeature.WRAP_EXCEPTIONS)
            .addModule(new SimpleModule()
                    .addSerializer(byte[].class, new BytesWriter())
                    .addDeserializer(byte[].class, new BytesReader())
                    .addSerializer(Nested.class, new NestedWriter())
                    .addDeserializer(Nested.class, new NestedReader()))
            .build();

    /** A message of any type as a component of another. */
    record Nested(Object message) {}

    static Frame of(long callId, Object message) {
        List<byte[]> payloads = new ArrayList<>();
        byte[] type = message.getClass().getName().getBytes(US_ASCII);
        byte[] cbor = CBOR.writer().withAttribute(Frame.class, payloads).writeValueAsBytes(message);
        ByteBuffer head = ByteBuffer.allocate(TYPE_OFFSET + type.length + cbor.length)
                .putLong(callId)
                .put((byte) type.length)
                .put(type)
                .put(cbor);
        Frame frame = new Frame(head.array(), payloads);
        if (frame.sizeBytes() > MAX_BYTES) {
            throw new Refusal(
                    Refusal.Code.INVALID, message.getClass().getName() + " is too large to send: " + frame.sizeBytes());
        }
        return frame;
    }

    long callId() {
        return ByteBuffer.wrap(head).getLong();
    }

    Object message() {
        int typeLength = Byte.toUnsignedInt(head[Long.BYTES]);
        int cborOffset = TYPE_OFFSET + typeLength;
        return readerOf(new String(head, TYPE_OFFSET, typeLength, US_ASCII))
                .withAttribute(Frame.class, payloads)
                .readValue(head, cborOffset, head.length - cborOffset);
    }

    long sizeBytes() {
        long bytes = head.length;
        for (byte[] payload : payloads) {
            bytes += payload.length;
        }
        return bytes;
    }

    /** Only this program's own records can be named from the network. */
    private static ObjectReader readerOf(String name) {
        return READERS.computeIfAbsent(name, _ -> {
            try {
                Class<?> type = Class.forName(name, false, Frame.class.getClassLoader());
                if (name.startsWith("clickledger.") && type.isRecord()) {
                    return CBOR.readerFor(type);
                }
            } catch (ClassNotFoundException _) {
                // A newer node's message; refused below.
            }
            throw new Refusal(Refusal.Code.UNAVAILABLE, "this node does not know the message " + name);
        });
    }

    @SuppressWarnings("unchecked") // Only this class sets the attribute.
    private static List<byte[]> payloadsOf(DatabindContext context) {
        return (List<byte[]>) context.getAttribute(Frame.class);
    }

    private static final class BytesWriter extends ValueSerializer<byte[]> {
        @Override
        public void serialize(byte[] bytes, JsonGenerator cbor, SerializationContext context) {
            if (bytes.length < SHORTEST_PAYLOAD_BYTES) {
                cbor.writeBinary(bytes);
            } else {
                List<byte[]> payloads = payloadsOf(context);
                cbor.writeNumber(payloads.size());
                payloads.add(bytes);
            }
        }
    }

    private static final class BytesReader extends ValueDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser cbor, DeserializationContext context) {
            return cbor.hasToken(JsonToken.VALUE_NUMBER_INT)
                    ? payloadsOf(context).get(cbor.getIntValue())
                    : cbor.getBinaryValue();
        }
    }

    private static final class NestedWriter extends ValueSerializer<Nested> {
        @Override
        public void serialize(Nested nested, JsonGenerator cbor, SerializationContext context) {
            cbor.writeStartArray().writeString(nested.message().getClass().getName());
            context.writeValue(cbor, nested.message());
            cbor.writeEndArray();
        }
    }

    private static final class NestedReader extends ValueDeserializer<Nested> {
        @Override
        public Nested deserialize(JsonParser cbor, DeserializationContext context) {
            JavaType type = readerOf(cbor.nextStringValue()).getValueType();
            cbor.nextToken();
            Nested nested = new Nested(context.readValue(cbor, type));
            cbor.nextToken();
            return nested;
        }
    }
}
