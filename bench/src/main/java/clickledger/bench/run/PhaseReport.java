package clickledger.bench.run;

import org.jspecify.annotations.Nullable;

/**
 * The measurements of one phase of a run. A time that was not measured is null.
 *
 * @param seconds real time
 * @param confirmed attempts confirmed during the phase, whenever they were due
 * @param backlog attempts that were due but not confirmed when it ended
 * @param confirmation from when a request was due until its last attempt was confirmed
 * @param refusedAttempts in requests that were answered 429, as often as they were
 * @param takenTries from sending one HTTP request of attempts until its 200
 * @param refusedTries the same, until a 429
 * @param longestGapMs the longest time in which a request was due and none was completed
 * @param freshness from when a probe click was sent until a dashboard showed it
 * @param reads from when a dashboard read was due until it was answered
 */
public record PhaseReport(
        String phase,
        double seconds,
        long confirmed,
        long backlog,
        long verdicts,
        long resentRequests,
        @Nullable Percentiles confirmation,
        long refusedAttempts,
        @Nullable Percentiles takenTries,
        @Nullable Percentiles refusedTries,
        double longestGapMs,
        @Nullable Percentiles verdictConfirmation,
        @Nullable Percentiles freshness,
        @Nullable Percentiles watermarkLag,
        @Nullable Percentiles reads,
        long failedReads) {

    public double confirmedPerSecond() {
        return confirmed / seconds;
    }
}
