package clickledger.cli.status;

import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One look at the cluster: its health, if a node answered, and the first thing that is wrong. */
public record Look(@Nullable JsonNode health, @Nullable String problem) {
    private static final String UNFOUNDED =
            "not founded: a new cluster begins with clickledger found; for any other, see docs/runbooks.md#founded-twice";

    /** A late seal may wait for the very release that is being installed, so it must not hold up the next node's turn. */
    Look withoutLateSealAmidUpgrade() {
        boolean excused = health != null
                && problem != null
                && problem.startsWith("not sealing")
                && problem.contains("past its cut")
                && health.at("/upgrade/state").stringValue("").equals("rolling");
        return excused ? new Look(health, null) : this;
    }

    /** Nor must the buckets, since a change of a URL takes a restart of each node. Their checks come last. */
    Look withoutBuckets() {
        return problem != null && (problem.startsWith("not backup") || problem.startsWith("not offload"))
                ? new Look(health, null)
                : this;
    }

    public static Look at(ClickLedgerClient client) {
        try {
            JsonNode health = client.get("/v1/health");
            Optional<String> problem = health.get("checks")
                    .valueStream()
                    .filter(check -> !check.get("ok").booleanValue())
                    .map(check -> "not " + check.get("name").stringValue() + ": "
                            + check.at("/problems/0").stringValue())
                    .findFirst();
            return new Look(
                    health,
                    problem.map(first -> isUnfounded(client) ? UNFOUNDED : first)
                            .orElse(null));
        } catch (ApiException e) {
            // Waiting cures no wrong token.
            if (e.status() / 100 == 4) {
                throw e;
            }
            return new Look(null, (e.status() == 0 ? "no node answers: " : "no node can tell: ") + e.getMessage());
        }
    }

    private static boolean isUnfounded(ClickLedgerClient client) {
        try {
            return !client.get("/v1/founding").path("founded").asBoolean(true);
        } catch (ApiException _) {
            return false;
        }
    }
}
