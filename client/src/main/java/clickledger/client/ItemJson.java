package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes an item's line, with its id first. Setting up Jackson for each item would cost more than all else that a client does. */
final class ItemJson {
    private static final int USUAL_LENGTH = 192;
    private static final String CLICK_ID = "{\"click_id\":";

    private final StringBuilder json = new StringBuilder(USUAL_LENGTH);

    private ItemJson(String start, @Nullable String id) {
        // A node names what is wrong with an item, also that its id is missing.
        if (id == null) {
            json.append(start).append("null");
        }
        text(start, id);
    }

    static byte[] of(Click click) {
        return new ItemJson(CLICK_ID, click.clickId())
                .number(",\"advertiser_id\":", click.advertiserId())
                .number(",\"ad_id\":", click.adId())
                .number(",\"event_time\":", click.eventTime().toEpochMilli())
                .number(",\"cost_micros\":", click.costMicros())
                .text(",\"source\":", click.source())
                .text(",\"currency\":", click.currency())
                .end();
    }

    static byte[] of(Verdict verdict) {
        ItemJson item = new ItemJson(CLICK_ID, verdict.clickId())
                .text(",\"verdict_id\":", verdict.verdictId())
                .text(",\"action\":", verdict.action().name().toLowerCase(Locale.ROOT))
                .text(",\"reason\":", verdict.reason())
                .text(",\"public_reason\":", verdict.publicReason());
        Long advertiserId = verdict.advertiserId();
        if (advertiserId != null) {
            item.number(",\"advertiser_id\":", advertiserId);
        }
        Instant eventTime = verdict.eventTime();
        if (eventTime != null) {
            item.number(",\"event_time\":", eventTime.toEpochMilli());
        }
        return item.end();
    }

    static byte[] of(Credit credit) {
        ItemJson item = new ItemJson("{\"credit_id\":", credit.creditId())
                .number(",\"advertiser_id\":", credit.advertiserId())
                .number(",\"amount_micros\":", credit.amountMicros())
                .text(",\"kind\":", credit.kind().name().toLowerCase(Locale.ROOT))
                .text(",\"reason\":", credit.reason())
                .text(",\"public_reason\":", credit.publicReason())
                .text(",\"service_period\":", Objects.toString(credit.servicePeriod(), null))
                .text(",\"currency\":", credit.currency());
        Long adId = credit.adId();
        if (adId != null) {
            item.number(",\"ad_id\":", adId);
        }
        return item.end();
    }

    static byte[] of(Campaign campaign) {
        // Java's own constant for UTC has another name.
        String zone =
                campaign.zone().equals(ZoneOffset.UTC) ? "UTC" : campaign.zone().getId();
        return new ItemJson("{\"campaign_id\":", Long.toString(campaign.campaignId()))
                .number(",\"advertiser_id\":", campaign.advertiserId())
                .number(",\"version\":", campaign.version())
                .text(",\"zone\":", zone)
                .numberOrNull(",\"daily_micros\":", campaign.dailyMicros())
                .numberOrNull(",\"lifetime_micros\":", campaign.lifetimeMicros())
                .end();
    }

    static byte[] of(CampaignAd ad) {
        return new ItemJson("{\"ad_id\":", Long.toString(ad.adId()))
                .number(",\"advertiser_id\":", ad.advertiserId())
                .number(",\"version\":", ad.version())
                .number(",\"campaign_id\":", ad.campaignId())
                .end();
    }

    private ItemJson numberOrNull(String start, @Nullable Long value) {
        json.append(start).append(value);
        return this;
    }

    private ItemJson number(String start, long value) {
        json.append(start).append(value);
        return this;
    }

    private ItemJson text(String start, @Nullable String value) {
        if (value != null) {
            json.append(start);
            quote(value);
        }
        return this;
    }

    private void quote(String value) {
        for (int i = 0; i < value.length(); i++) {
            char next = value.charAt(i);
            if (next < ' ' || next > '~' || next == '"' || next == '\\') {
                json.append(new String(ClientJson.MAPPER.writeValueAsBytes(value), UTF_8));
                return;
            }
        }
        json.append('"').append(value).append('"');
    }

    private byte[] end() {
        return json.append('}').toString().getBytes(UTF_8);
    }
}
