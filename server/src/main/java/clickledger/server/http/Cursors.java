package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.FormatException;
import clickledger.core.io.Wire;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Turns a position in a list into an opaque {@code next_cursor}. A checksum over the position and its type catches a
 * cursor that was cut short or belongs to another kind of list. It is no signature: a position must grant nothing.
 */
public final class Cursors {
    private Cursors() {}

    /** Null, for the last page, stays null. */
    public static @Nullable String encode(@Nullable Record position) {
        if (position == null) {
            return null;
        }
        byte[] content = Wire.pack(position);
        ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES + content.length)
                .putInt(checksum(position.getClass(), content))
                .put(content);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.array());
    }

    public static <T extends Record> T decode(String text, Class<T> type) {
        try {
            byte[] cursor = Base64.getUrlDecoder().decode(text);
            byte[] content = Arrays.copyOfRange(cursor, Integer.BYTES, cursor.length);
            if (ByteBuffer.wrap(cursor).getInt() == checksum(type, content)) {
                return Values.required("cursor", Wire.unpack(content, type));
            }
        } catch (IllegalArgumentException | FormatException e) {
            throw foreign();
        }
        throw foreign();
    }

    private static Problem foreign() {
        return Problem.invalid("cursor is not a next_cursor of this list");
    }

    private static int checksum(Class<?> type, byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(type.getSimpleName().getBytes(UTF_8));
        crc.update(content);
        return (int) crc.getValue();
    }
}
