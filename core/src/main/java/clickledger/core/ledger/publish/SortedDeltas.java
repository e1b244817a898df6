package clickledger.core.ledger.publish;

import static clickledger.core.ledger.Sums.AD;
import static clickledger.core.ledger.Sums.ADVERTISER;
import static clickledger.core.ledger.Sums.COST;
import static clickledger.core.ledger.Sums.COUNT;
import static clickledger.core.ledger.Sums.SLICE;
import static clickledger.core.ledger.Sums.SUM_LONGS;
import static clickledger.core.ledger.Sums.kindOf;
import static clickledger.core.ledger.Sums.minuteOf;
import static clickledger.core.ledger.Sums.periodOf;

import clickledger.core.ledger.Sums;
import clickledger.core.ledger.store.Row;

/** A cursor over the summed deltas of one publish, sorted by window and billing period. */
final class SortedDeltas {
    private static final int MINUTE_OF_HOUR_BITS = 6;
    private static final int GATHERED_ROWS = 256;

    private final Range advertisers = new Range();
    private final Range hours = new Range();
    private final Range ads = new Range();
    private final Range periods = new Range();
    private final long[] fields;
    private final int size;

    private final int[] order;
    private final long[] gathered;
    private int passed;
    /** Where the present row starts in {@link #gathered}. */
    private int at;

    /** The values that a part of the key takes. None is negative. */
    private static final class Range {
        long least = Long.MAX_VALUE;
        long most;

        void include(long value) {
            least = Math.min(least, value);
            most = Math.max(most, value);
        }

        int bits() {
            return Long.SIZE - Long.numberOfLeadingZeros(most - least);
        }

        /** Puts the value below the parts that the key has already. */
        long append(long key, long value) {
            return key << bits() | (value - least);
        }
    }

    /** A delta for a period before {@code firstOpenPeriod} is billed to that one: a closed period never changes. */
    SortedDeltas(PendingSums sums, int firstOpenPeriod) {
        fields = sums.fields();
        size = sums.size();
        for (int start = 0; start < size * SUM_LONGS; start += SUM_LONGS) {
            long slice = fields[start + SLICE];
            int period = Math.max(firstOpenPeriod, periodOf(slice));
            fields[start + SLICE] = Sums.slice(minuteOf(slice), period, kindOf(slice));
            advertisers.include(fields[start + ADVERTISER]);
            hours.include(Row.hourOf(minuteOf(slice)));
            ads.include(fields[start + AD]);
            periods.include(period);
        }
        order = sort();
        gathered = new long[Math.min(size, GATHERED_ROWS) * SUM_LONGS];
    }

    /** Ids that were given out in sequence let the whole key fit one word, which is sorted in half the time. */
    private int[] sort() {
        RadixSort sort = new RadixSort(size);
        if (advertisers.bits() + hours.bits() + ads.bits() + MINUTE_OF_HOUR_BITS + periods.bits() < Long.SIZE) {
            sort.by(row -> {
                long hourKey = hours.append(advertisers.append(0, field(row, ADVERTISER)), hourOf(row));
                return appendMinuteAndPeriod(ads.append(hourKey, field(row, AD)), row);
            });
        } else {
            sort.by(row -> appendMinuteAndPeriod(0, row));
            sort.by(row -> field(row, AD));
            sort.by(this::hourOf);
            sort.by(row -> field(row, ADVERTISER));
        }
        return sort.order();
    }

    private long appendMinuteAndPeriod(long key, int row) {
        long slice = field(row, SLICE);
        return periods.append(key << MINUTE_OF_HOUR_BITS | minuteOf(slice) % Row.HOUR_MINUTES, periodOf(slice));
    }

    private int hourOf(int row) {
        return Row.hourOf(minuteOf(field(row, SLICE)));
    }

    private long field(int row, int field) {
        return fields[row * SUM_LONGS + field];
    }

    /** Moves to the next delta, if there is one. */
    boolean next() {
        if (passed == size) {
            return false;
        }
        at = passed % GATHERED_ROWS * SUM_LONGS;
        if (at == 0) {
            gather();
        }
        passed++;
        return true;
    }

    /** Fetches rows in a loop that does nothing else, so that their cache misses overlap. */
    private void gather() {
        int rows = Math.min(GATHERED_ROWS, size - passed);
        for (int i = 0; i < rows; i++) {
            System.arraycopy(fields, order[passed + i] * SUM_LONGS, gathered, i * SUM_LONGS, SUM_LONGS);
        }
    }

    long advertiserId() {
        return gathered[at + ADVERTISER];
    }

    long adId() {
        return gathered[at + AD];
    }

    int minute() {
        return minuteOf(gathered[at + SLICE]);
    }

    int period() {
        return periodOf(gathered[at + SLICE]);
    }

    int kind() {
        return kindOf(gathered[at + SLICE]);
    }

    long count() {
        return gathered[at + COUNT];
    }

    long costMicros() {
        return gathered[at + COST];
    }
}
