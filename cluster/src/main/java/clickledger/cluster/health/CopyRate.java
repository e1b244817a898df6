package clickledger.cluster.health;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the rate at which a node can copy files without making clicks wait. The rate rises while it is used and no queue forms, and
 * falls once one does: on a link, at a disk or for a core, here or on a peer. Rounds of evidence go in. It has no thread or clock.
 */
final class CopyRate {
    /** A copy must gain on the new files, or a replica would never catch up. A peak of 250,000 clicks a second makes 10 MB. */
    static final long LEAST_BYTES_PER_SECOND = 48 << 20;

    static final long FIRST_BYTES_PER_SECOND = 128 << 20;

    private static final double RISE = 1.2;
    private static final double FALL = 0.7;

    /** On shared hosts, one of a dozen times is late in every third round. That only stops the rise. */
    private static final int LATE_ROUNDS_OF_A_QUEUE = 2;

    /** What a time may exceed one and a half times its usual by. */
    private static final long SLACK_MS = 5;

    /** The share of the way that a usual time goes to a new one in each round. */
    private static final double DRIFT = 0.1;

    /** To a longer one, which the copies may have caused. With none, a lasting change would hold them back for good. */
    private static final double DRIFT_WHILE_COPYING = 0.005;

    /**
     * One node's round.
     *
     * @param linkMs the shortest round trip to it, which only a standing queue lengthens
     * @param coreWaitMs how long 10 ms of its loop's work wait for a core
     */
    record Waits(long linkMs, long diskMs, long coreWaitMs) {}

    private static final class Usual {
        private double ms;
        private int lateRounds;

        Usual(long firstMs) {
            ms = (double) firstMs;
        }

        /** Gives for how many rounds in a row it has been exceeded. */
        int take(long tookMs, boolean copies) {
            lateRounds = tookMs > 1.5 * ms + SLACK_MS ? lateRounds + 1 : 0;
            ms += (copies && tookMs > ms ? DRIFT_WHILE_COPYING : DRIFT) * (tookMs - ms);
            return lateRounds;
        }
    }

    private record UsualWaits(Usual link, Usual disk, Usual core) {
        /** A node may first be seen while others copy from it, so long waits prove nothing then. A link may be of any length. */
        UsualWaits(Waits first) {
            this(new Usual(first.linkMs()), new Usual(SLACK_MS), new Usual(SLACK_MS));
        }

        int take(Waits waits, boolean copies) {
            return Math.max(
                    link.take(waits.linkMs(), copies),
                    Math.max(disk.take(waits.diskMs(), copies), core.take(waits.coreWaitMs(), copies)));
        }
    }

    private final long mostBytesPerSecond;
    private final Map<Integer, UsualWaits> usual = new HashMap<>();
    private long bytesPerSecond = FIRST_BYTES_PER_SECOND;

    CopyRate(long mostBytesPerSecond) {
        this.mostBytesPerSecond = mostBytesPerSecond;
    }

    long bytesPerSecond() {
        return Math.min(bytesPerSecond, mostBytesPerSecond);
    }

    void take(Map<Integer, Waits> byNode, long copiedBytesPerSecond) {
        boolean copies = copiedBytesPerSecond >= LEAST_BYTES_PER_SECOND / 2;
        int lateRounds = 0;
        usual.keySet().retainAll(byNode.keySet());
        for (Map.Entry<Integer, Waits> node : byNode.entrySet()) {
            UsualWaits known = usual.computeIfAbsent(node.getKey(), _ -> new UsualWaits(node.getValue()));
            lateRounds = Math.max(lateRounds, known.take(node.getValue(), copies));
        }
        if (!copies) {
            // What was free an hour ago may not be now.
            bytesPerSecond += (long) (DRIFT * (FIRST_BYTES_PER_SECOND - bytesPerSecond));
        } else if (lateRounds >= LATE_ROUNDS_OF_A_QUEUE) {
            bytesPerSecond =
                    Math.max(LEAST_BYTES_PER_SECOND, (long) (FALL * Math.min(bytesPerSecond, copiedBytesPerSecond)));
        } else if (lateRounds == 0 && copiedBytesPerSecond >= bytesPerSecond / 2) {
            bytesPerSecond = (long) (RISE * bytesPerSecond());
        }
    }
}
