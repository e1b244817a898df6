package clickledger.bench.run;

import clickledger.bench.traffic.Stretch;
import clickledger.bench.traffic.Traffic;
import clickledger.client.http.Callbacks;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Reads dashboards at a fixed rate, open loop. An ad is looked at as often as it is clicked. */
final class Dashboards {
    private static final long MINUTE_MS = 60_000;
    private static final long HOUR_MS = 60 * MINUTE_MS;
    private static final long DAY_MS = 24 * HOUR_MS;
    private static final int MAX_UNANSWERED = 10_000;

    private final Origin origin;
    private final Traffic traffic;
    private final Meter meter;
    private final LongSupplier offsetMs;
    private final Semaphore unanswered = new Semaphore(MAX_UNANSWERED);

    Dashboards(Origin origin, Traffic traffic, Meter meter, LongSupplier offsetMs) {
        this.origin = origin;
        this.traffic = traffic;
        this.meter = meter;
        this.offsetMs = offsetMs;
    }

    void read(double perSecond, long startNs, BooleanSupplier goOn) {
        for (long number = 0; goOn.getAsBoolean(); number++) {
            long dueNs = startNs + (long) (number * 1e9 / perSecond);
            Pace.sleepUntilTick(dueNs);
            long nowOffsetMs = offsetMs.getAsLong();
            Stretch stretch = traffic.schedule().stretchAt(nowOffsetMs);
            unanswered.acquireUninterruptibly();
            Callbacks.whenDone(
                    origin.reader().getAsync(path(number, stretch, traffic.startMs() + nowOffsetMs)), (_, failure) -> {
                        if (failure == null) {
                            meter.at(
                                    origin,
                                    into -> into.time(stretch.phase(), Meter.Timing.READ, System.nanoTime() - dueNs));
                        } else {
                            meter.at(origin, into -> into.readFailed(stretch.phase()));
                        }
                        unanswered.release();
                    });
        }
        unanswered.acquireUninterruptibly(MAX_UNANSWERED);
    }

    /** Of ten reads, five chart an ad's last hour, three its advertiser's, one the day by hours and one the top ads. */
    private String path(long number, Stretch stretch, long nowMs) {
        int ad = traffic.ad(number, stretch.mix());
        String advertiser =
                "/v1/advertisers/" + traffic.advertiserId(traffic.population().ownerOf(ad));
        String lastHour = range(nowMs, MINUTE_MS, HOUR_MS);
        String lastDay = range(nowMs, HOUR_MS, DAY_MS);
        return switch ((int) (number % 10)) {
            case 0 -> advertiser + "/ads?limit=20&" + lastDay;
            case 1 -> advertiser + "/counts?step=hour&" + lastDay;
            case 2, 3, 4 -> advertiser + "/counts?" + lastHour;
            default -> advertiser + "/ads/" + traffic.adId(ad) + "/counts?" + lastHour;
        };
    }

    private static String range(long nowMs, long stepMs, long lengthMs) {
        long toMs = (nowMs / stepMs + 1) * stepMs;
        return "from=" + (toMs - lengthMs) + "&to=" + toMs;
    }
}
