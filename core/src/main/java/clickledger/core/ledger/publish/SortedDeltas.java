package clickledger.core.ledger.publish;

import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.store.Row;
import java.util.Arrays;
import java.util.List;

/** A cursor over the deltas of one publish, unpacked into primitives and sorted by window and billing period. */
final class SortedDeltas {
    private static final int ADVERTISER = 0;
    private static final int AD = 1;
    /** The minute, above the billing period, above the kind. */
    private static final int PLACE = 2;

    private static final int COUNT = 3;
    private static final int COST = 4;
    private static final int FIELDS = 5;

    private static final int KIND_BITS = 2;
    private static final int MINUTE_SHIFT = 32;
    private static final int MINUTE_OF_HOUR_BITS = 6;
    private static final int USUAL_ROW_BYTES = 14;
    private static final int GATHERED_ROWS = 256;

    private final Range advertisers = new Range();
    private final Range hours = new Range();
    private final Range ads = new Range();
    private final Range periods = new Range();
    private long[] fields;
    private int size;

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
    SortedDeltas(List<byte[]> packed, int firstOpenPeriod) {
        long bytes = packed.stream().mapToLong(rows -> rows.length).sum();
        fields = new long[(int) (bytes / USUAL_ROW_BYTES + 1) * FIELDS];
        for (byte[] part : packed) {
            for (DeltaRows rows = new DeltaRows(part); rows.next(); ) {
                add(rows, Math.max(firstOpenPeriod, rows.billingPeriod()));
            }
        }
        order = sort();
        gathered = new long[Math.min(size, GATHERED_ROWS) * FIELDS];
    }

    private void add(DeltaRows rows, int period) {
        int start = size++ * FIELDS;
        if (start == fields.length) {
            fields = Arrays.copyOf(fields, (size + size / 2) * FIELDS);
        }
        fields[start + ADVERTISER] = rows.advertiserId();
        fields[start + AD] = rows.adId();
        fields[start + PLACE] = (long) rows.minute() << MINUTE_SHIFT | (long) period << KIND_BITS | rows.kind();
        fields[start + COUNT] = rows.count();
        fields[start + COST] = rows.costMicros();
        advertisers.include(rows.advertiserId());
        hours.include(Row.hourOf(rows.minute()));
        ads.include(rows.adId());
        periods.include(period);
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
        long place = field(row, PLACE);
        return periods.append(key << MINUTE_OF_HOUR_BITS | minuteOf(place) % Row.HOUR_MINUTES, periodOf(place));
    }

    private int hourOf(int row) {
        return Row.hourOf(minuteOf(field(row, PLACE)));
    }

    private long field(int row, int field) {
        return fields[row * FIELDS + field];
    }

    /** Moves to the next delta, if there is one. */
    boolean next() {
        if (passed == size) {
            return false;
        }
        at = passed % GATHERED_ROWS * FIELDS;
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
            System.arraycopy(fields, order[passed + i] * FIELDS, gathered, i * FIELDS, FIELDS);
        }
    }

    long advertiserId() {
        return gathered[at + ADVERTISER];
    }

    long adId() {
        return gathered[at + AD];
    }

    int minute() {
        return minuteOf(gathered[at + PLACE]);
    }

    int period() {
        return periodOf(gathered[at + PLACE]);
    }

    int kind() {
        return (int) gathered[at + PLACE] & ((1 << KIND_BITS) - 1);
    }

    long count() {
        return gathered[at + COUNT];
    }

    long costMicros() {
        return gathered[at + COST];
    }

    private static int minuteOf(long place) {
        return (int) (place >> MINUTE_SHIFT);
    }

    private static int periodOf(long place) {
        return (int) place >>> KIND_BITS;
    }
}
