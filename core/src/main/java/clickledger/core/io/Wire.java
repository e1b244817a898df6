package clickledger.core.io;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;

/**
 * Turns records into CBOR and back. A missing or unknown field is an error, but see {@link Since}. The bytes follow
 * from the value alone, whichever release writes them. Bulk data goes in {@code byte[]} components.
 */
public final class Wire {
    private Wire() {}

    /** A message, a log entry or a checkpoint's state: a {@link Header}, and then the record. It needs a {@link Format}. */
    public static byte[] encode(Object value) {
        return encode(value, null);
    }

    /** Adds the long byte arrays to {@code payloads}, and writes only their places in that list. */
    public static byte[] encode(Object value, @Nullable List<byte[]> payloads) {
        Cbor.Output output = new Cbor.Output(payloads);
        String id = output.idOf(value);
        byte[] body = output.write(value);
        return new Header(id, output.version()).before(body);
    }

    /** The type is the record's class, or any supertype. */
    public static <T> T decode(byte[] bytes, Class<T> type) {
        return decode(bytes, 0, type, List.of());
    }

    public static <T> T decode(byte[] bytes, int offset, Class<T> type, List<byte[]> payloads) {
        Header header = Header.read(bytes, offset);
        ObjectReader reader = Cbor.reader(FormatCatalog.typeOf(header.id(), type), payloads);
        return type.cast(read(reader, header.id(), bytes, offset + header.sizeBytes()));
    }

    /** A record with no header, as a part of a file that has a version of its own. */
    public static byte[] pack(Object value) {
        return new Cbor.Output(null).write(value);
    }

    public static <T> T unpack(byte[] bytes, Class<T> type) {
        return type.cast(read(Cbor.reader(type, List.of()), type.getSimpleName(), bytes, 0));
    }

    private static Object read(ObjectReader reader, String what, byte[] bytes, int offset) {
        try {
            return reader.readValue(bytes, offset, bytes.length - offset);
        } catch (JacksonException e) {
            throw new FormatException("cannot read " + what + ": " + e.getOriginalMessage(), e);
        }
    }
}
