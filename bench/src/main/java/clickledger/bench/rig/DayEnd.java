package clickledger.bench.rig;

import clickledger.cli.api.ClusterOptions;
import clickledger.cli.api.DurationConverter;
import clickledger.cli.api.Output;
import clickledger.cli.local.Polling;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import clickledger.cluster.config.Setting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Ends a billing day during a benchmark on the real clock, by choosing the time zone in which it is nearly midnight. */
final class DayEnd {
    private static final Duration SEAL_LIMIT = Duration.ofMinutes(30);
    private static final int DAY_SECONDS = 86_400;

    @Option(
            names = "--seal-after",
            paramLabel = "DURATION",
            converter = DurationConverter.class,
            description =
                    "End a billing day, with no grace, this long after the nodes are started. Waits up to a minute first.")
    @Nullable
    Duration after;

    private @Nullable Instant cut;

    /** Adds the settings, and returns when the nodes should be started: a zone's offset is in whole minutes. */
    void arrange(Map<String, String> settings) {
        if (after == null) {
            return;
        }
        Instant midnight = Instant.now().plus(after).plusSeconds(60).truncatedTo(ChronoUnit.MINUTES);
        cut = midnight;
        settings.put(Setting.BILLING_ZONE.name(), zoneOf(midnight).getId());
        settings.put(Setting.BILLING_GRACE.name(), "0s");
        Instant start = midnight.minus(after);
        Polling.until(Duration.ofMinutes(1), () -> Instant.now().isAfter(start));
    }

    /** Completes once the day is sealed, and says how long that took. */
    CompletableFuture<?> watch(ClusterOptions address, Output output) {
        Instant midnight = cut;
        if (midnight == null) {
            return CompletableFuture.completedFuture(null);
        }
        LocalDate day = LocalDate.ofInstant(midnight, zoneOf(midnight)).minusDays(1);
        return CompletableFuture.runAsync(
                () -> {
                    output.progress("period %s ends", day);
                    try (ClickLedgerClient client = address.client().open()) {
                        if (!Polling.until(SEAL_LIMIT, () -> isSealed(client, day))) {
                            throw new IllegalStateException("period " + day + " was not sealed");
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    output.progress(
                            "period %s sealed %.1f s after its cut",
                            day, Duration.between(midnight, Instant.now()).toMillis() / 1000.0);
                },
                NodeFault.after(Duration.between(Instant.now(), midnight)));
    }

    /** The zone in which this is midnight. */
    private static ZoneOffset zoneOf(Instant midnight) {
        return ZoneOffset.ofTotalSeconds(
                Math.floorMod(DAY_SECONDS / 2 - midnight.getEpochSecond(), DAY_SECONDS) - DAY_SECONDS / 2);
    }

    private static boolean isSealed(ClickLedgerClient client, LocalDate day) {
        try {
            return client.get("/v1/periods/" + day).required("state").asString().equals("sealed");
        } catch (ApiException _) {
            return false;
        }
    }
}
