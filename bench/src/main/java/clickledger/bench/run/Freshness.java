package clickledger.bench.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import clickledger.bench.traffic.Idle;
import clickledger.bench.traffic.Stretch;
import clickledger.bench.traffic.Traffic;
import clickledger.client.ApiException;
import clickledger.client.Click;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Times how long clicks take to reach a dashboard, without relying on the watermark that the cluster claims.
 *
 * <p>It sends probe clicks, each for an ad of its own, and polls for them. They belong to advertisers that get no other
 * traffic, and several of those, so that they fall on different ledger shards.
 */
final class Freshness {
    private static final int ADVERTISERS = 8;
    private static final int FIRST_ADVERTISER = 999_000;
    private static final long POLL_NS = 200_000_000;
    private static final int POLLS_PER_PROBE = 5;
    private static final long GIVE_UP_NS = 120_000_000_000L;
    private static final long MINUTE_MS = 60_000;

    private final Target target;
    private final Origin origin;
    private final Traffic traffic;
    private final Meter meter;
    private final LongSupplier offsetMs;
    private final BooleanSupplier sending;
    private final LoadSender sender;

    private record Probe(String phase, long sentNs, String path) {}

    Freshness(
            Target target,
            Origin origin,
            Traffic traffic,
            Meter meter,
            LoadSender sender,
            LongSupplier offsetMs,
            BooleanSupplier sending) {
        this.target = target;
        this.origin = origin;
        this.traffic = traffic;
        this.meter = meter;
        this.sender = sender;
        this.offsetMs = offsetMs;
        this.sending = sending;
    }

    void start(Crew crew, long startNs) {
        for (int i = 0; i < ADVERTISERS; i++) {
            long advertiserId = traffic.advertiserId(FIRST_ADVERTISER + i);
            long firstNs = startNs + POLL_NS * POLLS_PER_PROBE * i / ADVERTISERS;
            crew.start("freshness-" + i, origin, () -> probe(advertiserId, firstNs));
        }
        crew.start("watermark", origin, () -> watchWatermark(startNs));
    }

    private void probe(long advertiserId, long firstNs) {
        Queue<Probe> unseen = new ArrayDeque<>();
        for (long poll = 0; !sender.failed() && (sending.getAsBoolean() || !unseen.isEmpty()); poll++) {
            long dueNs = firstNs + poll * POLL_NS;
            Pace.sleepUntil(dueNs);
            while (!unseen.isEmpty() && isShownOrGivenUp(unseen.element())) {
                Probe seen = unseen.remove();
                meter.at(
                        origin, into -> into.time(seen.phase, Meter.Timing.FRESHNESS, System.nanoTime() - seen.sentNs));
            }
            if (poll % POLLS_PER_PROBE == 0 && sending.getAsBoolean()) {
                unseen.add(send(advertiserId));
            }
        }
    }

    private Probe send(long advertiserId) {
        Stretch stretch = traffic.schedule().stretchAt(offsetMs.getAsLong());
        Instant now = Instant.now();
        // Unlike the traffic, a probe must be new even in a replay.
        long adId = now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
        String id = outside(stretch.mix().idle(), "probe-" + advertiserId + "-" + adId + "-");
        Instant eventTime = target.manualClock() ? Instant.ofEpochMilli(traffic.startMs()) : now;
        long minuteMs = eventTime.toEpochMilli() / MINUTE_MS * MINUTE_MS;
        String range = "from=" + minuteMs + "&to=" + (minuteMs + MINUTE_MS);
        Probe probe = new Probe(
                stretch.phase(),
                System.nanoTime(),
                "/v1/advertisers/" + advertiserId + "/ads/" + adId + "/counts?" + range);
        sender.sendProbe(origin, new Click(id, advertiserId, adId, eventTime, 0, "freshness probe"));
        return probe;
    }

    private static String outside(Idle idle, String prefix) {
        for (int suffix = 0; ; suffix++) {
            byte[] id = (prefix + suffix).getBytes(US_ASCII);
            if (!idle.holds(id, 0, id.length)) {
                return prefix + suffix;
            }
        }
    }

    private boolean isShownOrGivenUp(Probe probe) {
        if (System.nanoTime() - probe.sentNs > GIVE_UP_NS) {
            return true;
        }
        try {
            return !target.client().get(probe.path).required("windows").isEmpty();
        } catch (ApiException unavailable) {
            return false;
        }
    }

    private void watchWatermark(long startNs) {
        Pace.sleepUntil(startNs);
        while (sending.getAsBoolean()) {
            String phase = traffic.schedule().stretchAt(offsetMs.getAsLong()).phase();
            target.watermarkLagMs().ifPresent(lagMs -> meter.at(origin, into -> into.watermarkLag(phase, lagMs)));
            Pace.sleepUntil(System.nanoTime() + 2 * POLL_NS);
        }
    }
}
