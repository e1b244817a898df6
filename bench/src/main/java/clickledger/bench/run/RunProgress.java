package clickledger.bench.run;

/**
 * Where a run stands. It is reported each second on the real clock, and after each step on a manual one.
 *
 * @param offsetMs how far the schedule has got
 * @param p99Ms of confirmation, since the last report
 */
public record RunProgress(
        String phase, long offsetMs, long durationMs, long confirmed, long backlog, double p99Ms, long watermarkLagMs) {

    /** What follows the sending, and reports no progress. */
    public enum Step {
        SEALING,
        CHECKING
    }

    /** Follows a run from its own thread, and so must be quick. */
    public interface Listener {
        /** Returns whether to go on. A run that is stopped still finishes its requests and checks what it sent. */
        boolean advanced(RunProgress progress);

        void began(Step step);
    }
}
