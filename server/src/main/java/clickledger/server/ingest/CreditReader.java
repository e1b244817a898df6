package clickledger.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.credits.GivenCredit;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads credits and charges. They all go to the control shard, so they share one key. */
final class CreditReader extends ItemReader<CreditPart> {
    static final FieldNames FIELDS = new FieldNames(
            List.of("credit_id", "advertiser_id", "amount_micros", "kind", "reason"),
            List.of("public_reason", "ad_id", "service_period", "currency"));
    private static final int CREDIT_ID = 0;
    private static final int ADVERTISER_ID = 1;
    private static final int AMOUNT = 2;
    private static final int KIND = 3;
    private static final int REASON = 4;
    private static final int PUBLIC_REASON = 5;
    private static final int AD_ID = 6;
    private static final int SERVICE_PERIOD = 7;
    private static final int MAX_WORD_CHARACTERS = 128;
    private static final int MAX_REASON_CHARACTERS = 1_024;

    private final String currency;
    private final Text creditId = new Text();
    private final UnknownFields unknown;
    private long advertiserId;
    private long amountMicros;
    private GivenCredit.Kind kind = GivenCredit.Kind.GOODWILL;
    private String reason = "";
    private String publicReason = "";
    private long adId;
    private int servicePeriod;

    CreditReader(String currency, DeclaredNames declared) {
        super(FIELDS);
        unknown = new UnknownFields(declared);
        this.currency = currency;
    }

    @Override
    void readField(int field, String name, JsonValue json, FieldReader values) {
        switch (field) {
            case CREDIT_ID -> values.clickId(name, json, creditId);
            case ADVERTISER_ID -> advertiserId = values.id(name, json);
            case AMOUNT -> amountMicros = values.signedMicros(name, json, GivenCredit.MAX_AMOUNT_MICROS);
            case KIND ->
                kind = Values.choice(name, values.text(name, json, MAX_WORD_CHARACTERS), GivenCredit.Kind.class);
            case REASON -> {
                reason = values.text(name, json, MAX_REASON_CHARACTERS);
                if (reason.isBlank()) {
                    throw Problem.invalid(name + " is empty");
                }
            }
            case PUBLIC_REASON -> publicReason = values.text(name, json, MAX_REASON_CHARACTERS);
            case AD_ID -> adId = values.id(name, json);
            case SERVICE_PERIOD -> {
                servicePeriod = Values.period(name, values.text(name, json, MAX_WORD_CHARACTERS));
                if (servicePeriod <= 0) {
                    throw Problem.invalid(name + " must be after 1970-01-01; leave it out if there is none");
                }
            }
            default -> values.requireCurrency(name, json, currency);
        }
    }

    @Override
    void beginItem() {
        super.beginItem();
        unknown.clear();
    }

    @Override
    void addUnknown(String name, String text) {
        unknown.addWithinLimit(name, text);
    }

    @Override
    @Nullable
    String faultOfWhole() {
        return unknown.faultOf(UnknownFields.Item.CREDIT, FIELDS);
    }

    @Override
    long key() {
        return 0;
    }

    @Override
    CreditPart newPart(int bodyBytes, int shards) {
        return new CreditPart();
    }

    @Override
    void addTo(CreditPart part, int index) {
        part.add(
                index,
                new GivenCredit(
                        new String(creditId.array(), creditId.offset(), creditId.length(), UTF_8),
                        advertiserId,
                        amountMicros,
                        kind,
                        reason,
                        has(PUBLIC_REASON) && !publicReason.isEmpty() ? publicReason : null,
                        has(AD_ID) ? adId : null,
                        has(SERVICE_PERIOD) ? servicePeriod : null));
    }
}
