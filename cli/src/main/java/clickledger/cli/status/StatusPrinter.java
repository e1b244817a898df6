package clickledger.cli.status;

import clickledger.cli.api.Output;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Prints an answer of {@code GET /v1/health}.
 *
 * @param earlier the answer before it, which gives the rates
 */
record StatusPrinter(
        Output output, JsonNode health, @Nullable JsonNode earlier) {
    private static final String CHECK_ROW = "%-11s %-4s %s";
    private static final String NODE_ROW = "%-5s %-12s %-12s %10s  %s";
    private static final String SHARD_ROW = "%-10s %-7s %16s %12s %10s  %s";
    private static final String MEND_ROW = "%-10s %-5s %-13s %5s  %-24s  %s";
    private static final String UNKNOWN = "-";
    private static final int MAX_LINKS = 12;
    private static final double GIB = 1 << 30;

    void print() {
        if (earlier != null) {
            output.line("");
        }
        output.line(
                "%s at %s, as node %s sees it",
                health.get("healthy").booleanValue() ? "healthy" : "UNHEALTHY",
                health.get("now").stringValue("an unknown time"),
                health.get("node"));
        health.get("checks").forEach(this::printCheck);
        for (JsonNode node : health.get("nodes")) {
            if (node.hasNonNull("avoided")) {
                output.line(
                        "%-11s node %s is %s: %s",
                        "avoided",
                        node.get("id"),
                        node.at("/avoided/kind").stringValue(),
                        node.at("/avoided/detail").stringValue());
            }
        }
        printBadLinks(health.path("bad_links"));
        for (String line : List.of("survives", "growth")) {
            if (health.path(line).isString()) {
                output.line("%-11s %s", line, health.get(line).stringValue());
            }
        }
        health.path("healing").forEach(note -> output.line("%-11s %s", "healing", note.stringValue()));
        JsonNode backup = health.path("backup");
        if (backup.isObject()) {
            JsonNode age = backup.get("age_ms");
            output.line(
                    "%-11s %s in %s",
                    "snapshot",
                    age.isNumber() ? age.longValue() / 1000 + " s old," : "none is known yet",
                    backup.get("url").stringValue());
        }
        if (health.at("/offload/through_period").isString()) {
            output.line(
                    "%-11s up to %s, in %s",
                    "offloaded",
                    health.at("/offload/through_period").stringValue(),
                    health.at("/offload/buckets")
                            .valueStream()
                            .map(JsonNode::stringValue)
                            .collect(Collectors.joining(" and ")));
        }
        if (!health.at("/upgrade/state").stringValue("none").equals("none")) {
            output.line("%-11s %s", "upgrade", UpgradeCommand.summary(health.get("upgrade")));
        }
        output.line("");
        output.line(NODE_ROW, "node", "state", "zone", "disk free", "url");
        health.get("nodes").forEach(this::printNode);
        output.line("");
        output.line(SHARD_ROW, "shard", "leader", "attempts/entries", "a second", "lag", "replicas");
        printShards("click_shards", "attempts");
        printShards("ledger_shards", "entries");
        if (!health.path("mends").isEmpty()) {
            output.line("");
            output.line(MEND_ROW, "mended", "node", "kind", "times", "last at", "what was wrong then");
            health.get("mends").forEach(this::printMend);
        }
    }

    private void printBadLinks(JsonNode links) {
        links.valueStream()
                .limit(MAX_LINKS)
                .forEach(link -> output.line(
                        "%-11s from node %s to node %s %s; its traffic goes through node %s",
                        "link",
                        link.get("from"),
                        link.get("to"),
                        link.get("cause").stringValue().equals("silent") ? "is cut" : "is lossy or too thin",
                        link.get("via")));
        if (links.size() > MAX_LINKS) {
            output.line("%-11s and %d more, which --json lists", "link", links.size() - MAX_LINKS);
        }
    }

    private void printMend(JsonNode mend) {
        output.line(
                MEND_ROW,
                mend.get("shard").stringValue(),
                mend.get("node"),
                mend.get("kind").stringValue(),
                mend.get("count"),
                mend.get("last_at").stringValue(),
                mend.get("last_detail").stringValue());
    }

    private void printCheck(JsonNode check) {
        String name = check.get("name").stringValue();
        JsonNode problems = check.get("problems");
        if (problems.isEmpty()) {
            output.line("%-11s yes", name);
        }
        for (int i = 0; i < problems.size(); i++) {
            output.line(
                    CHECK_ROW,
                    i == 0 ? name : "",
                    i == 0 ? "NO" : "",
                    problems.get(i).stringValue());
        }
    }

    private void printNode(JsonNode node) {
        output.line(
                NODE_ROW,
                node.get("id"),
                node.get("state").stringValue(),
                node.get("zone").stringValue(),
                shown(node.get("disk_free_bytes"), bytes -> String.format(Locale.ROOT, "%.1f GiB", bytes / GIB)),
                node.get("url").stringValue());
    }

    private void printShards(String list, String total) {
        for (int i = 0; i < health.get(list).size(); i++) {
            JsonNode shard = health.get(list).get(i);
            String pointer = "/" + list + "/" + i + "/figures/" + total;
            output.line(
                    SHARD_ROW,
                    shard.get("shard").stringValue(),
                    shown(shard.get("leader"), Long::toString),
                    shown(health.at(pointer), StatusPrinter::grouped),
                    rate(pointer),
                    shown(shard.at("/figures/lag_ms"), ms -> String.format(Locale.ROOT, "%.1f s", ms / 1000.0)),
                    duties(shard));
        }
    }

    private static String duties(JsonNode shard) {
        return Stream.of("computing", "warming", "storing")
                .filter(duty -> !shard.path(duty).isEmpty())
                .map(duty -> duty + " "
                        + shard.get(duty).valueStream().map(JsonNode::toString).collect(Collectors.joining(" ")))
                .collect(Collectors.joining(", "));
    }

    private String rate(String pointer) {
        if (earlier == null || !earlier.at(pointer).isNumber()) {
            return UNKNOWN;
        }
        long before = earlier.at(pointer).longValue();
        long elapsedMs =
                Duration.between(measuredAt(earlier), measuredAt(health)).toMillis();
        return shown(health.at(pointer), now -> grouped((now - before) * 1000 / Math.max(1, elapsedMs)));
    }

    private static Instant measuredAt(JsonNode health) {
        return Instant.parse(health.get("measured_at").stringValue());
    }

    private static String shown(JsonNode number, LongFunction<String> format) {
        return number.isNumber() ? format.apply(number.longValue()) : UNKNOWN;
    }

    private static String grouped(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }
}
