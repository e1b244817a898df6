package clickledger.storage.verdicts;

import clickledger.core.clicks.ClickRules;
import clickledger.core.io.ByteWriter;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import java.nio.ByteBuffer;
import java.util.Iterator;

/** Writes a run: a version byte, the items in order, the {@link Buckets} directory, and the ids that still wait. */
final class RunWriter {
    static final int VERSION = 1;
    static final int WAITING_BYTES = Integer.BYTES + Long.BYTES;

    private RunWriter() {}

    /** {@code mostItems} sizes the directory; a merge doesn't know beforehand how many ids repeat. */
    static RunInfo write(FileStore files, RunInfo.Span span, Iterator<Item> items, long mostItems) {
        int buckets = Buckets.countFor(mostItems);
        ByteBuffer directory = ByteBuffer.allocate(Buckets.directoryBytes(buckets));
        ByteBuffer pair = ByteBuffer.allocate(WAITING_BYTES);
        ByteWriter waiting = new ByteWriter(0);
        ByteWriter row = new ByteWriter(256);
        long count = 0;
        int started = 0;
        try (CheckedFile.Writer out = new CheckedFile.Writer(files, span.fileName())) {
            out.write(VERSION);
            for (; items.hasNext(); count++) {
                Item item = items.next();
                int bucket = Buckets.of(item.hash(), buckets);
                for (; started <= bucket; started++) {
                    directory.putLong(started * Buckets.SLOT_BYTES, out.position());
                }
                Buckets.add(directory, bucket * Buckets.SLOT_BYTES, item.hash());
                row.truncate(0);
                item.write(row);
                out.write(row.array(), 0, row.size());
                if (item.waitingSinceMs() >= span.newestMs() - ClickRules.VOID_WAIT_MS) {
                    pair.putInt(0, WaitingIds.fingerprint(item.hash())).putLong(Integer.BYTES, item.waitingSinceMs());
                    waiting.write(pair.array(), 0, WAITING_BYTES);
                }
            }
            long directoryAt = out.position();
            for (; started <= buckets; started++) {
                directory.putLong(started * Buckets.SLOT_BYTES, directoryAt);
            }
            out.write(directory.array());
            out.write(waiting.array(), 0, waiting.size());
            return new RunInfo(out.finish(), span, count, buckets, directoryAt, waiting.size() / WAITING_BYTES);
        }
    }
}
