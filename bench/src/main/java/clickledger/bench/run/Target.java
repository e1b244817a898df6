package clickledger.bench.run;

import clickledger.bench.check.Billing;
import clickledger.bench.traffic.Numbering;
import clickledger.bench.traffic.Traffic;
import clickledger.client.ApiException;
import clickledger.client.ClickLedgerClient;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster under load: its settings, its clock, and waiting for it to catch up. */
public final class Target {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration SEAL_PATIENCE = Duration.ofMinutes(30);
    private static final long POLL_NS = 100_000_000;

    private final ClickLedgerClient client;
    private final JsonNode settings;

    public Target(ClickLedgerClient client) {
        this(client, client.get("/v1/status"));
    }

    private Target(ClickLedgerClient client, JsonNode settings) {
        this.client = client;
        this.settings = settings;
    }

    Target through(ClickLedgerClient other) {
        return new Target(other, settings);
    }

    public boolean manualClock() {
        return settings.required("manual_clock").asBoolean();
    }

    public int clickShards() {
        return settings.required("click_shards").asInt();
    }

    ClickLedgerClient client() {
        return client;
    }

    Billing billing() {
        JsonNode billing = settings.required("billing");
        return new Billing(
                ZoneId.of(billing.required("zone").asString()),
                Duration.ofMillis(billing.required("grace_ms").asLong()));
    }

    /** A status has no time while the shard that tells it is out of reach. */
    long nowMs() {
        AtomicLong nowMs = new AtomicLong();
        await("the cluster time", PATIENCE, () -> {
            JsonNode now = client.get("/v1/status").path("now");
            if (!now.isString()) {
                return "the status has none";
            }
            nowMs.set(timeMs(now));
            return null;
        });
        return nowMs.get();
    }

    /** Empty while the cluster can't say. */
    OptionalLong watermarkLagMs() {
        try {
            JsonNode status = client.get("/v1/status");
            JsonNode watermark = status.path("watermark");
            JsonNode now = status.path("now");
            return watermark.isString() && now.isString()
                    ? OptionalLong.of(Math.max(0, timeMs(now) - timeMs(watermark)))
                    : OptionalLong.empty();
        } catch (ApiException unavailable) {
            return OptionalLong.empty();
        }
    }

    long unusedSeed() {
        return LongStream.rangeClosed(1, Traffic.MAX_SEED)
                .filter(seed -> Arrays.stream(Numbering.values())
                        .map(numbering -> Traffic.firstAdvertiserId(seed, numbering))
                        .allMatch(id -> client.get("/v1/advertisers/" + id + "/ledger?limit=1")
                                .required("entries")
                                .isEmpty()))
                .findFirst()
                .orElseThrow();
    }

    void setClock(long epochMs) {
        Object body = Map.of("now", epochMs);
        await("the clock to reach " + Instant.ofEpochMilli(epochMs), PATIENCE, () -> {
            client.post("/v1/clock", body);
            return null;
        });
    }

    /** Waits until the dashboards include everything that has been confirmed. */
    void awaitCounted() {
        long nowMs = nowMs();
        if (manualClock()) {
            setClock(nowMs + 1);
        }
        // On the real clock, a shard's stamps may run up to 2 s ahead of the node that was asked.
        long neededMs = nowMs + (manualClock() ? 1 : 2_000);
        await("the watermark to reach " + Instant.ofEpochMilli(neededMs), PATIENCE, () -> {
            JsonNode watermark = client.get("/v1/status").path("watermark");
            return watermark.isString() && timeMs(watermark) >= neededMs ? null : "it is " + watermark;
        });
    }

    /** Moves the manual clock to the cut of a period, and waits until it is sealed, and so all before it. */
    void seal(LocalDate last) {
        setClock(Math.max(nowMs(), billing().cutMs(last)));
        await("period " + last + " to be sealed", SEAL_PATIENCE, () -> {
            JsonNode period = client.get("/v1/periods/" + last);
            String state = period.required("state").asString();
            return state.equals("sealed") ? null : "it is " + state + ", waiting for " + period.path("waiting_for");
        });
    }

    /** Repeats a step until it no longer names an obstacle. Failures that a cluster recovers from are obstacles. */
    private static void await(String what, Duration limit, Supplier<@Nullable String> step) {
        long deadlineNs = System.nanoTime() + limit.toNanos();
        while (true) {
            String obstacle;
            try {
                obstacle = step.get();
            } catch (ApiException e) {
                if (e.status() != 0 && e.status() < 500) {
                    throw e;
                }
                obstacle = e.getMessage();
            }
            if (obstacle == null) {
                return;
            }
            if (System.nanoTime() - deadlineNs > 0) {
                throw new LoadException("waited " + limit.toMinutes() + " min for " + what + ": " + obstacle);
            }
            Pace.sleepUntil(System.nanoTime() + POLL_NS);
        }
    }

    private static long timeMs(JsonNode time) {
        return Instant.parse(time.asString()).toEpochMilli();
    }
}
