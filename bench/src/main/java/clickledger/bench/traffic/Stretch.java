package clickledger.bench.traffic;

/**
 * A span of time with evenly spaced attempts.
 *
 * @param phase neighbouring stretches of one phase are reported together
 */
public record Stretch(String phase, long durationMs, double attemptsPerSecond, Mix mix) {
    public Stretch {
        if (durationMs <= 0 || !(attemptsPerSecond >= 0)) {
            throw new IllegalArgumentException("the duration and the rate must be positive");
        }
    }

    long attempts() {
        return Math.round(attemptsPerSecond * durationMs / 1000);
    }
}
