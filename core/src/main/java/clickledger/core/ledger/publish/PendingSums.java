package clickledger.core.ledger.publish;

import static clickledger.core.ledger.Sums.AD;
import static clickledger.core.ledger.Sums.ADVERTISER;
import static clickledger.core.ledger.Sums.COST;
import static clickledger.core.ledger.Sums.COUNT;
import static clickledger.core.ledger.Sums.SLICE;
import static clickledger.core.ledger.Sums.SUM_LONGS;

import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Sums;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * The deltas since the last publish, summed by ad, window, billing period and kind. Most deltas repeat a key, so summing
 * them as they come leaves the publish a fraction to sort. It serves one publish after another, from one thread at a time.
 */
public final class PendingSums {
    private static final int MIN_SLOTS = 64;
    private static final int BLOCK_ROWS = 128;

    /** The sums, in the order of their first delta. */
    private long[] fields = new long[MIN_SLOTS / 2 * SUM_LONGS];

    /** Open addressing, at most half full. A slot holds a sum's number plus one, and in its spare bits a hash. */
    private int[] slots = new int[MIN_SLOTS];

    private int size;
    private long bytes;
    private int cutOff;
    private final long[] block = new long[BLOCK_ROWS * SUM_LONGS];
    private final long[] hashes = new long[BLOCK_ROWS];

    /** Keeps the compiler from dropping the loads of {@link #fetch}. */
    @SuppressWarnings("unused")
    private long fetched;

    /** What has been added since the last publish. */
    public record Load(int sums, long bytes) {
        public static final Load NONE = new Load(0, 0);
    }

    public void add(byte[] packed) {
        bytes += packed.length;
        DeltaRows rows = new DeltaRows(packed);
        for (int count = BLOCK_ROWS; count == BLOCK_ROWS; ) {
            count = unpack(rows);
            while (2 * (size + count) > slots.length) {
                resize(2 * slots.length);
            }
            fetch(count);
            for (int row = 0; row < count; row++) {
                add(row * SUM_LONGS, hashes[row]);
            }
        }
    }

    public Load load() {
        return new Load(size, bytes);
    }

    /** Gives how many sums and cut-off rows are left out. Nothing may be added until the next {@link #clear}. */
    int keepOnly(PossibleDeltas possible) {
        int kept = 0;
        for (int sum = 0; sum < size; sum++) {
            if (possible.include(fields, sum * SUM_LONGS)) {
                if (kept < sum) {
                    System.arraycopy(fields, sum * SUM_LONGS, fields, kept * SUM_LONGS, SUM_LONGS);
                }
                kept++;
            }
        }
        int leftOut = size - kept + cutOff;
        size = kept;
        return leftOut;
    }

    int size() {
        return size;
    }

    long[] fields() {
        return fields;
    }

    /** Keeps the memory for the next publish, unless this one used little of it. */
    void clear() {
        boolean oversized = slots.length > MIN_SLOTS && size < slots.length / 16;
        size = 0;
        bytes = 0;
        cutOff = 0;
        if (oversized) {
            resize(slots.length / 2);
        } else {
            Arrays.fill(slots, 0);
        }
    }

    private int unpack(DeltaRows rows) {
        int count = 0;
        for (; count < BLOCK_ROWS && next(rows); count++) {
            int at = count * SUM_LONGS;
            block[at + ADVERTISER] = rows.advertiserId();
            block[at + AD] = rows.adId();
            block[at + SLICE] = Sums.slice(rows.minute(), Math.max(0, rows.billingPeriod()), rows.kind());
            block[at + COUNT] = rows.count();
            block[at + COST] = rows.costMicros();
            hashes[count] = hash(block, at);
        }
        return count;
    }

    /** The batch is committed, so a wrong bit in it must not stop every replica. */
    private boolean next(DeltaRows rows) {
        try {
            return rows.next();
        } catch (IndexOutOfBoundsException _) {
            cutOff++;
            return false;
        }
    }

    /** Loads what a block will need, in loops that do nothing else, so that the cache misses overlap. */
    private void fetch(int count) {
        int mask = slots.length - 1;
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += slots[(int) hashes[row] & mask];
        }
        for (int row = 0; row < count; row++) {
            int at = Math.max(0, (slots[(int) hashes[row] & mask] & mask) - 1) * SUM_LONGS;
            sum += fields[at] + fields[at + COST];
        }
        fetched = sum;
    }

    /** A sum that would pass 64 bits stays as it is, and its key gets another. */
    private void add(int from, long hash) {
        int mask = slots.length - 1;
        int tag = tagOf(hash, mask);
        int slot = (int) hash & mask;
        for (; slots[slot] != 0; slot = (slot + 1) & mask) {
            int at = ((slots[slot] & mask) - 1) * SUM_LONGS;
            if ((slots[slot] & ~mask) == tag && hasKeyOf(at, from)) {
                long count = fields[at + COUNT] + block[from + COUNT];
                long cost = fields[at + COST] + block[from + COST];
                if ((count | cost) < 0) {
                    break;
                }
                fields[at + COUNT] = count;
                fields[at + COST] = cost;
                return;
            }
        }
        System.arraycopy(block, from, fields, size * SUM_LONGS, SUM_LONGS);
        slots[slot] = tag | ++size;
    }

    private boolean hasKeyOf(int at, int from) {
        return ((fields[at + ADVERTISER] ^ block[from + ADVERTISER])
                        | (fields[at + AD] ^ block[from + AD])
                        | (fields[at + SLICE] ^ block[from + SLICE]))
                == 0;
    }

    private void resize(int slotCount) {
        fields = Arrays.copyOf(fields, slotCount / 2 * SUM_LONGS);
        slots = new int[slotCount];
        int mask = slotCount - 1;
        for (int sum = 0; sum < size; sum++) {
            long hash = hash(fields, sum * SUM_LONGS);
            int slot = (int) hash & mask;
            while (slots[slot] != 0) {
                slot = (slot + 1) & mask;
            }
            slots[slot] = tagOf(hash, mask) | (sum + 1);
        }
    }

    private static int tagOf(long hash, int mask) {
        return (int) (hash >>> Integer.SIZE) & ~mask;
    }

    private static long hash(long[] rows, int at) {
        return HashCommon.mix(Sums.hash(rows[at + ADVERTISER], rows[at + AD], rows[at + SLICE]));
    }
}
