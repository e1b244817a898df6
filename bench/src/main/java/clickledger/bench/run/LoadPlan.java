package clickledger.bench.run;

import clickledger.bench.traffic.Population;
import clickledger.bench.traffic.RequestShape;
import clickledger.bench.traffic.Schedule;
import clickledger.bench.traffic.TrafficFormat;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to send and how.
 *
 * @param seed by default the lowest whose advertisers the cluster doesn't know yet
 * @param start the event time of the first attempt; by default now, or on a manual clock the next start of a period
 * @param checkedAdvertisers how many advertisers' totals to compare afterwards; 0 skips all checks
 */
public record LoadPlan(
        @Nullable Long seed,
        @Nullable Instant start,
        Population population,
        Schedule schedule,
        List<Long> voidDelaysMs,
        Sending sending,
        double readsPerSecond,
        int checkedAdvertisers) {

    /** Part {@code part} of {@code parts}, from 0, sends that share of the requests. Part 0 also does all the rest. */
    public record Sending(
            TrafficFormat format,
            RequestShape shape,
            boolean routing,
            boolean packed,
            int senders,
            int threads,
            int part,
            int parts) {
        public Sending {
            if (senders < 1 || threads < 1 || part < 0 || part >= parts) {
                throw new IllegalArgumentException("senders, threads and parts are counted from 1");
            }
        }
    }
}
