package clickledger.bench.run;

import clickledger.bench.check.CheckReport;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run. The same options with this seed and start send the same attempts again.
 *
 * @param clicks distinct clicks in the traffic, void ones too
 * @param sealSeconds on a manual clock, from the last cut until all was sealed
 * @param check null if nothing was compared
 */
public record LoadReport(
        long seed,
        Instant start,
        boolean manualClock,
        long clicks,
        Confirmed confirmed,
        List<PhaseReport> phases,
        List<Zone> zones,
        @Nullable Double sealSeconds,
        @Nullable CheckReport check) {

    /** What the senders and readers of one zone saw. */
    public record Zone(String name, List<PhaseReport> phases) {}

    /** What this process had confirmed. Duplicates are among the attempts. */
    public record Confirmed(long attempts, long duplicates, long verdicts) {}
}
