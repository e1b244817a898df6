package clickledger.storage.verdicts;

import clickledger.core.clicks.ClickRules;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Fingerprints of the ids for which a void began to wait today or yesterday. A fingerprint leaves only with its whole
 * day, because another id may share it.
 */
final class WaitingIds {
    private IntOpenHashSet today = new IntOpenHashSet();
    private IntOpenHashSet yesterday = new IntOpenHashSet();
    private long day;

    static int fingerprint(long hash) {
        return (int) hash;
    }

    void add(int fingerprint, long sinceMs) {
        advanceTo(sinceMs);
        long age = day - dayOf(sinceMs);
        if (age <= 1) {
            (age == 0 ? today : yesterday).add(fingerprint);
        }
    }

    boolean anyAt(long stampMs) {
        advanceTo(stampMs);
        return !today.isEmpty() || !yesterday.isEmpty();
    }

    boolean contains(int fingerprint) {
        return today.contains(fingerprint) || yesterday.contains(fingerprint);
    }

    private void advanceTo(long stampMs) {
        long days = dayOf(stampMs) - day;
        if (days > 0) {
            yesterday = days == 1 ? today : new IntOpenHashSet();
            today = new IntOpenHashSet();
            day += days;
        }
    }

    private static long dayOf(long stampMs) {
        return Math.floorDiv(stampMs, ClickRules.VOID_WAIT_MS);
    }
}
