package clickledger.storage.verdicts;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import clickledger.core.model.ClickRules;
import java.nio.ByteBuffer;

/** Writes a run: a version byte, the items in order, the {@link Buckets} directory, and the ids that still wait. */
final class VerdictRunWriter {
    static final int VERSION = 1;
    static final int WAITING_BYTES = Integer.BYTES + Long.BYTES;

    /** A merge may have more waiting ids than fit in memory. Past this many, a second pass finds them again. */
    static final int MAX_HELD_WAITING = 1 << 17;

    private VerdictRunWriter() {}

    /**
     * No other replica vouches for a rebuilt run, nor in time for a merged one, so those are made twice.
     *
     * @param mostItems sizes the directory; a merge doesn't know beforehand how many ids repeat
     */
    static RunInfo write(FileStore files, String name, RunInfo.Span span, Iterable<Item> items, long mostItems) {
        RunInfo written = writeOnce(files, name, span, items, mostItems);
        if ((written.isRebuilt() || span.generations() > 1)
                && !written.equals(writeOnce(new DiscardingStore(), name, span, items, mostItems))) {
            throw new IllegalStateException(name + " came out otherwise the second time");
        }
        return written;
    }

    private static RunInfo writeOnce(
            FileStore files, String name, RunInfo.Span span, Iterable<Item> items, long mostItems) {
        int buckets = Buckets.countFor(mostItems);
        ByteBuffer directory = ByteBuffer.allocate(Buckets.directoryBytes(buckets));
        ByteWriter heldWaiting = new ByteWriter(0);
        int waiting = 0;
        long count = 0;
        int started = 0;
        try (CheckedFile.Writer out = new CheckedFile.Writer(files, name)) {
            out.write(VERSION);
            for (Item item : items) {
                count++;
                int bucket = Buckets.of(item.hash(), buckets);
                for (; started <= bucket; started++) {
                    directory.putLong(started * Buckets.SLOT_BYTES, out.position());
                }
                Buckets.add(directory, bucket * Buckets.SLOT_BYTES, item.hash());
                out.write(item.bytes(), item.start(), item.sizeBytes());
                if (isWaiting(item, span) && ++waiting <= MAX_HELD_WAITING) {
                    heldWaiting.write(waitOf(item), 0, WAITING_BYTES);
                }
            }
            long directoryAt = out.position();
            for (; started <= buckets; started++) {
                directory.putLong(started * Buckets.SLOT_BYTES, directoryAt);
            }
            out.write(directory.array());
            if (waiting <= MAX_HELD_WAITING) {
                out.write(heldWaiting.array(), 0, heldWaiting.size());
            } else {
                writeWaiting(out, span, items);
            }
            return new RunInfo(out.finish(), span, count, buckets, directoryAt, waiting);
        }
    }

    private static void writeWaiting(CheckedFile.Writer out, RunInfo.Span span, Iterable<Item> items) {
        for (Item item : items) {
            if (isWaiting(item, span)) {
                out.write(waitOf(item));
            }
        }
    }

    private static byte[] waitOf(Item item) {
        return ByteBuffer.allocate(WAITING_BYTES)
                .putInt(WaitingIds.fingerprint(item.hash()))
                .putLong(item.waitingSinceMs())
                .array();
    }

    private static boolean isWaiting(Item item, RunInfo.Span span) {
        return item.waitingSinceMs() >= span.newestMs() - ClickRules.VOID_WAIT_MS;
    }
}
