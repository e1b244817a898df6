package clickledger.server.http;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/**
 * Writes times as RFC 3339, and remembers their text. Lists repeat the same few minutes and watermarks, and formatting
 * them would take most of an answer's time.
 */
final class TimeSerializer extends ValueSerializer<Instant> {
    private static final int SLOT_BITS = 12;

    /** Threads may overwrite each other's slots, or miss them; a slot's content never changes. */
    private final @Nullable Known[] slots = new Known[1 << SLOT_BITS];

    private record Known(Instant time, SerializedString text) {}

    @Override
    public void serialize(Instant time, JsonGenerator json, SerializationContext context) {
        int slot = (time.hashCode() * 0x9E37_79B9) >>> (Integer.SIZE - SLOT_BITS);
        Known known = slots[slot];
        if (known == null || !known.time().equals(time)) {
            known = new Known(time, new SerializedString(time.toString()));
            slots[slot] = known;
        }
        json.writeString(known.text());
    }
}
