package clickledger.recount;

import clickledger.recount.NotedFile.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

    private final List<NotedFile> files;
    private final int firstPart;
    private final int endPart;
    private final int maxCandidates;
    private final int wordBits;

    /** The slice's keys, and those of them that may count. */
    private final long[] seen;

    private final long[] again;
    private final ByteBuffer buffer;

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
        buffer = Note.buffer(files.stream()
                .mapToInt(file -> file.note().starts()[endPart] - file.note().starts()[firstPart])
                .max()
                .orElse(0));
    }

    private interface Step {
        /** @param place that of the first print */
        void take(int part, int from, int end, long place);
    }

    Found find() throws IOException {
        for (int file = 0; file < files.size(); file++) {
            Role role = files.get(file).role();
            if (role != Role.EARLIER) {
                long always = role == Role.ACTING || files.get(file).note().hasBackfilled() ? -1 : 0;
                each(file, (part, from, end, _) -> mark(part, from, end, always));
            }
        }
        for (int file = 0; file < files.size(); file++) {
            if (files.get(file).role() == Role.EARLIER) {
                each(file, (part, from, end, place) -> pick(seen, part, from, end, place));
            }
        }
        int earlier = count;
        for (int file = 0; file < files.size(); file++) {
            if (files.get(file).role() != Role.EARLIER) {
                int first = count;
                each(file, (part, from, end, place) -> pick(again, part, from, end, place));
                markActing(files.get(file), first);
            }
        }
        return groups(earlier);
    }

    private void each(int file, Step step) throws IOException {
        Note note = files.get(file).note();
        int first = note.starts()[firstPart];
        if (first < note.starts()[endPart]) {
            try (Note.Reader reader = note.new Reader(buffer)) {
                var _ = reader.prints(firstPart, endPart);
            }
            for (int part = firstPart; part < endPart; part++) {
                step.take(
                        part,
                        note.starts()[part] - first,
                        note.starts()[part + 1] - first,
                        (long) file << Integer.SIZE | first);
            }
        }
    }

    private void mark(int part, int from, int end, long always) {
        for (int i = from; i < end; i++) {
            int print = buffer.getInt(Integer.BYTES * i);
            int word = word(part, print);
            long mask = mask(print);
            if ((mask & ~(seen[word] | always)) == 0) {
                again[word] |= mask;
            }
            seen[word] |= mask;
        }
    }

    private void pick(long[] filter, int part, int from, int end, long place) {
        for (int i = from; i < end; i++) {
            int print = buffer.getInt(Integer.BYTES * i);
            if ((mask(print) & ~filter[word(part, print)]) == 0) {
                add(part, print, place + i);
            }
        }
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

    private void markActing(NotedFile file, int first) throws IOException {
        if (file.role() == Role.ACTING) {
            for (int i = first; i < count; i++) {
                places[i] |= ACTS;
            }
        } else if (file.note().hasBackfilled()) {
            // All its entries are candidates.
            try (Note.Reader reader = file.note().new Reader(buffer)) {
                for (int part = firstPart, i = first; part < endPart; part++) {
                    for (int row : reader.rows(part)) {
                        places[i++] |= row < 0 ? ACTS : 0;
                    }
                }
            }
        }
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
