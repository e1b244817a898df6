package clickledger.core.clicks.archive;

import static clickledger.core.clicks.archive.RowsDigest.ofValue;

import clickledger.core.model.ClickIds;

/**
 * What an entry's UUIDs add to its {@link EntryDigest}. They count as text, whose words are "aaaaaaaa", "-bbbb-bb",
 * "bb-cccc-", "ccccdddd" and "dddd". Many are taken through each step together, in loops that are small enough for the
 * compiler to vectorize.
 */
final class UuidDigests {
    private static final int BATCH = 256;
    private static final long LOW_HALF = 0xFFFF_FFFFL;
    private static final long HYPHEN = '-';

    private final long column;
    private final long[] indexes;

    // Each id's quarters: first their 32 bits, then their characters. The first array goes on to hold the codes.
    private final long[] a;
    private final long[] b;
    private final long[] c;
    private final long[] d;

    private int count;
    private long sum;
    private long indexedSum;

    UuidDigests(long column, int mostIds) {
        this.column = column;
        indexes = new long[Math.min(mostIds, BATCH)];
        a = new long[indexes.length];
        b = new long[indexes.length];
        c = new long[indexes.length];
        d = new long[indexes.length];
    }

    void add(long index, long high, long low) {
        indexes[count] = index;
        a[count] = high >>> 32;
        b[count] = high & LOW_HALF;
        c[count] = low >>> 32;
        d[count] = low & LOW_HALF;
        if (++count == indexes.length) {
            addBatch();
        }
    }

    /** The digest of the ids and of all else in their rows. */
    EntryDigest plus(long otherSum, long otherIndexedSum) {
        addBatch();
        return new EntryDigest(sum + otherSum, indexedSum + otherIndexedSum);
    }

    private void addBatch() {
        toCharacters(a, count);
        toCharacters(b, count);
        toCharacters(c, count);
        toCharacters(d, count);
        mixFirstTwoWords(a, b, count);
        mixThirdWord(a, b, c, count);
        mixLastTwoWords(a, c, d, count);
        for (int i = 0; i < count; i++) {
            long digest = ofValue(column, a[i]);
            sum += digest;
            indexedSum += indexes[i] * digest;
        }
        count = 0;
    }

    /** The first character goes to the lowest byte. */
    private static void toCharacters(long[] quarters, int count) {
        for (int i = 0; i < count; i++) {
            quarters[i] = Long.reverseBytes(ClickIds.hexDigits(quarters[i]));
        }
    }

    private static void mixFirstTwoWords(long[] a, long[] b, int count) {
        for (int i = 0; i < count; i++) {
            long second = HYPHEN | (b[i] & LOW_HALF) << 8 | HYPHEN << 40 | b[i] >>> 32 << 48;
            a[i] = ofValue(ofValue(ClickIds.UUID_LENGTH, a[i]), second);
        }
    }

    private static void mixThirdWord(long[] codes, long[] b, long[] c, int count) {
        for (int i = 0; i < count; i++) {
            codes[i] = ofValue(codes[i], b[i] >>> 48 | HYPHEN << 16 | (c[i] & LOW_HALF) << 24 | HYPHEN << 56);
        }
    }

    private static void mixLastTwoWords(long[] codes, long[] c, long[] d, int count) {
        for (int i = 0; i < count; i++) {
            codes[i] = ofValue(ofValue(codes[i], c[i] >>> 32 | d[i] << 32), d[i] >>> 32);
        }
    }
}
