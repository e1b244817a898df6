package clickledger.cli.backup;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(name = "gap", description = "Show what a restored cluster may lack, or accept that so that it seals again.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class GapCommand implements Callable<Integer> {
    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(names = "--accept", paramLabel = "TIME", description = "The time that this command has shown.")
    private @Nullable String accept;

    @Override
    public Integer call() throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            output.report(
                    accept == null
                            ? client.get("/v1/gap")
                            : client.postRepeatable("/v1/gap", Map.of("complete_through", accept)),
                    this::describe);
        }
        return 0;
    }

    private void describe(JsonNode gap) {
        String through = gap.required("complete_through").stringValue();
        output.line(
                "Restored from cluster %s. Clicks, verdicts and credits that it confirmed from %s on may be missing.",
                gap.required("old_cluster_id").stringValue(), through);
        List<String> superseded = gap.required("superseded_periods")
                .valueStream()
                .map(JsonNode::stringValue)
                .toList();
        output.line(
                "Invoices from %s on have the series %s, and supersede any of another series for the same period.",
                gap.required("first_period").stringValue(),
                gap.required("series").stringValue());
        output.line("The old cluster may have issued such invoices for %s.", String.join(", ", superseded));
        output.line(
                "If its time had leapt ahead, it may have for later days too. Withdraw all that it issued for %s or later.",
                gap.required("first_period").stringValue());
        String acceptedBy = gap.path("accepted_by").stringValue(null);
        if (acceptedBy == null) {
            output.line(
                    "Nothing is sealed until that is accepted. Have them sent again if you can, then add: --accept %s",
                    through);
        } else {
            output.line("That was accepted by %s.", acceptedBy);
        }
    }
}
