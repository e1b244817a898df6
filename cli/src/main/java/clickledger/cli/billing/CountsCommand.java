package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Values;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code clickledger counts}. */
@Command(name = "counts", description = "Show an advertiser's counts over time, or its ads by cost.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class CountsCommand implements Callable<Integer> {
    private static final String ROW = "%-20s %14s %12s %22s %9s";

    @Parameters(paramLabel = "ADVERTISER", description = "The advertiser's id.")
    private String advertiser;

    @ArgGroup
    private Subject subject = new Subject();

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "Windows from this time on (24 hours before --to, from the start of that hour or day).")
    private @Nullable String from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            description = "Windows before this time (the next full hour after --as-of, or after now).")
    private @Nullable String to;

    @Option(names = "--step", paramLabel = "STEP", description = "minute, hour (the default) or day.")
    private @Nullable String step;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            description = "The figures as they stood at this earlier watermark.")
    private @Nullable String asOf;

    @Option(names = "--csv", description = "Print CSV.")
    private boolean csv;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    private static final class Subject {
        @Option(names = "--ad", paramLabel = "ID", description = "Only this ad.")
        private @Nullable String ad;

        @Option(names = "--by-ad", description = "A row for each ad, highest cost first.")
        private boolean byAd;
    }

    @Override
    public Integer call() throws IOException {
        if (subject.byAd && step != null) {
            throw new IllegalArgumentException(
                    "--by-ad sums each ad over the whole range, and takes no --step; for one ad's steps, give --ad");
        }
        if (csv && output.json()) {
            throw new IllegalArgumentException("give --csv or --json, not both");
        }
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            QueryString query = query(client);
            if (csv) {
                Downloads.save(client.download(query.text(), Downloads.CSV), null, output);
                return 0;
            }
            String list = subject.byAd ? "ads" : "windows";
            ObjectNode all = (ObjectNode) client.get(query.text());
            for (JsonNode next = all.remove("next_cursor"); !next.isNull(); ) {
                JsonNode page =
                        client.get(query.with("cursor", next.stringValue()).text());
                page.get(list).forEach(all.withArrayProperty(list)::add);
                next = page.get("next_cursor");
            }
            output.report(all, _ -> print(all, list));
        }
        return 0;
    }

    private QueryString query(ClickLedgerClient client) {
        String extension = csv ? ".csv" : "";
        QueryString query = subject.ad != null
                ? QueryString.of("/v1/advertisers/%s/ads/%s/counts" + extension, advertiser, subject.ad)
                : QueryString.of("/v1/advertisers/%s/" + (subject.byAd ? "ads" : "counts") + extension, advertiser);
        query = query.with("step", subject.byAd ? null : Objects.requireNonNullElse(step, "hour"))
                .with("as_of", asOf);
        if (from != null && to != null) {
            return query.with("from", from).with("to", to);
        }
        JsonNode status = client.get("/v1/status");
        ZoneId zone = ZoneId.of(status.required("billing").required("zone").stringValue());
        ZonedDateTime end = to != null
                ? Instant.ofEpochMilli(Values.timeMs("--to", to)).atZone(zone)
                : present(status).atZone(zone).truncatedTo(ChronoUnit.HOURS).plusHours(1);
        // A row stands for its whole step, and steps begin in the billing zone.
        ChronoUnit unit = "day".equals(step) ? ChronoUnit.DAYS : ChronoUnit.HOURS;
        Instant start = end.minusDays(1).truncatedTo(unit).toInstant();
        return query.with("from", from != null ? from : start).with("to", end.toInstant());
    }

    /** The time at which the figures are seen. */
    private Instant present(JsonNode status) {
        if (asOf != null) {
            return Instant.ofEpochMilli(Values.timeMs("--as-of", asOf));
        }
        if (!status.hasNonNull("now")) {
            throw new IllegalStateException("the cluster can't tell its time just now; give --to");
        }
        return Instant.parse(status.required("now").stringValue());
    }

    private void print(JsonNode all, String list) {
        output.line(
                ROW, subject.byAd ? "ad" : "start", "clicks", "voided", "cost", subject.ad == null ? "" : "revision");
        for (JsonNode row : all.get(list)) {
            output.line(
                    ROW,
                    Wording.text(row, subject.byAd ? "ad_id" : "start"),
                    Wording.text(row, "clicks"),
                    Wording.text(row, "voided"),
                    Wording.money(row, "cost_micros"),
                    Wording.text(row, "revision"));
        }
        output.line("complete for all that was received before %s", Wording.text(all, "watermark"));
    }
}
