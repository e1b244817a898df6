package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.AdSpend;
import clickledger.client.CampaignFollower;
import clickledger.client.CampaignSpend;
import clickledger.client.ClickLedgerClient;
import clickledger.client.SpendFollower;
import clickledger.server.http.CampaignId;
import clickledger.server.http.Id;
import clickledger.server.http.Json;
import clickledger.server.http.Values;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger spend}. */
@Command(
        name = "spend",
        description =
                "Print each ad's running total for a day, or what is left of each campaign, as CSV, or with --json as NDJSON.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SpendCommand implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Parameters(
            arity = "0..1",
            paramLabel = "DAY",
            description = "The day of the clicks in the billing zone, such as 2027-01-05.")
    private @Nullable String day;

    @Option(
            names = "--campaigns",
            description =
                    "In place of a day's ads, print what is left of each campaign's limits. An empty value is no limit.")
    private boolean campaigns;

    @Option(names = "--follow", description = "Keep printing the new row of each ad or campaign that changes.")
    private boolean follow;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    private boolean hasPrinted;

    interface CsvRow {
        String csv();
    }

    record CampaignRow(
            Id advertiserId,
            CampaignId campaignId,
            long version,
            Instant dayEndsAt,
            BigInteger costMicros,
            @Nullable Long dailyMicros,
            @Nullable Long dailyLeftMicros,
            @Nullable Long lifetimeLeftMicros)
            implements CsvRow {
        static final String HEADER =
                "advertiser_id,campaign_id,version,day_ends_at,cost_micros,daily_micros,daily_left_micros,lifetime_left_micros\n";

        static CampaignRow of(CampaignSpend left) {
            return new CampaignRow(
                    new Id(left.advertiserId()),
                    new CampaignId(left.campaignId()),
                    left.version(),
                    left.dayEndsAt(),
                    left.costMicros(),
                    left.dailyMicros(),
                    left.dailyLeftMicros(),
                    left.lifetimeLeftMicros());
        }

        @Override
        public String csv() {
            return Stream.<@Nullable Object>of(
                            advertiserId,
                            campaignId,
                            version,
                            dayEndsAt,
                            costMicros,
                            dailyMicros,
                            dailyLeftMicros,
                            lifetimeLeftMicros)
                    .map(value -> Objects.toString(value, ""))
                    .collect(Collectors.joining(",", "", "\n"));
        }
    }

    record Row(Id advertiserId, Id adId, long clicks, long voided, BigInteger costMicros) implements CsvRow {
        static final String HEADER = "advertiser_id,ad_id,clicks,voided,cost_micros\n";

        static Row of(AdSpend ad) {
            return new Row(new Id(ad.advertiserId()), new Id(ad.adId()), ad.clicks(), ad.voided(), ad.costMicros());
        }

        @Override
        public String csv() {
            return advertiserId + "," + adId + "," + clicks + "," + voided + "," + costMicros + "\n";
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (campaigns == (day != null)) {
            throw new IllegalArgumentException("give either a DAY or --campaigns");
        }
        LocalDate date = day == null ? null : LocalDate.ofEpochDay(Values.period("DAY", day));
        try (ClickLedgerClient client = cluster.client().open()) {
            Supplier<Instant> catchUp =
                    date == null ? following(client.campaignSpend()) : following(client.spend(date));
            Outages outages = new Outages(follow, output);
            Instant watermark = outages.outlast(catchUp);
            output.progress("complete for all that was received before %s", watermark);
            while (follow) {
                Thread.sleep(PAUSE);
                outages.outlast(catchUp);
            }
        }
        return 0;
    }

    private Supplier<Instant> following(SpendFollower follower) {
        return () -> follower.catchUp(
                ads -> print(Row.HEADER, ads.stream().map(Row::of).toList()));
    }

    private Supplier<Instant> following(CampaignFollower follower) {
        return () -> follower.catchUp(page ->
                print(CampaignRow.HEADER, page.stream().map(CampaignRow::of).toList()));
    }

    /** The header goes out with the first page, so a refused command prints nothing. */
    private void print(String header, List<? extends CsvRow> rows) {
        output.text(
                output.json()
                        ? new String(Json.writeLines(rows), StandardCharsets.UTF_8)
                        : rows.stream().map(CsvRow::csv).collect(Collectors.joining("", hasPrinted ? "" : header, "")));
        hasPrinted = true;
    }
}
