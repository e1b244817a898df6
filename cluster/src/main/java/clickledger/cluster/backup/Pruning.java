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

    /** When a snapshot was taken. */
    record Taken(long timeMs, long leaptMs) {
        /** A time that no leap moves, and so no wrong clock. */
        long runMs() {
            return timeMs - leaptMs;
        }
    }

    private Pruning() {}

    /** The snapshots are in order, oldest first. */
    static boolean keeps(List<Taken> snapshots, int index, int newest) {
        if (index >= snapshots.size() - newest) {
            return true;
        }
        Taken snapshot = snapshots.get(index);
        return snapshots.get(index + 1).leaptMs() - snapshot.leaptMs() > ClickRules.MAX_AHEAD_MS
                && snapshots.getLast().runMs() - snapshot.runMs() < KEPT_AFTER_A_LEAP_MS;
    }
}
