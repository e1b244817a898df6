package clickledger.cli.fraud;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger rules}. {@link VoidCommand} creates them. */
@Command(name = "rules", description = "List and retract fraud rules.")
public final class RulesCommand {
    @Command(name = "list", description = "List the rules, newest first.")
    void list(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            List<JsonNode> rules = client.list("/v1/rules", "rules").toList();
            output.report(
                    Map.of("rules", rules), _ -> rules.forEach(rule -> output.line("%s", RuleWatch.describe(rule))));
        }
    }

    @Command(name = "retract", description = "Stop a rule, and withdraw every void that it gave.")
    void retract(
            @Parameters(paramLabel = "RULE", description = "The rule's number.") long id,
            @Option(names = "--reason", paramLabel = "TEXT", description = "Why it is retracted. Only staff see it.")
                    @Nullable
                    String reason,
            @Option(
                            names = "--public-reason",
                            paramLabel = "TEXT",
                            description = "Why its clicks are billed again, for their advertisers.")
                    @Nullable
                    String publicReason,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException, InterruptedException {
        Map<String, @Nullable String> body = new HashMap<>();
        body.put("reason", reason);
        body.put("public_reason", publicReason);
        try (ClickLedgerClient client = cluster.client().open()) {
            new RuleWatch(client, output).follow(client.postRepeatable("/v1/rules/" + id + "/retract", body));
        }
    }
}
