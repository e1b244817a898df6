package clickledger.core.credits;

import clickledger.core.io.Bisection;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MergeHeap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;

/**
 * The index of some consecutive volumes: pairs of a key and an entry's number, sorted. Each entry has two. One key is its
 * advertiser, and the other the {@link IdKeys key of its id}, which is negative. The bytes follow from the volumes alone.
 */
record IndexRun(FileRef file, int firstVolume, int volumes) {
    static final String PREFIX = "credit-index-";

    private static final int PAIR_BYTES = 2 * Long.BYTES;

    /** They fill four blocks of a checked file exactly. */
    private static final int PAGE_PAIRS = 255;

    static IndexRun write(FileStore store, IdKeys ids, int volume, List<CreditEntry> entries) {
        long[] keys = new long[2 * entries.size()];
        long[] numbers = new long[keys.length];
        for (int at = 0; at < keys.length; at++) {
            CreditEntry entry = entries.get(at / 2);
            keys[at] = at % 2 == 0
                    ? entry.credit().advertiserId()
                    : ids.of(entry.credit().id());
            numbers[at] = entry.number();
        }
        LongArrays.radixSort(keys, numbers);
        try (Writer writer = new Writer(store, volume, 1)) {
            for (int at = 0; at < keys.length; at++) {
                writer.add(keys[at], numbers[at]);
            }
            return writer.finish();
        }
    }

    static IndexRun merge(FileStore store, List<IndexRun> runs) {
        MergeHeap<Cursor> heap =
                new MergeHeap<>(Comparator.comparingLong(Cursor::key).thenComparingLong(Cursor::number));
        runs.forEach(run -> heap.add(run.open(store)));
        int volumes = runs.stream().mapToInt(IndexRun::volumes).sum();
        try (Writer writer = new Writer(store, runs.getFirst().firstVolume, volumes)) {
            while (!heap.isEmpty()) {
                Cursor first = heap.first();
                writer.add(first.key(), first.number());
                heap.firstMoved(++first.place < first.pairs);
            }
            return writer.finish();
        }
    }

    Cursor open(FileStore store) {
        return new Cursor(new CheckedFile(store, file));
    }

    /** It only moves forward, so many keys that are asked for in order share their reads. */
    static final class Cursor {
        private final CheckedFile file;
        private final long pairs;
        private long place;
        private long pageNumber = -1;
        private ByteBuffer page = ByteBuffer.allocate(0);

        private Cursor(CheckedFile file) {
            this.file = file;
            pairs = file.length() / PAIR_BYTES;
        }

        /** Adds the numbers that have this key, from one on, until the list has {@code most}. */
        void collect(long key, long fromNumber, int most, LongList numbers) {
            for (seek(key, fromNumber); place < pairs && key() == key && numbers.size() < most; place++) {
                numbers.add(number());
            }
        }

        /** Probes the ends of ever farther pages, and then halves. */
        private void seek(long key, long number) {
            long end = Math.min(pairs, place - place % PAGE_PAIRS + PAGE_PAIRS - 1);
            for (long step = PAGE_PAIRS; end < pairs && isBefore(end, key, number); step *= 2) {
                place = end + 1;
                end = Math.min(pairs, end + step);
            }
            place = Bisection.first(place, end, at -> !isBefore(at, key, number));
        }

        private boolean isBefore(long at, long key, long number) {
            long found = word(at, 0);
            return found < key || (found == key && word(at, Long.BYTES) < number);
        }

        private long key() {
            return word(place, 0);
        }

        private long number() {
            return word(place, Long.BYTES);
        }

        private long word(long at, int offset) {
            if (at / PAGE_PAIRS != pageNumber) {
                long first = at - at % PAGE_PAIRS;
                page = ByteBuffer.wrap(
                        file.read(first * PAIR_BYTES, (int) Math.min(PAGE_PAIRS, pairs - first) * PAIR_BYTES));
                pageNumber = at / PAGE_PAIRS;
            }
            return page.getLong((int) (at % PAGE_PAIRS) * PAIR_BYTES + offset);
        }
    }

    private static final class Writer implements AutoCloseable {
        private final CheckedFile.Writer file;
        private final ByteBuffer pair = ByteBuffer.allocate(PAIR_BYTES);
        private final int firstVolume;
        private final int volumes;

        Writer(FileStore store, int firstVolume, int volumes) {
            file = new CheckedFile.Writer(store, PREFIX + firstVolume + "-" + (firstVolume + volumes - 1) + ".run");
            this.firstVolume = firstVolume;
            this.volumes = volumes;
        }

        void add(long key, long number) {
            file.write(pair.putLong(0, key).putLong(Long.BYTES, number).array());
        }

        IndexRun finish() {
            return new IndexRun(file.finish(), firstVolume, volumes);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
