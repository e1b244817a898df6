package clickledger.kafka;

import clickledger.client.Click;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Finds the clicks that can be packed, since they have one reading. The cluster judges all others by their JSON. */
final class PlainClicks {
    /** Of a click that {@link #of} gives, even if each character needs an escape. */
    static final int MOST_JSON_BYTES = 4096;

    private static final int MOST_CHARACTERS = 128;
    private static final int REQUIRED_FIELDS = 5;
    private static final Pattern DIGITS = Pattern.compile("[1-9][0-9]{0,17}");

    /** With no leap second, and no year that a node would refuse as a number. */
    private static final Pattern UTC_TIME =
            Pattern.compile("2\\d{3}-\\d\\d-\\d\\dT([01]\\d|2[0-3]):\\d\\d:[0-5]\\d(\\.\\d{1,9})?Z");

    private PlainClicks() {}

    static @Nullable Click of(JsonNode item) {
        String clickId = item.path("click_id").stringValue(null);
        Long advertiserId = id(item.path("advertiser_id"));
        Long adId = id(item.path("ad_id"));
        Instant eventTime = time(item.path("event_time"));
        Long costMicros = whole(item.path("cost_micros"));
        JsonNode source = item.path("source");
        JsonNode currency = item.path("currency");
        if (clickId == null
                || clickId.length() > MOST_CHARACTERS
                || advertiserId == null
                || adId == null
                || eventTime == null
                || costMicros == null
                || item.size() != REQUIRED_FIELDS + texts(source) + texts(currency)) {
            return null;
        }
        return new Click(
                clickId,
                advertiserId,
                adId,
                eventTime,
                costMicros,
                source.stringValue(null),
                currency.stringValue(null));
    }

    private static int texts(JsonNode optional) {
        return (optional.isString() && optional.stringValue().length() <= MOST_CHARACTERS) || optional.isNull() ? 1 : 0;
    }

    private static @Nullable Long whole(JsonNode value) {
        return value.isIntegralNumber() && value.canConvertToLong() ? Long.valueOf(value.longValue()) : null;
    }

    private static @Nullable Long id(JsonNode value) {
        return value.isString() && DIGITS.matcher(value.stringValue()).matches()
                ? Long.valueOf(value.stringValue())
                : whole(value);
    }

    private static @Nullable Instant time(JsonNode value) {
        if (value.isString() && UTC_TIME.matcher(value.stringValue()).matches()) {
            try {
                return Instant.parse(value.stringValue());
            } catch (DateTimeException noSuchDay) {
                return null;
            }
        }
        Long epochMs = whole(value);
        return epochMs == null ? null : Instant.ofEpochMilli(epochMs);
    }
}
