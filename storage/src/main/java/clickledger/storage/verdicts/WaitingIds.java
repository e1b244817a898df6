package clickledger.storage.verdicts;

import clickledger.core.clicks.ClickRules;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/**
 * Fingerprints of the ids for which a void began to wait today or yesterday. They are counted, because ids may share
 * one. A restart may count a wait that has ended, which costs a read and nothing else.
 */
final class WaitingIds {
    private Int2IntOpenHashMap today = newDay();
    private Int2IntOpenHashMap yesterday = newDay();
    private long day;

    static int fingerprint(long hash) {
        return (int) hash;
    }

    void add(int fingerprint, long sinceMs) {
        advanceTo(sinceMs);
        long age = day - dayOf(sinceMs);
        if (age <= 1) {
            (age == 0 ? today : yesterday).addTo(fingerprint, 1);
        }
    }

    /** Ends a wait that was added, and is at most a day old. */
    void remove(int fingerprint, long sinceMs) {
        Int2IntOpenHashMap ofItsDay = dayOf(sinceMs) == day ? today : yesterday;
        if (ofItsDay.addTo(fingerprint, -1) <= 1) {
            ofItsDay.remove(fingerprint);
        }
    }

    boolean anyAt(long stampMs) {
        advanceTo(stampMs);
        return !today.isEmpty() || !yesterday.isEmpty();
    }

    boolean contains(int fingerprint) {
        return today.containsKey(fingerprint) || yesterday.containsKey(fingerprint);
    }

    private void advanceTo(long stampMs) {
        long days = dayOf(stampMs) - day;
        if (days > 0) {
            yesterday = days == 1 ? today : newDay();
            today = newDay();
            day += days;
        }
    }

    /** Sparse, since every click probes it, and a probe that meets an empty slot is one that can be predicted. */
    private static Int2IntOpenHashMap newDay() {
        return new Int2IntOpenHashMap(256, 0.5f);
    }

    private static long dayOf(long stampMs) {
        return Math.floorDiv(stampMs, ClickRules.VOID_WAIT_MS);
    }
}
