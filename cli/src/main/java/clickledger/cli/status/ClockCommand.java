package clickledger.cli.status;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.Output;
import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

@Command(name = "clock", description = "Compare the cluster time with the machines' clocks, or confirm their leap.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClockCommand implements Callable<Integer> {
    private static final long SAME_WITHIN_MS = 2000;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Option(
            names = "--confirm",
            paramLabel = "TIME",
            description = "The true time, to within 5 min, or a step on the way there.")
    private @Nullable String confirm;

    @Override
    public Integer call() throws IOException {
        try (ClickLedgerClient client = cluster.client().open()) {
            output.report(
                    confirm == null
                            ? client.get("/v1/clock")
                            : client.postRepeatable("/v1/clock/confirm", Map.of("now", confirm)),
                    this::describe);
        }
        return 0;
    }

    private void describe(JsonNode clock) {
        String wallClock = clock.required("wall_clock").stringValue();
        output.line("cluster time      %s", clock.path("now").stringValue("not known to this node yet"));
        output.line("machines' clocks  %s", wallClock);
        if (Math.abs(clock.required("lag_ms").longValue()) > SAME_WITHIN_MS) {
            output.line("Check the machines' time against a source that they don't use. If it is wrong, set it right.");
            String step = clock.path("next_step").stringValue(null);
            if (step == null) {
                output.line("If it is right, add: --confirm %s", wallClock);
            } else {
                output.line(
                        "If it is right, wait until all senders are through or get retry, and add: --confirm %s", step);
                output.line(
                        "Repeat that until no lag is left. If no sender has a backlog, add: --confirm %s", wallClock);
            }
            output.line("A leap forward seals the days that it passes, and that can't be undone.");
        }
    }
}
