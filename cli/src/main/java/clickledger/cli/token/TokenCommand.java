package clickledger.cli.token;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.cli.node.AdminFolder;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.ClusterDefinition;
import clickledger.core.tokens.Role;
import clickledger.server.admin.auth.ReplacedAdmins;
import clickledger.server.admin.auth.TokenRoutes;
import clickledger.server.http.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** {@code clickledger token}. All but {@code reset-admin} need an operator's token themselves. */
@Command(name = "token", description = "Create, list and revoke tokens.")
public final class TokenCommand {
    private static final String ROW = "%-24s %-11s %-20s %-25s %-25s %s";

    @Command(name = "create", description = "Create a token, and print its secret, which is shown only this once.")
    void create(
            @Parameters(paramLabel = "NAME", description = "Names the token in verdicts and logs; never used twice.")
                    String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description =
                                    "ingest, advertiser, fraud, finance, credits, budgets, spend, backup or operator.")
                    Role role,
            @Option(names = "--advertiser", paramLabel = "ID", description = "For the role advertiser: whose data.")
                    @Nullable
                    String advertiser,
            @Option(
                            names = "--expires",
                            paramLabel = "DURATION|TIME",
                            description =
                                    "When it stops working, such as 90d or 2027-06-30T00:00:00Z (default: never).")
                    @Nullable
                    String expires,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        Map<String, String> request = new HashMap<>(Map.of("name", name, "role", Values.nameOf(role)));
        if (advertiser != null) {
            request.put("advertiser_id", advertiser);
        }
        if (expires != null) {
            request.put("expires_at", timeOf(expires));
        }
        try (ClickLedgerClient client = cluster.client().open()) {
            JsonNode created =
                    expires == null ? client.post("/v1/tokens", request) : client.post("/v1/expiring-tokens", request);
            output.report(created, _ -> output.line("%s", created.get("token").stringValue()));
            warnOfUnreached(created, output);
        }
    }

    @Command(name = "list", description = "List the tokens, revoked ones too.")
    void list(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            List<JsonNode> tokens = client.list("/v1/tokens", "tokens").toList();
            output.report(Map.of("tokens", tokens), _ -> {
                output.line(ROW, "name", "role", "advertiser", "created", "expires", "revoked");
                for (JsonNode token : tokens) {
                    output.line(
                            ROW,
                            token.get("name").stringValue(),
                            token.get("role").stringValue(),
                            orDash(token.get("advertiser_id")),
                            token.get("created_at").stringValue(),
                            orDash(token.path("expires_at")),
                            whyRefused(token));
                }
            });
        }
    }

    @Command(name = "revoke", description = "Revoke a token for good.")
    void revoke(
            @Parameters(paramLabel = "NAME", description = "The token's name, not its secret.") String name,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        // Checked here too, so that a secret given by mistake never gets into a URL.
        String path = "/v1/tokens/" + TokenRoutes.checkedName(name);
        try (ClickLedgerClient client = cluster.client().open()) {
            boolean isOwn = client.get("/v1/whoami").required("name").asString().equals(name);
            try {
                JsonNode revoked = client.delete(path);
                output.report(revoked, _ -> output.line("revoked %s", name));
                warnOfUnreached(revoked, output);
            } catch (ApiException refused) {
                // A try whose answer was lost has revoked the token with which the next was sent.
                if (!isOwn || !"unauthorized".equals(refused.code())) {
                    throw refused;
                }
                output.report(Map.of("name", name), _ -> output.line("revoked %s", name));
                output.progress("the answer was lost, so some nodes may have yet to learn of this");
            }
        }
    }

    @Command(
            name = "accept",
            description =
                    "After a restore: let the backup's tokens work again. First revoke any that were revoked after it.")
    void accept(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            JsonNode accepted = client.postRepeatable("/v1/restored-tokens/accept", Map.of());
            output.report(accepted, _ -> output.line("no token is suspended any more"));
            warnOfUnreached(accepted, output);
        }
    }

    @Command(
            name = "reset-admin",
            description = "Replace a lost admin token. It needs no token, but each node's configuration.")
    void resetAdmin(
            @Option(
                            names = "--dir",
                            required = true,
                            paramLabel = "DIR",
                            description = "The admin folder, or a local cluster's.")
                    Path directory,
            @Mixin Output output)
            throws IOException {
        Path token = AdminToken.reset(directory);
        output.report(Map.of("token_file", token.toString()), _ -> output.line("%s holds the new admin token.", token));
        if (AdminFolder.isOne(directory)) {
            output.progress(
                    "Copy %s and %s into each node's configuration folder, and restart the nodes one at a time.",
                    directory.resolve(ClusterDefinition.FILE), directory.resolve(ReplacedAdmins.FILE));
        }
        output.progress("A node takes the new token once it is restarted. See docs/runbooks.md#a-lost-admin-token");
    }

    /** A time is left for the node to check. */
    private static String timeOf(String expires) {
        return expires.matches("(\\d{1,9}[dhms])+")
                ? Instant.now().plus(new DurationConverter().convert(expires)).toString()
                : expires;
    }

    private static String whyRefused(JsonNode token) {
        if (token.hasNonNull("revoked_at")) {
            return token.get("revoked_at").stringValue();
        }
        return Stream.of("expired", "suspended")
                .filter(flag -> token.path(flag).asBoolean(false))
                .findFirst()
                .orElse("-");
    }

    private static void warnOfUnreached(JsonNode change, Output output) {
        JsonNode nodes = change.get("unreached_nodes");
        if (!nodes.isEmpty()) {
            output.progress(
                    "nodes %s, or their former machines, did not answer; they will learn of this once they reach the others",
                    nodes);
        }
    }

    private static String orDash(JsonNode text) {
        return text.isString() ? text.stringValue() : "-";
    }
}
