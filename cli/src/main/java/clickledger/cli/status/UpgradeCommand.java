package clickledger.cli.status;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** {@code clickledger upgrade}. */
@Command(name = "upgrade", description = "Show or finish an upgrade that is made one node at a time.")
public final class UpgradeCommand {
    private static final String NODE_ROW = "%-5s %-12s %s";

    @Command(name = "status", description = "Show each node's release, and the format version that the cluster writes.")
    void status(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            output.report(client.get("/v1/upgrade"), upgrade -> print(upgrade, output));
        }
    }

    @Command(name = "finish", description = "Start to write the new release's formats. No node can go back afterwards.")
    void finish(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            output.report(client.postRepeatable("/v1/upgrade/finish", Map.of()), upgrade -> print(upgrade, output));
        }
    }

    static String summary(JsonNode upgrade) {
        String format = "the cluster writes format version " + upgrade.get("format_version");
        return switch (upgrade.get("state").stringValue()) {
            case "rolling" -> format + "; some nodes run a release with newer formats, and can still go back";
            case "ready" -> format + "; all nodes speak a newer one, and can go back until: clickledger upgrade finish";
            default -> format + "; no upgrade is under way";
        };
    }

    private static void print(JsonNode upgrade, Output output) {
        output.line("%s", summary(upgrade));
        output.line(NODE_ROW, "node", "release", "newest format");
        for (JsonNode node : upgrade.get("nodes")) {
            JsonNode newest = node.get("newest_format");
            output.line(NODE_ROW, node.get("id"), node.get("release").stringValue("-"), newest.isNull() ? "-" : newest);
        }
    }
}
