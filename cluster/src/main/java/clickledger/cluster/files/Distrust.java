package clickledger.cluster.files;

/** How much a start reads through. A second damaged file soon after the first has many read, rather than found one restart at a time. */
final class Distrust {
    private static final long LASTS_MS = 600_000;

    enum Reads {
        SUSPECTS,
        RECENT_FILES,
        /** That keeps an old replica out for weeks, so only one that stops again after an old file does it. */
        ALL_FILES
    }

    private long untilMs = Long.MIN_VALUE;
    private boolean stoppedForOldFile;

    Reads atStart(boolean hasSuspects, long nowMs) {
        boolean isRepeated = hasSuspects && nowMs < untilMs;
        stoppedForOldFile &= isRepeated;
        return stoppedForOldFile ? Reads.ALL_FILES : isRepeated ? Reads.RECENT_FILES : Reads.SUSPECTS;
    }

    void metDamage(long nowMs) {
        untilMs = nowMs + LASTS_MS;
    }

    boolean hasMetDamageLately(long nowMs) {
        return nowMs < untilMs;
    }

    void stoppedForOldFile() {
        stoppedForOldFile = true;
    }
}
