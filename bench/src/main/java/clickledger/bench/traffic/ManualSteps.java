package clickledger.bench.traffic;

/**
 * How a manual clock moves: it stands still while five minutes of traffic are sent, so every stamp is known beforehand.
 *
 * <p>It stands two minutes into the step. There, no click of the step's first minute is late yet, and none of its last
 * minute is too far in the future.
 */
public final class ManualSteps {
    public static final long STEP_MS = 300_000;

    private static final long STANDS_AT_MS = 120_000;

    private ManualSteps() {}

    /** The clock's offset while the items that are due at {@code dueMs} are sent. */
    public static long clockOffsetMs(long dueMs) {
        return dueMs / STEP_MS * STEP_MS + STANDS_AT_MS;
    }
}
