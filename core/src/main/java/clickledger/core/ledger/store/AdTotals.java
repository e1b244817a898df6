package clickledger.core.ledger.store;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * One advertiser's sums by ad, in sorted primitive columns. Runs give rows in stretches of rising ad ids, an hour at a
 * time, so each stretch is added in one pass over memory, where a hash table would miss the cache for every row. Call
 * {@link #settle} after adding; from then on it may be read by any number of threads.
 */
public final class AdTotals {
    private static final int CLICKS = 0;
    private static final int VOIDED = 1;
    private static final int COST_HIGH = 2;
    private static final int COST_LOW = 3;
    private static final int ENTRIES = 4;
    private static final int FIGURES = 5;
    private static final int NEAR_ADS = 64;

    private final Columns known;

    /** Ads that the present stretch has brought. */
    private final Columns added = new Columns(0);

    private long lastAdId;

    /** The first known ad that is not below {@link #lastAdId}. */
    private int at;

    private static final class Columns {
        long[] adIds;
        long[] figures;
        int size;

        Columns(int capacity) {
            adIds = new long[capacity];
            figures = new long[capacity * FIGURES];
        }

        void grow(int more) {
            size += more;
            if (size > adIds.length) {
                adIds = Arrays.copyOf(adIds, size + size / 2);
                figures = Arrays.copyOf(figures, adIds.length * FIGURES);
            }
        }

        void read(int ad, Sum into) {
            into.clicks = figures[ad * FIGURES + CLICKS];
            into.voided = figures[ad * FIGURES + VOIDED];
            into.costHigh = figures[ad * FIGURES + COST_HIGH];
            into.costLow = figures[ad * FIGURES + COST_LOW];
            into.entries = figures[ad * FIGURES + ENTRIES];
        }

        void add(int ad, Sum sum, int sign) {
            int start = ad * FIGURES;
            long low = sign * sum.costLow;
            long high = sign > 0 ? sum.costHigh : ~sum.costHigh + (low == 0 ? 1 : 0);
            long lowSum = figures[start + COST_LOW] + low;
            figures[start + CLICKS] += sign * sum.clicks;
            figures[start + VOIDED] += sign * sum.voided;
            figures[start + COST_HIGH] += high + (Long.compareUnsigned(lowSum, low) < 0 ? 1 : 0);
            figures[start + COST_LOW] = lowSum;
            figures[start + ENTRIES] += sign * sum.entries;
        }

        void append(long adId) {
            grow(1);
            adIds[size - 1] = adId;
            Arrays.fill(figures, (size - 1) * FIGURES, size * FIGURES, 0);
        }

        void copy(int first, int count, Columns into, int to) {
            System.arraycopy(adIds, first, into.adIds, to, count);
            System.arraycopy(figures, first * FIGURES, into.figures, to * FIGURES, count * FIGURES);
        }
    }

    public AdTotals() {
        known = new Columns(0);
    }

    /** Starts from a copy of settled totals, with room for a few more ads. */
    public AdTotals(AdTotals base) {
        known = new Columns(base.size() + base.size() / 16);
        known.size = base.size();
        base.known.copy(0, base.size(), known, 0);
    }

    public void add(Row row) {
        add(row, 1);
    }

    /** With a sign of -1, takes away entries that were added before or will be. */
    public void add(Row row, int sign) {
        if (row.adId < lastAdId) {
            settle();
        }
        lastAdId = row.adId;
        at = firstNotBelow(row.adId);
        if (at < known.size && known.adIds[at] == row.adId) {
            known.add(at, row, sign);
            return;
        }
        if (added.size == 0 || added.adIds[added.size - 1] != row.adId) {
            added.append(row.adId);
        }
        added.add(added.size - 1, row, sign);
    }

    /** Steps through a dense stretch, and searches in a sparse one. */
    private int firstNotBelow(long adId) {
        int near = Math.min(known.size, at + NEAR_ADS);
        int place = at;
        while (place < near && known.adIds[place] < adId) {
            place++;
        }
        if (place < near) {
            return place;
        }
        int found = Arrays.binarySearch(known.adIds, place, known.size, adId);
        return found >= 0 ? found : -found - 1;
    }

    /** Adds other settled totals, and gives these, settled. */
    public AdTotals addAll(AdTotals other) {
        Row row = new Row();
        for (int ad = 0; ad < other.size(); ad++) {
            row.adId = other.adId(ad);
            other.known.read(ad, row);
            add(row);
        }
        settle();
        return this;
    }

    /** Drops from settled totals the ads whose entries were all taken away, and gives these totals. */
    public AdTotals withoutEmptyAds() {
        return retain(ad -> known.figures[ad * FIGURES + ENTRIES] != 0);
    }

    /** Keeps of settled totals the ads with the wanted places, and gives these totals. */
    public AdTotals retain(IntPredicate wanted) {
        int kept = 0;
        for (int ad = 0; ad < known.size; ad++) {
            if (wanted.test(ad)) {
                if (kept < ad) {
                    known.copy(ad, 1, known, kept);
                }
                kept++;
            }
        }
        known.size = kept;
        return this;
    }

    /** Merges the new ads in, from the back, so that each known ad moves once. */
    public void settle() {
        int unmoved = known.size;
        known.grow(added.size);
        for (int next = added.size - 1; next >= 0; next--) {
            int place = unmoved;
            while (place > 0 && known.adIds[place - 1] > added.adIds[next]) {
                place--;
            }
            known.copy(place, unmoved - place, known, place + next + 1);
            added.copy(next, 1, known, place + next);
            unmoved = place;
        }
        added.size = 0;
        lastAdId = 0;
        at = 0;
    }

    /** How many ads it holds, settled or not. */
    public int held() {
        return known.size + added.size;
    }

    public int size() {
        return known.size;
    }

    /** The id of the ad that has this place in the order of ids. */
    public long adId(int ad) {
        return known.adIds[ad];
    }

    public Sum sum(int ad) {
        Sum sum = new Sum();
        known.read(ad, sum);
        return sum;
    }

    public int compareCost(int ad, int other) {
        return Sum.compareCosts(
                known.figures[ad * FIGURES + COST_HIGH],
                known.figures[ad * FIGURES + COST_LOW],
                known.figures[other * FIGURES + COST_HIGH],
                known.figures[other * FIGURES + COST_LOW]);
    }
}
