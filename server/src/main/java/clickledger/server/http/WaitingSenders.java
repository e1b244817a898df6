package clickledger.server.http;

/**
 * Finds out whether senders wait for each answer before they write again. The long beat would halve their rate, while it costs all others
 * a few milliseconds and saves half of the rounds. So once a minute it compares a second of each beat. All nodes do so at the same time,
 * since a leader makes as many entries as its quickest gateway makes rounds.
 */
final class WaitingSenders {
    private static final long TRIAL_MS = 1000;
    private static final long TRIALS_APART_MS = 60_000;

    /** Of the short beat's rate. Senders that wait get little over half. */
    private static final double LEAST_SHARE = 0.75;

    private enum State {
        TRYING_SHORT,
        TRYING_LONG,
        WAITING,
        NOT_WAITING
    }

    private State state = State.TRYING_SHORT;
    private long sinceMs;
    private long lastMs;
    private long writes;
    private double shortRate;

    /** Takes the writes of a round. After a second with no beat the senders may be others. */
    void wrote(int more, long wallMs) {
        writes += more;
        long tookMs = wallMs - sinceMs;
        boolean afterLull = Math.abs(wallMs - lastMs) > TRIAL_MS;
        lastMs = wallMs;
        if (afterLull || wallMs / TRIALS_APART_MS != sinceMs / TRIALS_APART_MS) {
            enter(State.TRYING_SHORT, wallMs);
        } else if (tookMs >= TRIAL_MS && state == State.TRYING_SHORT) {
            shortRate = (double) writes / tookMs;
            enter(State.TRYING_LONG, wallMs);
        } else if (tookMs >= TRIAL_MS && state == State.TRYING_LONG) {
            enter(writes < LEAST_SHARE * shortRate * tookMs ? State.WAITING : State.NOT_WAITING, wallMs);
        }
    }

    boolean needShortBeat() {
        return state == State.TRYING_SHORT || state == State.WAITING;
    }

    private void enter(State next, long wallMs) {
        state = next;
        sinceMs = wallMs;
        writes = 0;
    }
}
