package clickledger.recount;

import clickledger.recount.NotedFile.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;

/**
 * Searches one range of the notes' parts for the keys that may differ from one plain click in a slice, and gives all their entries. A Bloom
 * filter holds the slice's own keys, and the earlier ones stream past it, so its memory follows the slice and not the day.
 */
final class RepeatSearch {
    /**
     * Entries in order of key.
     *
     * @param places a file's number above the entry in its note
     */
    record Found(long[] keys, long[] places) {}

    private static final int NUMBER_BITS = Long.SIZE - 1 - Note.KEY_BITS;

    /** In a place. Its key counts even if no other row has it. */
    private static final long ACTS = Long.MIN_VALUE;

    private static final int PRINTS_A_BATCH = 2 << 20;

    private final List<NotedFile> files;
    private final int firstPart;
    private final int endPart;
    private final int maxCandidates;
    private final int wordBits;

    /** The slice's keys, and those of them that may count. */
    private final long[] seen;

    private final long[] again;
    private final ByteBuffer buffer;

    /** Those of several files, so that one part of a filter meets many while it is in the cache. */
    private final int[] prints;

    /** A key above its number in {@link #places}. */
    private long[] candidates = new long[1024];

    private long[] places = new long[1024];
    private int count;

    /** @param keys for how many of all parts together the filter is laid out */
    RepeatSearch(List<NotedFile> files, int firstPart, int endPart, long keys, int maxCandidates) {
        this.files = files;
        this.firstPart = firstPart;
        this.endPart = endPart;
        this.maxCandidates = Math.min(maxCandidates, 1 << NUMBER_BITS);
        // Two to four keys a word let a few strangers in a thousand pass.
        wordBits = Long.SIZE - Long.numberOfLeadingZeros(keys / Note.PARTS / 4 + 16);
        seen = new long[(endPart - firstPart) << wordBits];
        again = new long[seen.length];
        IntSummaryStatistics sizes =
                files.stream().mapToInt(file -> sizeOf(file.note())).summaryStatistics();
        buffer = Note.buffer(Math.max(0, sizes.getMax()));
        prints = new int[Math.max(sizes.getMax(), (int) Math.min(sizes.getSum(), PRINTS_A_BATCH))];
    }

    /** One file's share of {@link #prints}. */
    private static final class Run {
        int[] starts = {};

        /** From an entry of its note to its place in the batch. */
        int shift;

        /** Of the batch's first print, if it were this file's. */
        long place;

        /** All bits, if each of its keys may count by itself. */
        long mayAct;

        /** By place in the batch, if only those act. */
        final BitSet backfilled = new BitSet();
    }

    private interface Step {
        void take(Run run, int part, int from, int end);
    }

    Found find() throws IOException {
        each(false, (run, part, from, end) -> mark(part, from, end, run.mayAct));
        each(true, (run, part, from, end) -> pick(seen, run, part, from, end));
        int earlier = count;
        each(false, (run, part, from, end) -> pick(again, run, part, from, end));
        return groups(earlier);
    }

    private int sizeOf(Note note) {
        return note.starts()[endPart] - note.starts()[firstPart];
    }

    private void each(boolean earlier, Step step) throws IOException {
        List<Run> batch = new ArrayList<>();
        int filled = 0;
        for (int number = 0; number < files.size(); number++) {
            int size = sizeOf(files.get(number).note());
            if (size > 0 && earlier == (files.get(number).role() == Role.EARLIER)) {
                if (filled + size > prints.length) {
                    flush(batch, step);
                    filled = 0;
                }
                batch.add(read(number, filled));
                filled += size;
            }
        }
        flush(batch, step);
    }

    private Run read(int number, int at) throws IOException {
        NotedFile file = files.get(number);
        Run run = new Run();
        run.starts = file.note().starts();
        run.shift = at - run.starts[firstPart];
        run.place = ((long) number << Integer.SIZE) + (file.role() == Role.ACTING ? ACTS : 0) - run.shift;
        boolean backfills = file.role() == Role.NEW && file.note().hasBackfilled();
        run.mayAct = backfills || file.role() == Role.ACTING ? -1 : 0;
        try (Note.Reader reader = file.note().new Reader(buffer)) {
            reader.prints(firstPart, endPart).asIntBuffer().get(prints, at, sizeOf(file.note()));
            for (int part = firstPart, i = at; backfills && part < endPart; part++) {
                for (int row : reader.rows(part)) {
                    run.backfilled.set(i++, row < 0);
                }
            }
        }
        return run;
    }

    private void flush(List<Run> batch, Step step) {
        for (int part = firstPart; part < endPart; part++) {
            for (Run run : batch) {
                step.take(run, part, run.starts[part] + run.shift, run.starts[part + 1] + run.shift);
            }
        }
        batch.clear();
    }

    private void mark(int part, int from, int end, long always) {
        for (int i = from; i < end; i++) {
            int word = word(part, prints[i]);
            long mask = mask(prints[i]);
            if ((mask & ~(seen[word] | always)) == 0) {
                again[word] |= mask;
            }
            seen[word] |= mask;
        }
    }

    private void pick(long[] filter, Run run, int part, int from, int end) {
        for (int i = next(filter, part, from, end); i < end; i = next(filter, part, i + 1, end)) {
            add(part, prints[i], (run.place + i) | (run.backfilled.get(i) ? ACTS : 0));
        }
    }

    /** The first print that passes a filter. Nearly all of a search is spent here. */
    private int next(long[] filter, int part, int from, int end) {
        int[] batch = prints;
        int base = (part - firstPart) << wordBits;
        int shift = Integer.SIZE - wordBits;
        for (int i = from; i < end; i++) {
            int print = batch[i];
            long word = filter[base + (print >>> shift)];
            if ((word >>> print & word >>> (print >>> 6) & word >>> (print >>> 12) & 1) != 0) {
                return i;
            }
        }
        return end;
    }

    private void add(int part, int print, long place) {
        if (count == maxCandidates) {
            throw new NotedSlice.TooLargeException();
        }
        if (count == places.length) {
            candidates = Arrays.copyOf(candidates, 2 * count);
            places = Arrays.copyOf(places, 2 * count);
        }
        again[word(part, print)] |= mask(print);
        candidates[count] = ((long) part << Integer.SIZE | Integer.toUnsignedLong(print)) << NUMBER_BITS | count;
        places[count++] = place;
    }

    /** @param earlier how many candidates are of earlier files. They have the first numbers */
    private Found groups(int earlier) {
        Arrays.sort(candidates, 0, count);
        long[] kept = new long[count];
        int size = 0;
        for (int first = 0, end; first < count; first = end) {
            long key = candidates[first] >>> NUMBER_BITS;
            boolean acts = false;
            for (end = first; end < count && candidates[end] >>> NUMBER_BITS == key; end++) {
                acts |= places[number(end)] < 0;
            }
            if (acts || (end - first > 1 && number(end - 1) >= earlier)) {
                for (int i = first; i < end; i++) {
                    kept[size] = places[number(i)] & ~ACTS;
                    candidates[size++] = key;
                }
            }
        }
        return new Found(Arrays.copyOf(candidates, size), Arrays.copyOf(kept, size));
    }

    private int number(int candidate) {
        return (int) candidates[candidate] & (1 << NUMBER_BITS) - 1;
    }

    private int word(int part, int print) {
        return (part - firstPart) << wordBits | print >>> -wordBits;
    }

    private static long mask(int print) {
        return 1L << print | 1L << (print >>> 6) | 1L << (print >>> 12);
    }
}
