package clickledger.server.ingest;

import clickledger.core.ledger.budgets.BudgetChange;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads campaigns' limits, or ads' campaigns. Every field must be given, so that no slip lifts a limit. */
final class BudgetReader extends ItemReader<BudgetPart> {
    /** A billion units of the currency. It is exact in floating point too. */
    private static final long MAX_LIMIT_MICROS = 1_000_000_000_000_000L;

    private static final int MAX_ZONE_CHARACTERS = 64;
    private static final Set<String> ZONES = ZoneId.getAvailableZoneIds();
    private static final FieldNames OF_CAMPAIGNS = new FieldNames(
            List.of("advertiser_id", "campaign_id", "version", "zone"), List.of("daily_micros", "lifetime_micros"));
    private static final FieldNames OF_ADS =
            new FieldNames(List.of("advertiser_id", "campaign_id", "version", "ad_id"), List.of());
    private static final int DAILY = 4;
    private static final int LIFETIME = 5;

    private final BudgetChange.Kind kind;
    private @Nullable String unknown;
    private long advertiserId;
    private long campaignId;
    private long version;
    private long adId;
    private String zone = "";
    private long dailyMicros;
    private long lifetimeMicros;

    BudgetReader(BudgetChange.Kind kind) {
        super(kind == BudgetChange.Kind.CAMPAIGN ? OF_CAMPAIGNS : OF_ADS);
        this.kind = kind;
    }

    @Override
    void beginItem() {
        super.beginItem();
        unknown = null;
        dailyMicros = BudgetChange.NO_LIMIT;
        lifetimeMicros = BudgetChange.NO_LIMIT;
    }

    @Override
    void readField(int field, String name, JsonValue json, FieldReader values) {
        switch (name) {
            case "advertiser_id" -> advertiserId = values.id(name, json);
            case "campaign_id" -> campaignId = values.unsigned(name, json, Long.MAX_VALUE);
            case "version" -> version = values.unsigned(name, json, Long.MAX_VALUE);
            case "ad_id" -> adId = values.id(name, json);
            case "daily_micros" -> dailyMicros = values.unsigned(name, json, MAX_LIMIT_MICROS);
            case "lifetime_micros" -> lifetimeMicros = values.unsigned(name, json, MAX_LIMIT_MICROS);
            default -> {
                zone = values.text(name, json, MAX_ZONE_CHARACTERS);
                if (!ZONES.contains(zone)) {
                    throw Problem.invalid(
                            name + " " + Values.quote(zone) + " is no IANA time zone, such as UTC or Asia/Kolkata");
                }
            }
        }
    }

    @Override
    void addUnknown(String name, String text) {
        unknown = name;
    }

    @Override
    @Nullable
    String faultOfWhole() {
        if (unknown != null) {
            return "there is no field " + Values.quote(unknown) + "; the fields are "
                    + String.join(", ", names().all());
        }
        boolean lacksLimit = kind == BudgetChange.Kind.CAMPAIGN && !(isGiven(DAILY) && isGiven(LIFETIME));
        return lacksLimit
                ? names().name(isGiven(DAILY) ? LIFETIME : DAILY) + " is missing; give null for no limit"
                : null;
    }

    @Override
    long key() {
        return 0;
    }

    @Override
    BudgetPart newPart(int bodyBytes, int shards) {
        return new BudgetPart();
    }

    @Override
    void addTo(BudgetPart part, int index) {
        part.add(
                index,
                kind == BudgetChange.Kind.CAMPAIGN
                        ? new BudgetChange(
                                advertiserId,
                                campaignId,
                                version,
                                new BudgetChange.Limits(zone, dailyMicros, lifetimeMicros))
                        : new BudgetChange(advertiserId, adId, version, new BudgetChange.Membership(campaignId)));
    }
}
