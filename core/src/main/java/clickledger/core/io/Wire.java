package clickledger.core.io;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.lang.reflect.Constructor;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/**
 * Turns records into CBOR and back, unless they are {@link Packed}. A missing or unknown field is an error, but see {@link Since}. The bytes follow
 * from the value alone, whichever release writes them. Bulk data goes in {@code byte[]} components.
 */
public final class Wire {
    /** A shorter array is not worth a block of its own in a frame. */
    static final int SHORTEST_PAYLOAD_BYTES = 1 << 10;

    private static final ClassValue<Constructor<?>> UNPACKERS = new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
            try {
                Constructor<?> unpacker = type.getDeclaredConstructor(Packed.In.class);
                unpacker.setAccessible(true);
                return unpacker;
            } catch (NoSuchMethodException e) {
                throw new IllegalArgumentException(type.getName() + " can't be unpacked", e);
            }
        }
    };

    private Wire() {}

    /** A message, a log entry or a checkpoint's state: a {@link Header}, and then the record. It needs a {@link Format}. */
    public static byte[] encode(Object value) {
        return encode(value, null);
    }

    /** Adds the long byte arrays to {@code payloads}, and writes only their places in that list. */
    public static byte[] encode(Object value, @Nullable List<byte[]> payloads) {
        Cbor.Output output = new Cbor.Output(payloads);
        String id = output.idOf(value);
        byte[] body = value instanceof Packed packed ? pack(packed, payloads) : output.write(value);
        return new Header(id, output.version()).before(body);
    }

    /** The type is the record's class, or any supertype. */
    public static <T> T decode(byte[] bytes, Class<T> type) {
        return decode(bytes, 0, type, List.of());
    }

    public static <T> T decode(byte[] bytes, int offset, Class<T> type, List<byte[]> payloads) {
        Header header = Header.read(bytes, offset);
        Class<?> found = FormatCatalog.typeOf(header.id(), type);
        int start = offset + header.sizeBytes();
        return type.cast(
                Packed.class.isAssignableFrom(found)
                        ? unpack(
                                found, header.id(), new Packed.In(new ByteReader(bytes, start, bytes.length), payloads))
                        : read(Cbor.reader(found, payloads), header.id(), bytes, start));
    }

    /** A record with no header, as a part of a file that has a version of its own. */
    public static byte[] pack(Object value) {
        return new Cbor.Output(null).write(value);
    }

    public static <T> T unpack(byte[] bytes, Class<T> type) {
        return type.cast(read(Cbor.reader(type, List.of()), type.getSimpleName(), bytes, 0));
    }

    private static byte[] pack(Packed value, @Nullable List<byte[]> payloads) {
        ByteWriter fields = new ByteWriter(256);
        value.pack(new Packed.Out(fields, payloads));
        return fields.toArray();
    }

    private static Object unpack(Class<?> type, String what, Packed.In in) {
        Object value;
        try {
            value = UNPACKERS.get(type).newInstance(in);
        } catch (ReflectiveOperationException e) {
            throw new FormatException("cannot read " + what + ": " + e.getCause(), e);
        }
        if (in.fields().remaining() != 0) {
            throw new FormatException("cannot read " + what + ": it has more bytes than its fields take");
        }
        return value;
    }

    private static Object read(ObjectReader reader, String what, byte[] bytes, int offset) {
        try {
            return reader.readValue(bytes, offset, bytes.length - offset);
        } catch (JacksonException e) {
            throw new FormatException("cannot read " + what + ": " + e.getOriginalMessage(), e);
        }
    }
}
