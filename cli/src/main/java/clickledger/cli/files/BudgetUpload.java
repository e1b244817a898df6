package clickledger.cli.files;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.Campaign;
import clickledger.client.CampaignAd;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.server.http.Values;
import clickledger.server.ingest.UnknownFields;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Previews or enters the budget changes of files. */
public final class BudgetUpload {
    private static final Set<String> NO_LIMIT = Set.of("", "null", "none");

    private final List<String> ignored;
    private final boolean apply;
    private final PreviewedChanges previewed = new PreviewedChanges();
    private long unlimited;

    /** {@code unlimited} counts the accepted campaigns that have neither limit. */
    record Report(@JsonUnwrapped Upload.Summary summary, boolean applied, long unlimited) {}

    public BudgetUpload(List<String> ignored, boolean apply) {
        this.ignored = ignored;
        this.apply = apply;
    }

    public void campaigns(List<Path> files, FileOptions options, ClusterOptions cluster, Output output)
            throws IOException {
        new Upload<>(new Campaigns(), options, output).run(files, cluster);
    }

    public void ads(List<Path> files, FileOptions options, ClusterOptions cluster, Output output) throws IOException {
        new Upload<>(new Ads(), options, output).run(files, cluster);
    }

    private abstract class Rows<T> implements Upload.Kind<T> {
        @Override
        public List<String> optionalColumns() {
            return List.of();
        }

        @Override
        public UnknownColumns unknownColumns() {
            return new UnknownColumns(
                    UnknownFields.Item.BUDGET_CHANGE, ignored, requiredColumns(), List.of(), List.of());
        }

        @Override
        public void conclude(ClickLedgerClient client, Upload.Summary summary, Output output) {
            output.report(new Report(summary, apply, unlimited), _ -> {
                output.line(
                        "%s",
                        apply
                                ? summary.text()
                                : summary.text().replace("accepted", "new").replace("unconfirmed", "unanswered"));
                if (unlimited > 0) {
                    output.line("%,d of them have no limit at all", unlimited);
                }
                output.line(
                        "%s",
                        apply
                                ? "new campaigns and moved ads count from the next whole minute"
                                : "nothing was changed; add --apply to enter them");
            });
        }
    }

    private final class Campaigns extends Rows<Campaign> {
        @Override
        public List<String> requiredColumns() {
            return List.of("campaign_id", "advertiser_id", "version", "zone", "daily_micros", "lifetime_micros");
        }

        @Override
        public Campaign item(InputRow row, Path file) {
            return new Campaign(
                    row.wholeNumber("advertiser_id"),
                    row.wholeNumber("campaign_id"),
                    row.wholeNumber("version"),
                    zoneOf(row.text("zone")),
                    limit(row, "daily_micros"),
                    limit(row, "lifetime_micros"));
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, Campaign campaign) {
            return apply ? client.submit(campaign) : client.preview(campaign);
        }

        @Override
        public Outcome settle(Campaign campaign, Outcome answered) {
            Outcome outcome = apply
                    ? answered
                    : previewed.afterRowsAbove(
                            answered,
                            campaign.advertiserId(),
                            campaign.campaignId(),
                            campaign.version(),
                            campaign.zone().getId(),
                            Objects.requireNonNullElse(campaign.dailyMicros(), -1L),
                            Objects.requireNonNullElse(campaign.lifetimeMicros(), -1L));
            if (outcome.status() == Outcome.Status.ACCEPTED
                    && campaign.dailyMicros() == null
                    && campaign.lifetimeMicros() == null) {
                unlimited++;
            }
            return outcome;
        }
    }

    private final class Ads extends Rows<CampaignAd> {
        @Override
        public List<String> requiredColumns() {
            return List.of("ad_id", "advertiser_id", "version", "campaign_id");
        }

        @Override
        public CampaignAd item(InputRow row, Path file) {
            return new CampaignAd(
                    row.wholeNumber("advertiser_id"),
                    row.wholeNumber("ad_id"),
                    row.wholeNumber("version"),
                    row.wholeNumber("campaign_id"));
        }

        @Override
        public CompletableFuture<Outcome> submit(ClickLedgerClient client, CampaignAd ad) {
            return apply ? client.submit(ad) : client.preview(ad);
        }

        @Override
        public Outcome settle(CampaignAd ad, Outcome answered) {
            return apply
                    ? answered
                    : previewed.afterRowsAbove(
                            answered, ad.advertiserId(), ad.adId(), ad.version(), "", ad.campaignId());
        }
    }

    private static ZoneId zoneOf(String name) {
        try {
            return ZoneId.of(name);
        } catch (DateTimeException _) {
            throw new BadRow("zone " + Values.quote(name) + " is no IANA time zone, such as UTC or Asia/Kolkata");
        }
    }

    private static @Nullable Long limit(InputRow row, String field) {
        return NO_LIMIT.contains(row.text(field).toLowerCase(Locale.ROOT)) ? null : row.wholeNumber(field);
    }
}
