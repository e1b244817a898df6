package clickledger.server.ingest;

import static java.util.Objects.requireNonNull;
import org.jspecify.annotations.Nullable;
import clickledger.core.clicks.archive.EntryDigest;
import clickledger.core.io.ByteWriter;
import clickledger.core.model.AttemptRows;
import clickledger.core.model.ClickIds;
import clickledger.core.model.Partitions;
import java.util.List;

/** Reads clicks into {@link ParsedClicks}, with no object for each. */
final class ClickReader extends ItemReader<ClickPart> {
    private static final FieldNames FIELDS = new FieldNames(
            List.of("click_id", "advertiser_id", "ad_id", "event_time", "cost_micros"), List.of("source", "currency"));
    private static final int CLICK_ID = 0;
    private static final int ADVERTISER_ID = 1;
    private static final int AD_ID = 2;
    private static final int EVENT_TIME = 3;
    private static final int COST_MICROS = 4;
    private static final int SOURCE = 5;
    private static final int MAX_SOURCE_CHARACTERS = 128;

    /** A little less than a click with a UUID and no source takes. */
    private static final int USUAL_JSON_BYTES = 128;

    private static final int SPARE_ITEMS = 8;

    private final String currency;
    private @Nullable ParsedClicks clicks;
    private final Text clickId = new Text();
    private final Text source = new Text();
    private long advertiserId;
    private long adId;
    private long eventTimeMs;
    private long costMicros;

    /** @param currency the code of the cluster's */
    ClickReader(String currency) {
        super(FIELDS);
        this.currency = currency;
    }

    @Override
    void readField(int field, String name, JsonValue json, FieldReader values) {
        switch (field) {
            case CLICK_ID -> values.clickId(name, json, clickId);
            case ADVERTISER_ID -> advertiserId = values.id(name, json);
            case AD_ID -> adId = values.id(name, json);
            case EVENT_TIME -> eventTimeMs = values.timeMs(name, json);
            case COST_MICROS -> costMicros = values.costMicros(name, json);
            case SOURCE -> values.utf8(name, json, MAX_SOURCE_CHARACTERS, source);
            default -> values.requireCurrency(name, json, currency);
        }
    }

    @Override
    long key() {
        return Partitions.keyOfClickId(clickId.array(), clickId.offset(), clickId.length());
    }

    @Override
    ClickPart newPart(int bodyBytes, int shards) {
        int expected = Math.min(ParsedBatch.MAX_ITEMS, bodyBytes / USUAL_JSON_BYTES + 1);
        if (clicks == null) {
            clicks = new ParsedClicks(expected);
        }
        return new ClickPart(clicks, expected / shards + SPARE_ITEMS);
    }

    @Override
    void addTo(ClickPart part, int index) {
        if (!has(SOURCE)) {
            source.set(clickId.array(), 0, AttemptRows.NO_SOURCE);
        }
        long digest = EntryDigest.ofId(clickId.array(), clickId.offset(), clickId.length())
                + EntryDigest.ofNumbers(advertiserId, adId, eventTimeMs, costMicros)
                + EntryDigest.ofSource(source.array(), source.offset(), source.length());
        part.add(index, requireNonNull(clicks).put(index, clickId, advertiserId, adId, eventTimeMs, costMicros, source, digest));
    }
}
