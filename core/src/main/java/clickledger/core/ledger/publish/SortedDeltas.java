package clickledger.core.ledger.publish;

import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.store.Row;
import java.util.Arrays;
import java.util.List;

/** The deltas of one publish, unpacked into primitives and sorted by window and billing period. */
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
    private static final int USUAL_ROW_BYTES = 14;

    private long[] fields;
    private int size;
    private int firstPeriod = Integer.MAX_VALUE;
    private int lastPeriod;
    private final int[] order;

    /** A delta for a period before {@code firstOpenPeriod} is billed to that one: a closed period never changes. */
    SortedDeltas(List<byte[]> packed, int firstOpenPeriod) {
        long bytes = packed.stream().mapToLong(rows -> rows.length).sum();
        fields = new long[(int) (bytes / USUAL_ROW_BYTES + 1) * FIELDS];
        for (byte[] part : packed) {
            for (DeltaRows rows = new DeltaRows(part); rows.next(); ) {
                add(rows, Math.max(firstOpenPeriod, rows.billingPeriod()));
            }
        }
        long periods = (long) lastPeriod - firstPeriod + 1;
        RadixSort sort = new RadixSort(size);
        sort.by(row -> minute(row) % Row.HOUR_MINUTES * periods + period(row) - firstPeriod);
        sort.by(this::adId);
        sort.by(row -> Row.hourOf(minute(row)));
        sort.by(this::advertiserId);
        order = sort.order();
    }

    private void add(DeltaRows rows, int period) {
        int at = size++ * FIELDS;
        if (at == fields.length) {
            fields = Arrays.copyOf(fields, (size + size / 2) * FIELDS);
        }
        fields[at + ADVERTISER] = rows.advertiserId();
        fields[at + AD] = rows.adId();
        fields[at + PLACE] = (long) rows.minute() << MINUTE_SHIFT | (long) period << KIND_BITS | rows.kind();
        fields[at + COUNT] = rows.count();
        fields[at + COST] = rows.costMicros();
        firstPeriod = Math.min(firstPeriod, period);
        lastPeriod = Math.max(lastPeriod, period);
    }

    int size() {
        return size;
    }

    /** The row that has this place in the order. */
    int row(int place) {
        return order[place];
    }

    boolean sameWindowAndPeriod(int row, int other) {
        int at = row * FIELDS;
        int otherAt = other * FIELDS;
        return fields[at + AD] == fields[otherAt + AD]
                && fields[at + PLACE] >> KIND_BITS == fields[otherAt + PLACE] >> KIND_BITS
                && fields[at + ADVERTISER] == fields[otherAt + ADVERTISER];
    }

    long advertiserId(int row) {
        return fields[row * FIELDS + ADVERTISER];
    }

    long adId(int row) {
        return fields[row * FIELDS + AD];
    }

    int minute(int row) {
        return (int) (fields[row * FIELDS + PLACE] >> MINUTE_SHIFT);
    }

    int period(int row) {
        return (int) fields[row * FIELDS + PLACE] >>> KIND_BITS;
    }

    int kind(int row) {
        return (int) fields[row * FIELDS + PLACE] & ((1 << KIND_BITS) - 1);
    }

    long count(int row) {
        return fields[row * FIELDS + COUNT];
    }

    long costMicros(int row) {
        return fields[row * FIELDS + COST];
    }
}
