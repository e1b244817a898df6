package clickledger.bench.run;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A summary of measured times. */
public record Percentiles(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    /** Null if nothing was measured. */
    static @Nullable Percentiles ofMicros(Histogram micros) {
        return micros.getTotalCount() == 0
                ? null
                : new Percentiles(
                        micros.getTotalCount(),
                        micros.getValueAtPercentile(50) / 1e3,
                        micros.getValueAtPercentile(99) / 1e3,
                        micros.getValueAtPercentile(99.9) / 1e3,
                        micros.getMaxValue() / 1e3);
    }
}
