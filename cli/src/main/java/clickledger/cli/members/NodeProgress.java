package clickledger.cli.members;

import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.Member;
import clickledger.cluster.config.Tolerance;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Shows the nodes, and follows their replicas as they move. */
final class NodeProgress {
    static final String PATH = "/v1/nodes";

    private static final Duration INTERVAL = Duration.ofMillis(500);
    private static final String ROW = "%-4s %-32s %-12s %-8s %-12s %s";

    private NodeProgress() {}

    /** Waits until every shard is in place and every node that ought to hold one is ready. */
    static JsonNode await(ClickLedgerClient client, Output output) {
        String shown = "";
        while (true) {
            JsonNode nodes = read(client, why -> output.progress("waiting: %s", why));
            List<JsonNode> unready = nodes.get("nodes")
                    .valueStream()
                    .filter(node -> text(node, "duty").equals("active"))
                    .filter(node -> !text(node, "state").equals("ready"))
                    .toList();
            if (nodes.get("settled").booleanValue() && unready.isEmpty()) {
                return nodes;
            }
            String line = (nodes.get("shards").size() - moving(nodes).size()) + " of "
                    + nodes.get("shards").size() + " shards in place"
                    + growth(nodes).map(text -> "; " + text).orElse("")
                    + unready.stream()
                            .map(node -> "; node " + node.get("id") + " is "
                                    + text(node, "state").replace('_', ' '))
                            .collect(Collectors.joining());
            if (!line.equals(shown)) {
                output.progress("%s", line);
                shown = line;
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }

    /** The change goes on through an outage, so the wait does too. */
    static JsonNode read(ClickLedgerClient client, Consumer<String> onOutage) {
        while (true) {
            try {
                return client.get(PATH);
            } catch (ApiException e) {
                if (!e.isTemporary() || Thread.currentThread().isInterrupted()) {
                    throw e;
                }
                onOutage.accept(String.valueOf(e.getMessage()));
                LockSupport.parkNanos(INTERVAL.toNanos());
            }
        }
    }

    static void sayWhatSurvives(JsonNode nodes, Output output) {
        List<Member> staying = nodes.get("nodes")
                .valueStream()
                .filter(node -> !text(node, "duty").equals("leaving"))
                .map(node -> new Member(node.get("id").intValue(), "", "", text(node, "zone")))
                .toList();
        List<List<Integer>> targets = nodes.get("shards")
                .valueStream()
                .map(shard -> shard.get("target")
                        .valueStream()
                        .map(JsonNode::intValue)
                        .toList())
                .toList();
        output.progress(
                "with %s replicas of each shard in place, the cluster survives %s",
                nodes.get("replicas"), Tolerance.of(targets, staying).inWords());
    }

    static void print(JsonNode nodes, Output output) {
        output.report(nodes, _ -> {
            output.line(ROW, "id", "url", "zone", "duty", "state", "replicas");
            for (JsonNode node : nodes.get("nodes")) {
                output.line(
                        ROW,
                        node.get("id"),
                        text(node, "url"),
                        text(node, "zone"),
                        text(node, "duty"),
                        text(node, "state"),
                        replicasOf(node, nodes));
            }
            growth(nodes).ifPresent(text -> output.line("%s", text));
            for (JsonNode shard : moving(nodes)) {
                output.line(
                        "%s is on %s, and is to be on %s",
                        text(shard, "shard"), shard.get("voters"), shard.get("target"));
            }
        });
    }

    static long replicasOf(JsonNode node, JsonNode nodes) {
        return nodes.get("shards")
                .valueStream()
                .filter(shard -> shard.get("voters").valueStream().anyMatch(node.get("id")::equals))
                .count();
    }

    static String text(JsonNode object, String field) {
        return object.get(field).stringValue();
    }

    private static List<JsonNode> moving(JsonNode nodes) {
        return nodes.get("shards")
                .valueStream()
                .filter(shard -> !shard.get("in_place").booleanValue())
                .toList();
    }

    private static Optional<String> growth(JsonNode nodes) {
        int present = nodes.path("click_shards").asInt(0);
        int wanted = nodes.path("wanted_click_shards").asInt(0);
        String why = nodes.hasNonNull("growth_waits_for") ? ": " + text(nodes, "growth_waits_for") : "";
        return present < wanted
                ? Optional.of("grown to " + present + " of " + wanted + " click shards" + why)
                : Optional.empty();
    }
}
