package clickledger.recount;

/** The SQL's {@code hash_of} in Java, so that notes and the days' indexes go by one hash. {@code SqlIdHashTest} holds the two together. */
final class SqlIdHash {
    private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

    private SqlIdHash() {}

    /** Of the text at a place of a column's page. */
    static long of(ColumnCursor ids, int place) {
        return of(ids.texts, ids.starts[place], (int) ids.values[place]);
    }

    /** The array must have 8 bytes after the text. */
    static long of(byte[] text, int start, int length) {
        long hash = 0xE17A1465L ^ length * 0xC6A4A7935BD1E995L;
        int tail = start + (length & -Long.BYTES);
        for (int at = start; at < tail; at += Long.BYTES) {
            hash = (hash ^ PageBytes.word(text, at)) * MULTIPLIER;
        }
        if (tail < start + length) {
            hash = (hash ^ (PageBytes.word(text, tail) & (1L << (Byte.SIZE * length)) - 1)) * MULTIPLIER;
        }
        hash = (hash ^ hash >>> 32) * MULTIPLIER;
        hash = (hash ^ hash >>> 32) * MULTIPLIER;
        return (hash ^ hash >>> 32) >>> 1;
    }
}
