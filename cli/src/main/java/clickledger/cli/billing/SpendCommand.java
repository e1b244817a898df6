package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.AdSpend;
import clickledger.client.ClickLedgerClient;
import clickledger.client.SpendFollower;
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
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clickledger spend}. */
@Command(name = "spend", description = "Print each ad's running total for a day, as CSV, or with --json as NDJSON.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class SpendCommand implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    @Parameters(paramLabel = "DAY", description = "The day of the clicks in the billing zone, such as 2027-01-05.")
    private String day;

    @Option(names = "--follow", description = "Keep printing the new total of each ad that changes.")
    private boolean follow;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    /** It goes out with the first page, so a refused command prints nothing. */
    private String header = "advertiser_id,ad_id,clicks,voided,cost_micros\n";

    record Row(Id advertiserId, Id adId, long clicks, long voided, BigInteger costMicros) {
        static Row of(AdSpend ad) {
            return new Row(new Id(ad.advertiserId()), new Id(ad.adId()), ad.clicks(), ad.voided(), ad.costMicros());
        }

        String csv() {
            return advertiserId + "," + adId + "," + clicks + "," + voided + "," + costMicros + "\n";
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalDate date = LocalDate.ofEpochDay(Values.period("DAY", day));
        try (ClickLedgerClient client = cluster.client().open()) {
            SpendFollower follower = client.spend(date);
            Outages outages = new Outages(follow, output);
            Instant watermark = outages.outlast(() -> follower.catchUp(this::print));
            output.progress("complete for all that was received before %s", watermark);
            while (follow) {
                Thread.sleep(PAUSE);
                outages.outlast(() -> follower.catchUp(this::print));
            }
        }
        return 0;
    }

    private void print(List<AdSpend> ads) {
        List<Row> rows = ads.stream().map(Row::of).toList();
        output.text(
                output.json()
                        ? new String(Json.writeLines(rows), StandardCharsets.UTF_8)
                        : rows.stream().map(Row::csv).collect(Collectors.joining("", header, "")));
        header = "";
    }
}
