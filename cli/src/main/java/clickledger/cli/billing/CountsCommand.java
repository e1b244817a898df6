package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import clickledger.server.http.Values;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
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
    private static final String ROW = "%s %14s %12s %22s %9s";

    @Parameters(paramLabel = "ADVERTISER", description = "The advertiser's id.")
    private String advertiser;

    @ArgGroup
    private Subject subject = new Subject();

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "Windows from this time or date on (24 hours before --to, from the start of that hour, day or month).")
    private @Nullable String from;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            description = "Windows before this time or date (the next full hour after --as-of, or after now).")
    private @Nullable String to;

    @Option(names = "--step", paramLabel = "STEP", description = "minute, hour (the default), day or month.")
    private @Nullable String step;

    @Option(
            names = "--day",
            paramLabel = "DATE",
            description = "One day, in place of --from and --to. Of a sealed one it also shows what has changed since.")
    private @Nullable String day;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "Where dates and steps begin, such as Asia/Tokyo or +09:00 (the billing zone).")
    private @Nullable String zone;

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

        @Option(
                names = "--by-ad",
                description = "A row for each ad, highest cost first; with --step, for each ad and step.")
        private boolean byAd;
    }

    @Override
    public Integer call() throws IOException {
        if (day != null) {
            if (from != null || to != null) {
                throw new IllegalArgumentException("give --day, or else --from and --to");
            }
            from = day;
            to = LocalDate.ofEpochDay(Values.period("--day", day)).plusDays(1).toString();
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
            output.report(all, _ -> {
                print(all, list);
                if (day != null && zone == null && asOf == null) {
                    new AfterSeal(day, advertiser, subject.ad, output).append(client);
                }
            });
        }
        return 0;
    }

    private QueryString query(ClickLedgerClient client) {
        String extension = csv ? ".csv" : "";
        QueryString query = subject.ad != null
                ? QueryString.of("/v1/advertisers/%s/ads/%s/counts" + extension, advertiser, subject.ad)
                : QueryString.of("/v1/advertisers/%s/" + (subject.byAd ? "ads" : "counts") + extension, advertiser);
        query = query.with("step", subject.byAd ? step : Objects.requireNonNullElse(step, "hour"))
                .with("zone", zone)
                .with("limit", csv ? null : 10_000)
                .with("as_of", asOf);
        if (from != null && to != null) {
            return query.with("from", from).with("to", to);
        }
        JsonNode status = client.get("/v1/status");
        ZoneId local = Values.zone(
                "--zone",
                zone != null
                        ? zone
                        : status.required("billing").required("zone").stringValue());
        ZonedDateTime end;
        if (to == null) {
            end = present(status).atZone(local).truncatedTo(ChronoUnit.HOURS).plusHours(1);
        } else if (Values.isDate(to)) {
            end = LocalDate.ofEpochDay(Values.period("--to", to)).atStartOfDay(local);
        } else {
            end = Instant.ofEpochMilli(Values.timeMs("--to", to)).atZone(local);
        }
        return query.with("from", from != null ? from : stepStart(end.minusDays(1)))
                .with("to", to != null ? to : end.toInstant());
    }

    /** A row stands for its whole step. */
    private Temporal stepStart(ZonedDateTime time) {
        return switch (Objects.requireNonNullElse(step, "hour")) {
            case "day" -> time.truncatedTo(ChronoUnit.DAYS).toInstant();
            case "month" -> time.toLocalDate().withDayOfMonth(1);
            default -> time.truncatedTo(ChronoUnit.HOURS).toInstant();
        };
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
        output.line(ROW, key("start", "ad"), "clicks", "voided", "cost", subject.ad == null ? "" : "revision");
        for (JsonNode row : all.get(list)) {
            output.line(
                    ROW,
                    key(start(row), Wording.text(row, "ad_id")),
                    Wording.text(row, "clicks"),
                    Wording.text(row, "voided"),
                    Wording.money(row, "cost_micros"),
                    Wording.text(row, "revision"));
        }
        output.line("complete for all that was received before %s", Wording.text(all, "watermark"));
    }

    private String key(String start, String ad) {
        String time = (zone == null ? "%-20s" : "%-25s").formatted(start);
        return subject.byAd ? (step == null ? "" : time + " ") + "%-20s".formatted(ad) : time;
    }

    private String start(JsonNode row) {
        if (row.has("date")) {
            return Wording.text(row, "date")
                    .substring(0, "month".equals(step) ? "2027-01".length() : "2027-01-05".length());
        }
        String start = Wording.text(row, "start");
        return zone == null || start.isEmpty()
                ? start
                : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                        Instant.parse(start).atZone(Values.zone("--zone", zone)));
    }
}
