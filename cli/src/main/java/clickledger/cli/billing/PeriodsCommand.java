package clickledger.cli.billing;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** {@code clickledger periods}. */
@Command(
        name = "periods",
        description =
                "List the billing periods, with each open day's running total and its largest changes against the day before.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PeriodsCommand implements Callable<Integer> {
    private static final int RECENT_DAYS = 7;
    private static final String PERIOD_ROW = "%-10s  %-7s %15s %22s %20s  %s";
    private static final String CHANGE_ROW = "  %-19s %22s %22s %22s";

    @Parameters(
            arity = "0..1",
            paramLabel = "PERIOD",
            description = "Only this period, with its changes even if it is sealed.")
    private @Nullable String only;

    @Option(
            names = "--from",
            paramLabel = "PERIOD",
            description = "The first period to list (a week before the next to be sealed).")
    private @Nullable String from;

    @Option(
            names = "--top",
            paramLabel = "N",
            description = "How many rises to show, and how many falls (${DEFAULT-VALUE}).")
    private int top = 5;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException {
        if (only != null && from != null) {
            throw new IllegalArgumentException("give a PERIOD or --from, not both");
        }
        try (ClickLedgerClient client = Downloads.open(cluster)) {
            List<JsonNode> periods = only == null
                    ? list(client)
                    : List.of(client.get(QueryString.of("/v1/periods/%s", only).text()));
            for (JsonNode period : periods) {
                if (only != null || !isSealed(period)) {
                    QueryString running = QueryString.of("/v1/periods/%s/running", Wording.text(period, "period"));
                    Extras.read(client, running.with("top", top), output)
                            .ifPresent(total -> ((ObjectNode) period).set("running", total));
                }
            }
            output.report(Map.of("periods", periods), _ -> print(periods));
        }
        return 0;
    }

    private List<JsonNode> list(ClickLedgerClient client) {
        Object first = from != null
                ? from
                : Extras.nextSeal(client.get("/v1/status"))
                        .map(next -> next.minusDays(RECENT_DAYS))
                        .orElse(null);
        return client.list(QueryString.of("/v1/periods").with("from", first).text(), "periods")
                .toList();
    }

    private void print(List<JsonNode> periods) {
        output.line(
                "%s",
                PERIOD_ROW
                        .formatted("period", "state", "clicks", "cost", "credits", "")
                        .stripTrailing());
        for (JsonNode period : periods) {
            JsonNode figures = isSealed(period) ? period : period.path("running");
            boolean isKnown = !figures.isMissingNode();
            String row = PERIOD_ROW.formatted(
                    Wording.text(period, "period"),
                    Wording.text(period, "state"),
                    isKnown
                            ? String.format(
                                    Locale.ROOT,
                                    "%,d",
                                    figures.required("clicks").longValue())
                            : "unknown",
                    isKnown ? Wording.money(figures, "cost_micros") : "",
                    figures.has("credits_micros") ? Wording.money(figures, "credits_micros") : "",
                    Stream.of(overdelivery(figures), remark(period))
                            .filter(words -> !words.isEmpty())
                            .collect(Collectors.joining(" ")));
            output.line("%s", row.stripTrailing());
        }
        periods.stream().filter(period -> period.has("running")).forEach(this::printChanges);
    }

    private static String remark(JsonNode period) {
        return switch (Wording.text(period, "state")) {
            case "open" -> "so far; its cut is at " + Wording.text(period, "cut");
            case "closing" ->
                period.required("waiting_for")
                        .valueStream()
                        .map(JsonNode::asString)
                        .collect(Collectors.joining("; ", "not sealed yet: ", ""));
            default -> "";
        };
    }

    private static String overdelivery(JsonNode figures) {
        return figures.has("overdelivery_micros")
                ? "less overdelivery of " + Wording.money(figures, "overdelivery_micros")
                : "";
    }

    private void printChanges(JsonNode period) {
        JsonNode running = period.required("running");
        String watermark = Wording.text(running, "watermark");
        boolean isOver = !Instant.parse(watermark).isBefore(Instant.parse(Wording.text(period, "end")));
        output.line(
                "%n%s%s against %sthe day before, which cost %s:",
                Wording.text(period, "period"),
                isSealed(period) ? "" : ", as received before " + watermark + ",",
                isOver ? "" : "all of ",
                Wording.money(running.required("day_before"), "cost_micros"));
        List<JsonNode> changes = Stream.of("rises", "falls")
                .flatMap(list -> running.required(list).valueStream())
                .toList();
        if (changes.isEmpty()) {
            output.line("  no advertiser's cost differs");
            return;
        }
        output.line(CHANGE_ROW, "advertiser", "cost", "day before", "change");
        for (JsonNode change : changes) {
            output.line(
                    CHANGE_ROW,
                    Wording.text(change, "advertiser_id"),
                    Wording.money(change, "cost_micros"),
                    Wording.money(change.required("day_before"), "cost_micros"),
                    Wording.signedMoney(change.required("change_micros").bigIntegerValue()));
        }
    }

    private static boolean isSealed(JsonNode period) {
        return Wording.text(period, "state").equals("sealed");
    }
}
