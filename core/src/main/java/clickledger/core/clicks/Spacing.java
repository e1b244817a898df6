package clickledger.core.clicks;

import java.util.Arrays;

/**
 * Decides how soon a log entry may follow one that is in flight: when that one would be through if its majority were next door. So
 * nobody waits for distance, and busy cores or slow disks still make entries fewer and larger.
 */
final class Spacing {
    static final long NEVER = Long.MAX_VALUE;

    /** Waiting out a shorter round trip costs less than the further entries would. */
    private static final long LEAST_DISTANCE_MS = 3;

    /** Just under the gateways' short beat. */
    private static final long LEAST_GAP_MS = 4;

    /** Each entry in flight costs every new id a probe. */
    private static final int ENTRIES_A_ROUND_TRIP = 8;

    private static final int MAX_IN_FLIGHT = 2 * ENTRIES_A_ROUND_TRIP;

    /** What the last commits took beyond the round trip. */
    private final long[] workMs = new long[9];

    private int oldest;

    void committed(long tookMs, long roundTripMs) {
        workMs[oldest] = tookMs - roundTripMs;
        oldest = (oldest + 1) % workMs.length;
    }

    /** When the next may follow an entry that was proposed then, or {@link #NEVER}. */
    long nextMs(long proposedMs, long roundTripMs, int inFlight) {
        if (roundTripMs < LEAST_DISTANCE_MS || inFlight >= MAX_IN_FLIGHT) {
            return NEVER;
        }
        long[] sorted = workMs.clone();
        Arrays.sort(sorted);
        long usualMs = sorted[sorted.length / 2];
        return proposedMs + Math.max(Math.max(LEAST_GAP_MS, usualMs), Math.floorDiv(roundTripMs, ENTRIES_A_ROUND_TRIP));
    }
}
