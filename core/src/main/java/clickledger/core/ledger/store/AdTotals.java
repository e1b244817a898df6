package clickledger.core.ledger.store;

import java.util.Arrays;

/**
 * One advertiser's sums by ad, in sorted primitive columns. Runs give rows in stretches of rising ad ids, an hour at a
 * time, so each stretch is added in one pass over memory, where a hash table would miss the cache for every row. Call
 * {@link #settle} after adding; from then on it may be read by any number of threads.
 */
public final class AdTotals {
    private static final int FIGURES = 4;

    private final Columns known;
    /** Ads that the present stretch has brought. */
    private final Columns added = new Columns(new long[0], new long[0]);

    private final Sum scratch = new Sum();
    private long lastAdId;
    /** The first known ad that is not below {@link #lastAdId}. */
    private int at;

    private static final class Columns {
        long[] adIds;
        long[] figures;
        int size;

        Columns(long[] adIds, long[] figures) {
            this.adIds = adIds;
            this.figures = figures;
            size = adIds.length;
        }

        void grow(int more) {
            size += more;
            if (size > adIds.length) {
                adIds = Arrays.copyOf(adIds, size + size / 2);
                figures = Arrays.copyOf(figures, adIds.length * FIGURES);
            }
        }

        void read(int ad, Sum into) {
            into.clicks = figures[ad * FIGURES];
            into.voided = figures[ad * FIGURES + 1];
            into.costHigh = figures[ad * FIGURES + 2];
            into.costLow = figures[ad * FIGURES + 3];
        }

        void write(int ad, Sum from) {
            figures[ad * FIGURES] = from.clicks;
            figures[ad * FIGURES + 1] = from.voided;
            figures[ad * FIGURES + 2] = from.costHigh;
            figures[ad * FIGURES + 3] = from.costLow;
        }

        void copy(int first, int count, Columns into, int to) {
            System.arraycopy(adIds, first, into.adIds, to, count);
            System.arraycopy(figures, first * FIGURES, into.figures, to * FIGURES, count * FIGURES);
        }
    }

    public AdTotals() {
        known = new Columns(new long[0], new long[0]);
    }

    /** Starts from a copy of settled totals. */
    public AdTotals(AdTotals base) {
        known = new Columns(
                Arrays.copyOf(base.known.adIds, base.size()), Arrays.copyOf(base.known.figures, base.size() * FIGURES));
    }

    public void add(Row row) {
        if (row.adId < lastAdId) {
            settle();
        }
        lastAdId = row.adId;
        while (at < known.size && known.adIds[at] < row.adId) {
            at++;
        }
        if (at < known.size && known.adIds[at] == row.adId) {
            addTo(known, at, row);
        } else if (added.size > 0 && added.adIds[added.size - 1] == row.adId) {
            addTo(added, added.size - 1, row);
        } else {
            added.grow(1);
            added.adIds[added.size - 1] = row.adId;
            added.write(added.size - 1, row);
        }
    }

    private void addTo(Columns columns, int ad, Row row) {
        columns.read(ad, scratch);
        scratch.add(row);
        columns.write(ad, scratch);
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
        int high = Long.compare(known.figures[ad * FIGURES + 2], known.figures[other * FIGURES + 2]);
        return high != 0
                ? high
                : Long.compareUnsigned(known.figures[ad * FIGURES + 3], known.figures[other * FIGURES + 3]);
    }
}
