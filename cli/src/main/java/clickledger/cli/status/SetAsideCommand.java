package clickledger.cli.status;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger set-aside}. */
@Command(name = "set-aside", description = "Show, send again or discard the rows of a history that a shard has lost.")
public final class SetAsideCommand {
    private static final String PATH = "/v1/set-aside";
    private static final String ROW = "%-5s %-14s %-9s %-12s %s";
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int MAX_POLLS_FOR_COMPARISONS = 120;
    private static final Duration MAX_SILENCE = Duration.ofSeconds(60);

    @Command(name = "list", description = "Show what each node has set aside. Exits with 1 if a node doesn't answer.")
    int list(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            JsonNode view = client.get(PATH);
            output.report(view, _ -> print(view, output));
            return allAnswered(view) ? 0 : 1;
        }
    }

    @Command(name = "resend", description = "Store those rows again. Exits with 1 if anything is left.")
    int resend(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException, InterruptedException {
        try (ClickLedgerClient client = cluster.client().open()) {
            var _ = awaitQuiet(client, client.get(PATH));
            JsonNode begun = client.postRepeatable(PATH + "/resend", Map.of());
            JsonNode view = awaitQuiet(client, begun);
            output.report(view, ended -> {
                output.line(
                        "stored %d rows again; %d were known, %d too old to bill, %d left out",
                        sum(ended, "stored"), sum(ended, "known"), sum(ended, "too_old"), sum(ended, "left_out"));
                print(ended, output);
                ended.get("nodes")
                        .valueStream()
                        .filter(SetAsideCommand::hasUnsentRows)
                        .forEach(node -> output.line(
                                "node %s restarted amid its resend, or has set rows aside since; these numbers may lack some that it stored; repeat the command",
                                node.get("id")));
                if (!allAnswered(begun) || !allAnswered(ended)) {
                    output.line(
                            "these numbers may lack a node that did not answer, and its resend may go on; repeat the command");
                }
            });
            return allAnswered(begun) && allAnswered(view) && allChecked(view) && isEmpty(view) ? 0 : 1;
        }
    }

    @Command(name = "discard", description = "Delete one history that is set aside, for good.")
    void discard(
            @Mixin ClusterOptions cluster,
            @Mixin Output output,
            @Parameters(paramLabel = "NODE", description = "The node that has it.") int node,
            @Parameters(paramLabel = "ID", description = "Its id in the list.") long id)
            throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            boolean isListed = client.get(PATH)
                    .get("nodes")
                    .valueStream()
                    .filter(each -> each.get("id").intValue() == node)
                    .flatMap(each -> each.path("report").path("items").valueStream())
                    .anyMatch(item -> item.get("id").longValue() == id);
            if (!isListed) {
                throw new IOException(
                        "node " + node + " lists nothing with the id " + id + "; see: clickledger set-aside list");
            }
            output.report(
                    client.postRepeatable(PATH + "/discard", Map.of("node", node, "id", id)),
                    view -> print(view, output));
        }
    }

    /** Waits for every resend to end, and for a while for nodes that are comparing what they have dropped, or have fallen silent. */
    private static JsonNode awaitQuiet(ClickLedgerClient client, JsonNode first) throws InterruptedException {
        Map<Integer, Long> heardNs = new HashMap<>();
        var _ = awaitsSilentNode(first, heardNs);
        for (int polls = 0; ; Thread.sleep(POLL)) {
            JsonNode view = client.get(PATH);
            boolean mayBeResending = awaitsSilentNode(view, heardNs)
                    || reports(view).anyMatch(report -> report.get("resending").booleanValue());
            if (!mayBeResending && (allChecked(view) || ++polls > MAX_POLLS_FOR_COMPARISONS)) {
                return view;
            }
        }
    }

    /** It notes when each node last answered. One that never did is not awaited. */
    private static boolean awaitsSilentNode(JsonNode view, Map<Integer, Long> heardNs) {
        long nowNs = System.nanoTime();
        boolean awaits = false;
        for (JsonNode node : view.get("nodes")) {
            int id = node.get("id").intValue();
            if (node.hasNonNull("report")) {
                heardNs.put(id, nowNs);
            } else {
                awaits |= heardNs.containsKey(id) && nowNs - heardNs.get(id) < MAX_SILENCE.toNanos();
            }
        }
        return awaits;
    }

    /** A resend that has ended gives a reason for each folder that it leaves. */
    private static boolean hasUnsentRows(JsonNode node) {
        return node.path("report").path("items").valueStream().anyMatch(item -> !item.hasNonNull("problem"));
    }

    private static boolean allChecked(JsonNode view) {
        return reports(view).allMatch(report -> report.get("unchecked").intValue() == 0);
    }

    private static void print(JsonNode view, Output output) {
        if (!isEmpty(view)) {
            output.line(ROW, "node", "id", "shard", "rows at most", "folder");
        } else if (allAnswered(view)) {
            output.line("nothing is set aside");
        }
        for (JsonNode node : view.get("nodes")) {
            JsonNode report = node.path("report");
            for (JsonNode item : report.path("items")) {
                Object rows = item.hasNonNull("rows") ? item.get("rows") : "-";
                String shard = item.get("shard").stringValue();
                output.line(
                        ROW,
                        node.get("id"),
                        item.get("id"),
                        shard,
                        rows,
                        item.get("folder").stringValue());
                if (item.hasNonNull("problem")) {
                    output.line("      %s", item.get("problem").stringValue());
                }
            }
            if (node.hasNonNull("error")) {
                output.line(
                        "node %s could not be asked: %s",
                        node.get("id"), node.get("error").stringValue());
            } else if (report.get("unchecked").intValue() > 0) {
                output.line("node %s is still comparing what it has dropped; look again", node.get("id"));
            }
        }
    }

    private static Stream<JsonNode> reports(JsonNode view) {
        return view.get("nodes")
                .valueStream()
                .filter(node -> node.hasNonNull("report"))
                .map(node -> node.get("report"));
    }

    private static boolean allAnswered(JsonNode view) {
        return reports(view).count() == view.get("nodes").size();
    }

    private static boolean isEmpty(JsonNode view) {
        return reports(view).allMatch(report -> report.get("items").isEmpty());
    }

    private static long sum(JsonNode view, String field) {
        return reports(view)
                .mapToLong(report -> report.get("resent").get(field).longValue())
                .sum();
    }
}
