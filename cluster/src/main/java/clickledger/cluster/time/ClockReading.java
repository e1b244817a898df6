package clickledger.cluster.time;

/**
 * What a node says of its clocks in each heartbeat.
 *
 * @param timeMs its cluster time; until it is {@link State#RUNNING}, only a lower bound
 * @param confirmations how often an operator has set the cluster time. A higher count overrules any time
 * @param leaptMs the sum of all forward leaps of the cluster time
 */
public record ClockReading(long wallMs, long timeMs, State state, long confirmations, long leaptMs, LeapWindow window) {
    /** How much a node knows of the cluster time. */
    public enum State {
        /** It has never had it. */
        UNSET,
        /** It has started again, and doesn't know for how long it was down. */
        STOPPED,
        RUNNING
    }

    ClockReading movedTo(long newWallMs, long newTimeMs) {
        return new ClockReading(newWallMs, newTimeMs, state, confirmations, leaptMs, window);
    }
}
