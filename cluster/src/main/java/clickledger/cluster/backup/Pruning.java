package clickledger.cluster.backup;

import clickledger.core.model.ClickRules;
import java.time.Duration;
import java.util.List;

/**
 * Chooses the snapshots that stay: the newest, and the last before each recent leap of the cluster time. If the leap
 * was a mistake, every later snapshot has sealed the future, and that one is the way back.
 */
final class Pruning {
    private static final long KEPT_AFTER_A_LEAP_MS = Duration.ofDays(30).toMillis();
    private static final int KEPT_DAYS = 3;

    /**
     * When a snapshot was taken.
     *
     * @param earliestMs by any clock. Nodes that have all lost their saved time leap without counting it
     */
    record Taken(long timeMs, long leaptMs, long earliestMs) {
        long day() {
            return Duration.ofMillis(earliestMs).toDays();
        }

        long aheadMs() {
            return timeMs - earliestMs;
        }

        /** A time that no leap moves, and so no wrong clock. */
        long runMs() {
            return timeMs - leaptMs;
        }
    }

    private Pruning() {}

    /** Continuous backups keep the newest for only minutes, and a restore beside them may take days. */
    static boolean endsRecentDay(List<Taken> snapshots, int index) {
        long day = snapshots.get(index).day();
        return index + 1 < snapshots.size()
                && snapshots.get(index + 1).day() > day
                && snapshots.getLast().day() - day <= KEPT_DAYS;
    }

    /** The snapshots are in order, oldest first. */
    static boolean keeps(List<Taken> snapshots, int index, int newest) {
        if (index >= snapshots.size() - newest) {
            return true;
        }
        Taken snapshot = snapshots.get(index);
        Taken next = snapshots.get(index + 1);
        Taken last = snapshots.getLast();
        long leapMs = Math.max(next.leaptMs() - snapshot.leaptMs(), next.aheadMs() - snapshot.aheadMs());
        long ageMs = Math.min(last.runMs() - snapshot.runMs(), last.earliestMs() - snapshot.earliestMs());
        return leapMs > ClickRules.MAX_AHEAD_MS && ageMs < KEPT_AFTER_A_LEAP_MS;
    }
}
