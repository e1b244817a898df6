package clickledger.cli.billing;

import clickledger.cli.api.Output;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.time.LocalDate;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Reads that add to what a command shows. While the cluster can't give one, the command says so and shows the rest. */
final class Extras {
    private Extras() {}

    /** Nothing if the period is not in the state that the read needs. */
    static Optional<JsonNode> read(ClickLedgerClient client, QueryString query, Output output) {
        try {
            return Optional.of(client.get(query.text()));
        } catch (ApiException refusal) {
            if (refusal.status() != 404 && refusal.status() != 409) {
                throw refusal;
            }
            output.progress("clickledger: left out: %s", String.valueOf(refusal.getMessage()));
            return Optional.empty();
        }
    }

    /** The oldest period that is not sealed. The status lacks it while the control shard is away. */
    static Optional<LocalDate> nextSeal(JsonNode status) {
        return Optional.ofNullable(status.path("next_seal").path("period").stringValue(null))
                .map(LocalDate::parse);
    }
}
