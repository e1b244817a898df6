package clickledger.core.model;

import clickledger.core.model.AttemptRows.Field;
import java.util.Arrays;

/**
 * A short run of {@link AttemptRows}, unpacked. The click path makes several passes over it, one for each table that
 * it consults, because the cache misses of a short loop overlap and those of a long one don't.
 */
public final class AttemptColumns {
    public static final int CAPACITY = 256;

    private final int[] starts = new int[CAPACITY];
    private final long[] advertiserIds = new long[CAPACITY];
    private final long[] adIds = new long[CAPACITY];
    private final long[] eventTimesMs = new long[CAPACITY];
    private final long[] costsMicros = new long[CAPACITY];
    private final boolean[] backfilled = new boolean[CAPACITY];
    private byte[] array = new byte[0];
    private int size;
    private boolean hasBackfilled;

    /** Replaces the content with the cursor's next rows, and tells whether there were any. */
    public boolean fill(AttemptRows row) {
        int count = 0;
        hasBackfilled = false;
        for (int run = row.nextRun(CAPACITY); run > 0; run = count < CAPACITY ? row.nextRun(CAPACITY - count) : 0) {
            row.readStarts(starts, count);
            row.read(Field.ADVERTISER_ID, advertiserIds, count);
            row.read(Field.AD_ID, adIds, count);
            row.read(Field.EVENT_TIME_MS, eventTimesMs, count);
            row.read(Field.COST_MICROS, costsMicros, count);
            Arrays.fill(backfilled, count, count + run, row.backfill() != null);
            hasBackfilled |= row.backfill() != null;
            count += run;
        }
        array = row.array();
        size = count;
        return count > 0;
    }

    public int size() {
        return size;
    }

    /** The packed rows. */
    public byte[] array() {
        return array;
    }

    /** Where the row's packed id starts. */
    public int start(int row) {
        return starts[row];
    }

    public long advertiserId(int row) {
        return advertiserIds[row];
    }

    public long adId(int row) {
        return adIds[row];
    }

    public long eventTimeMs(int row) {
        return eventTimesMs[row];
    }

    public long costMicros(int row) {
        return costsMicros[row];
    }

    public boolean isBackfilled(int row) {
        return backfilled[row];
    }

    public boolean hasBackfilled() {
        return hasBackfilled;
    }
}
