package clickledger.storage.verdicts;

import clickledger.core.model.ClickRules;
import java.util.BitSet;

/**
 * Fingerprints of the ids for which a void began to wait today or yesterday. A restart may count a wait that has ended, which costs a read and nothing else.
 */
final class WaitingIds {
    private WaitingDay today = new WaitingDay();
    private WaitingDay yesterday = new WaitingDay();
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

    /** Ends a wait that was added, and is at most a day old. */
    void remove(int fingerprint, long sinceMs) {
        (dayOf(sinceMs) == day ? today : yesterday).remove(fingerprint);
    }

    boolean anyAt(long stampMs) {
        advanceTo(stampMs);
        return !today.isEmpty() || !yesterday.isEmpty();
    }

    boolean contains(int fingerprint) {
        return today.contains(fingerprint) || yesterday.contains(fingerprint);
    }

    /** The places of those that it contains. */
    BitSet among(int[] fingerprints, int count) {
        BitSet places = new BitSet();
        today.mark(fingerprints, count, places);
        yesterday.mark(fingerprints, count, places);
        return places;
    }

    private void advanceTo(long stampMs) {
        long days = dayOf(stampMs) - day;
        if (days > 0) {
            yesterday = days == 1 ? today : new WaitingDay();
            today = new WaitingDay();
            day += days;
        }
    }

    private static long dayOf(long stampMs) {
        return Math.floorDiv(stampMs, ClickRules.VOID_WAIT_MS);
    }
}
