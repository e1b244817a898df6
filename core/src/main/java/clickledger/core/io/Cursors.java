package clickledger.core.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Turns a position in a list into an opaque {@code next_cursor}. A checksum over the position and the list's name catches a
 * cursor that was cut short or belongs to another kind of list. It is no signature: a position must grant nothing.
 */
public final class Cursors {
    private Cursors() {}

    /** The record's name stands for the list. Null, for the last page, stays null. */
    public static @Nullable String encode(@Nullable Record position) {
        return position == null ? null : encode(position.getClass().getSimpleName(), position);
    }

    public static String encode(String list, Object position) {
        byte[] content = Wire.pack(position);
        ByteBuffer cursor = ByteBuffer.allocate(Integer.BYTES + content.length)
                .putInt(checksum(list, content))
                .put(content);
        return Base64.getUrlEncoder().withoutPadding().encodeToString(cursor.array());
    }

    /** Empty if the text is not a cursor of this list. */
    public static <T> Optional<T> decode(String list, String text, Class<T> type) {
        try {
            byte[] cursor = Base64.getUrlDecoder().decode(text);
            byte[] content = Arrays.copyOfRange(cursor, Integer.BYTES, cursor.length);
            return ByteBuffer.wrap(cursor).getInt() == checksum(list, content)
                    ? Optional.ofNullable(Wire.unpack(content, type))
                    : Optional.empty();
        } catch (IllegalArgumentException | FormatException _) {
            return Optional.empty();
        }
    }

    private static int checksum(String list, byte[] content) {
        CRC32C crc = new CRC32C();
        crc.update(list.getBytes(UTF_8));
        crc.update(content);
        return (int) crc.getValue();
    }
}
