package clickledger.server.ingest;

import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Partitions;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import com.ethlo.time.ITU;
import com.ethlo.time.MutableDateTimeBuffer;
import java.util.List;
import tools.jackson.core.JsonParser;

/** Reads clicks straight into packed rows, with no object for each. */
final class ClickReader extends ItemReader<ClickPart> {
    private static final Fields FIELDS =
            Fields.of(List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros"), List.of("source"));
    private static final int CLICK_ID = 0;
    private static final int ADVERTISER_ID = 1;
    private static final int AD_ID = 2;
    private static final int EVENT_TIME = 3;
    private static final int COST_MICROS = 4;
    private static final int SOURCE = 5;
    private static final int REQUIRED = (1 << FIELDS.required()) - 1;
    private static final PlainJson.Name[] PLAIN_NAMES =
            FIELDS.names().stream().map(PlainJson.Name::of).toArray(PlainJson.Name[]::new);
    private static final int MAX_SOURCE_CHARACTERS = 128;

    private final byte[] clickId = new byte[ClickIds.MAX_LENGTH];
    private final byte[] source = new byte[MAX_SOURCE_CHARACTERS * FieldReader.MAX_UTF8_BYTES_PER_CHARACTER];
    private final char[] timeText = new char[ITU.MAX_FORMAT_LENGTH];
    private final MutableDateTimeBuffer time = new MutableDateTimeBuffer();
    private int clickIdLength;
    private int sourceLength;
    private long advertiserId;
    private long adId;
    private long eventTimeMs;
    private long costMicros;

    ClickReader() {
        super(FIELDS);
    }

    @Override
    void readField(int field, String name, JsonParser json, FieldReader values) {
        switch (field) {
            case CLICK_ID -> clickIdLength = values.clickId(name, json, clickId);
            case ADVERTISER_ID -> advertiserId = values.id(name, json);
            case AD_ID -> adId = values.id(name, json);
            case EVENT_TIME -> eventTimeMs = values.timeMs(name, json);
            case COST_MICROS -> costMicros = values.costMicros(name, json);
            default -> sourceLength = values.utf8(name, json, MAX_SOURCE_CHARACTERS, source);
        }
    }

    @Override
    void readPlain(PlainJson json) {
        json.require(json.take('{'));
        present = 0;
        int field = PlainJson.UNKNOWN_NAME;
        do {
            field = json.name(PLAIN_NAMES, field + 1);
            if (field == PlainJson.UNKNOWN_NAME) {
                json.skipScalar();
            } else {
                json.require(!has(field));
                present |= 1 << field;
                readPlainField(field, json);
            }
        } while (json.take(','));
        json.require(json.take('}') && (present & REQUIRED) == REQUIRED);
        json.require(clickIdLength > 0 && advertiserId > 0 && adId > 0 && costMicros <= FieldReader.MAX_COST_MICROS);
    }

    private void readPlainField(int field, PlainJson json) {
        switch (field) {
            case CLICK_ID -> clickIdLength = json.string(clickId, clickId.length);
            case ADVERTISER_ID -> advertiserId = json.numberOrItsString();
            case AD_ID -> adId = json.numberOrItsString();
            case EVENT_TIME -> eventTimeMs = plainTimeMs(json);
            case COST_MICROS -> costMicros = json.number();
            default -> sourceLength = json.string(source, MAX_SOURCE_CHARACTERS);
        }
    }

    private long plainTimeMs(PlainJson json) {
        String name = FIELDS.names().get(EVENT_TIME);
        try {
            if (!json.atString()) {
                return Values.epochMs(name, json.number());
            }
            return Values.timeMs(name, timeText, 0, json.string(timeText), time);
        } catch (Problem problem) {
            json.giveUp();
            return 0;
        }
    }

    @Override
    int partition() {
        return Partitions.ofClickId(clickId, 0, clickIdLength);
    }

    @Override
    ClickPart newPart(int expectedBytes) {
        return new ClickPart(expectedBytes);
    }

    @Override
    void addTo(ClickPart part, int index) {
        AttemptRows.append(
                part.rowsFor(index),
                clickId,
                clickIdLength,
                advertiserId,
                adId,
                eventTimeMs,
                costMicros,
                source,
                has(SOURCE) ? sourceLength : AttemptRows.NO_SOURCE);
    }
}
