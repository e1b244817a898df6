package clickledger.core.model;

/**
 * A short run of {@link AttemptRows}, parsed once. The click path makes several passes over it, one for each table that
 * it consults, because the cache misses of a short loop overlap and those of a long one don't.
 */
public final class AttemptColumns {
    public static final int CAPACITY = 256;

    private final int[] starts = new int[CAPACITY + 1];
    private final long[] advertiserIds = new long[CAPACITY];
    private final long[] adIds = new long[CAPACITY];
    private final long[] eventTimesMs = new long[CAPACITY];
    private final long[] costsMicros = new long[CAPACITY];
    private byte[] array = new byte[0];
    private int size;

    /** Replaces the content with the cursor's next rows, and tells whether there were any. */
    public boolean fill(AttemptRows row) {
        int count = 0;
        for (; count < CAPACITY && row.next(); count++) {
            starts[count] = row.start();
            advertiserIds[count] = row.advertiserId();
            adIds[count] = row.adId();
            eventTimesMs[count] = row.eventTimeMs();
            costsMicros[count] = row.costMicros();
        }
        starts[count] = row.end();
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

    /** Where the row, and so its packed id, starts. */
    public int start(int row) {
        return starts[row];
    }

    public int end(int row) {
        return starts[row + 1];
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
}
