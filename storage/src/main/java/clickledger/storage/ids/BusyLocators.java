package clickledger.storage.ids;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Chooses the locators that are held in memory. A sweep of voids or a replay asks one segment after another for thousands of ids, and a read for each costs
 * far more than one of the whole file. Lookups that are spread over a day make no segment busy. On the loop only.
 */
final class BusyLocators {
    /** To read the entries of so many rows through costs as much as one lookup in the file. */
    private static final int ROWS_A_LOOKUP = 512;

    private static final int MIN_LOOKUPS = 256;

    // A round ends with either.
    private static final int ROUND_LOOKUPS = 1 << 15;
    private static final long ROUND_MS = 10_000;

    private static final class Use {
        int lookups;
        boolean isHeld;
    }

    private final LongSupplier budgetBytes;
    private final Map<Segment, Use> uses = new LinkedHashMap<>();
    private long heldBytes;
    private int roundLookups;
    private long roundBeganMs;

    BusyLocators(LongSupplier budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    void count(Segment segment, int lookups) {
        Use use = uses.computeIfAbsent(segment, _ -> new Use());
        use.lookups += lookups;
        if (!use.isHeld && use.lookups >= busyAt(segment) && heldBytes + bytesOf(segment) <= budgetBytes.getAsLong()) {
            hold(segment, use, true);
        }
        roundLookups += lookups;
        if (roundLookups >= ROUND_LOOKUPS) {
            endRound();
        }
    }

    void advanceTo(long stampMs) {
        if (stampMs - roundBeganMs >= ROUND_MS) {
            roundBeganMs = stampMs;
            endRound();
        }
    }

    /** One that is held may fall well below the mark, so that it is not read again and again. */
    private void endRound() {
        uses.forEach((segment, use) -> {
            if (use.isHeld && (use.lookups < busyAt(segment) / 4 || heldBytes > budgetBytes.getAsLong())) {
                hold(segment, use, false);
            }
            use.lookups = 0;
        });
        uses.values().removeIf(use -> !use.isHeld);
        roundLookups = 0;
    }

    private void hold(Segment segment, Use use, boolean isHeld) {
        use.isHeld = isHeld;
        heldBytes += isHeld ? bytesOf(segment) : -bytesOf(segment);
        segment.holdLocator(isHeld);
    }

    private static int busyAt(Segment segment) {
        return Math.max(MIN_LOOKUPS, segment.info().attempts() / ROWS_A_LOOKUP);
    }

    /** Unless many of its ids have moved from earlier segments, which doubles their entries. */
    private static long bytesOf(Segment segment) {
        return (long) segment.info().attempts() * LocatorFile.ENTRY_BYTES;
    }
}
