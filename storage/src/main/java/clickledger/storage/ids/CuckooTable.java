package clickledger.storage.ids;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import clickledger.core.io.CheckedFile;
import clickledger.core.io.FileStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/**
 * Tells which segments may hold the ids of one hash range. Each id has one entry, in either of two {@link Line lines}: a
 * fingerprint, and a tag that names a group of {@code 2^groupBits} neighbouring segments, modulo the number of tags. Its
 * size is fixed. Once it is spilled to a file it can only be searched.
 */
final class CuckooTable {
    /** Tables up to this size are left to the garbage collector. */
    private static final int MAX_COLLECTED_BYTES = 64 * 1024;

    private static final int COPY_BYTES = 16 * 1024;

    private final int depth;
    private final int lines;
    private final int groupBits;
    private final long lineZero;
    private MemorySegment memory;

    /** How many entries each line has. They lie apart, so that adding an entry never waits for a line to be fetched. */
    private byte[] counts;

    private @Nullable CheckedFile file;

    /** Entries that found no room, each beneath the lower of its two lines. Empty unless many hashes are equal. */
    private final LongArrayList overflow = new LongArrayList();

    private long firstSegment;
    private int size;

    /** Written so that the compiler keeps the reads that fetch cache lines. */
    @SuppressWarnings("UnusedVariable")
    private int touched;

    /** For the hashes of a range of that depth, and for segments from {@code firstSegment} on. */
    CuckooTable(int depth, int lines, int groupBits, long firstSegment) {
        this.depth = depth;
        this.lines = lines;
        this.groupBits = groupBits;
        this.firstSegment = firstSegment;
        counts = new byte[lines];
        long bytes = (long) lines * Line.BYTES;
        memory = bytes > MAX_COLLECTED_BYTES
                ? Malloc.zeroed(bytes, Line.BYTES)
                : Arena.ofAuto().allocate(bytes, Line.BYTES);
        lineZero = memory.address() / Line.BYTES;
    }

    /** Not once the table is spilled or freed. */
    void locate(long hash, Prefetch into, int index) {
        int first = firstLine(hash);
        into.set(index, lineZero, first, otherLine(first, fingerprint(hash)), fingerprint(hash));
    }

    /** Whether some entries are in neither of their lines. */
    boolean hasOverflow() {
        return !overflow.isEmpty();
    }

    /** Adds the segments before {@code endSegment} that may hold the hash, which has that place in its batch. */
    void search(long hash, long endSegment, Candidates into, int place) {
        int fingerprint = fingerprint(hash);
        int first = firstLine(hash);
        int second = otherLine(first, fingerprint);
        if (file != null) {
            searchLine(load(file, first), fingerprint, endSegment, into, place);
            searchLine(load(file, second), fingerprint, endSegment, into, place);
        } else {
            searchLine(first, fingerprint, endSegment, into, place);
            searchLine(second, fingerprint, endSegment, into, place);
        }
        for (int i = 0; i < overflow.size(); i++) {
            int entry = (int) overflow.getLong(i);
            if (overflow.getLong(i) == overflowed(first, second, entry)
                    && (entry & Line.FINGERPRINT_MASK) == fingerprint) {
                addGroup(entry, endSegment, into, place);
            }
        }
    }

    /** Reads the lines that {@link #removeMoved} will change, so that their cache misses overlap. */
    void touchMoved(IdSlice slice) {
        int sum = 0;
        for (int i = 0; i < slice.moveCount; i++) {
            int first = firstLine(slice.moves[i]);
            sum += Line.touch(memory, first) + Line.touch(memory, otherLine(first, fingerprint(slice.moves[i])));
        }
        touched = sum;
    }

    /** Takes out the entries that the segment's duplicates make obsolete, unless they have expired. */
    void removeMoved(IdSlice slice, long segment, long firstLive) {
        for (int i = 0; i < slice.moveCount; i++) {
            long move = slice.moves[i];
            long from = segment - (move & ~IdHash.MASK);
            if (from >= Math.max(firstLive, firstSegment)) {
                remove(move & IdHash.MASK, from);
            }
        }
    }

    /**
     * Adds the ids that have a free place in a line, and leaves the others in the slice. The segment must be within
     * reach of the tags: see {@link #groupsThrough}.
     */
    void addWhereFree(IdSlice slice, long segment) {
        long[] hashes = slice.present;
        int crowded = 0;
        for (int i = 0; i < slice.count; i++) {
            long hash = hashes[i];
            int first = firstLine(hash);
            int second = otherLine(first, fingerprint(hash));
            // Which line is emptier can't be predicted, so it is chosen without a branch.
            int line = first ^ ((first ^ second) & ((counts[second] - counts[first]) >> 31));
            if (counts[line] < Line.ENTRIES) {
                append(line, counts[line], entry(hash, segment));
            } else {
                hashes[crowded++] = hash;
            }
        }
        size += slice.count - crowded;
        slice.count = crowded;
    }

    /** Adds the slice's ids, moving other entries to make room. */
    void addRest(IdSlice slice, long segment) {
        addWhereFree(slice, segment);
        for (int i = 0; i < slice.count; i++) {
            int entry = entry(slice.present[i], segment);
            int first = firstLine(slice.present[i]);
            int second = otherLine(first, entry & Line.FINGERPRINT_MASK);
            if (!displace(first, entry) && !displace(second, entry)) {
                overflow.add(overflowed(first, second, entry));
            }
        }
        size += slice.count;
    }

    /**
     * Takes out an entry. Equal entries are interchangeable, so no other id loses its own. There is none if a leader
     * logged a false duplicate.
     */
    private void remove(long hash, long segment) {
        int entry = entry(hash, segment);
        int first = firstLine(hash);
        int second = otherLine(first, entry & Line.FINGERPRINT_MASK);
        if (removeFrom(first, entry) || removeFrom(second, entry)) {
            size--;
            return;
        }
        for (int i = 0; i < overflow.size(); i++) {
            if (overflow.getLong(i) == overflowed(first, second, entry)) {
                overflow.removeLong(i);
                size--;
                return;
            }
        }
    }

    /** Removes the entries of the groups that end before the segment, which frees their tags. */
    void removeBefore(long segment) {
        long expired = groupsThrough(segment) - 1;
        if (expired <= 0) {
            return;
        }
        for (int line = 0; line < lines; line++) {
            for (int index = counts[line] - 1; index >= 0; index--) {
                if (groupOffset(Line.get(memory, line, index)) < expired) {
                    removeAt(line, index);
                    size--;
                }
            }
        }
        for (int i = overflow.size() - 1; i >= 0; i--) {
            if (groupOffset((int) overflow.getLong(i)) < expired) {
                overflow.removeLong(i);
                size--;
            }
        }
        firstSegment = segment;
    }

    /** How many tags the segments up to this one take. It must not be more than there are. */
    long groupsThrough(long segment) {
        return (segment >> groupBits) - (firstSegment >> groupBits) + 1;
    }

    void spill(FileStore store, String name) {
        try (CheckedFile.Writer writer = new CheckedFile.Writer(store, name)) {
            byte[] chunk = new byte[COPY_BYTES];
            for (long at = 0; at < memory.byteSize(); at += chunk.length) {
                int length = (int) Math.min(chunk.length, memory.byteSize() - at);
                MemorySegment.copy(memory, JAVA_BYTE, at, chunk, 0, length);
                writer.write(chunk, 0, length);
            }
            file = new CheckedFile(store, writer.finish());
        } finally {
            free();
        }
        memory = Arena.ofAuto().allocate(Line.BYTES);
        counts = new byte[0];
    }

    void deleteSpill() {
        if (file != null) {
            file.store().delete(file.ref().name());
        }
    }

    /** No other thread may be using the table. */
    void free() {
        if (memory.byteSize() > MAX_COLLECTED_BYTES) {
            Malloc.free(memory);
        }
        memory = MemorySegment.NULL;
    }

    int size() {
        return size;
    }

    int lines() {
        return lines;
    }

    int groupBits() {
        return groupBits;
    }

    long memoryBytes() {
        return memory.byteSize() + counts.length;
    }

    private void searchLine(int line, int fingerprint, long endSegment, Candidates into, int place) {
        if (Line.hasFingerprint(memory, line, fingerprint)) {
            addGroups(line, fingerprint, endSegment, into, place);
        }
    }

    private void addGroups(int line, int fingerprint, long endSegment, Candidates into, int place) {
        for (int index = 0; index < Line.ENTRIES; index++) {
            int entry = Line.get(memory, line, index);
            if ((entry & Line.FINGERPRINT_MASK) == fingerprint) {
                addGroup(entry, endSegment, into, place);
            }
        }
    }

    private void addGroup(int entry, long endSegment, Candidates into, int place) {
        long group = (firstSegment >> groupBits) + groupOffset(entry);
        long end = Math.min(endSegment, (group + 1) << groupBits);
        for (long segment = Math.max(firstSegment, group << groupBits); segment < end; segment++) {
            into.add(place, segment);
        }
    }

    /** Copies a spilled line into the one line of memory that is left, and returns where it is. */
    private int load(CheckedFile from, int line) {
        MemorySegment.copy(from.read((long) line * Line.BYTES, Line.BYTES), 0, memory, JAVA_BYTE, 0, Line.BYTES);
        return 0;
    }

    private void append(int line, int count, int entry) {
        Line.set(memory, line, count, entry);
        counts[line] = (byte) (count + 1);
    }

    private boolean removeFrom(int line, int entry) {
        for (int index = counts[line] - 1; index >= 0; index--) {
            if (Line.get(memory, line, index) == entry) {
                removeAt(line, index);
                return true;
            }
        }
        return false;
    }

    private void removeAt(int line, int index) {
        int last = --counts[line];
        Line.set(memory, line, index, Line.get(memory, line, last));
        Line.set(memory, line, last, 0);
    }

    /** Makes room in a full line by moving one of its entries to that entry's other line. */
    private boolean displace(int line, int entry) {
        for (int index = Line.ENTRIES - 1; index >= 0; index--) {
            int resident = Line.get(memory, line, index);
            int other = otherLine(line, resident & Line.FINGERPRINT_MASK);
            int count = counts[other];
            if (count < Line.ENTRIES) {
                append(other, count, resident);
                Line.set(memory, line, index, entry);
                return true;
            }
        }
        return false;
    }

    private int groupOffset(int entry) {
        return ((entry >>> Line.FINGERPRINT_BITS) - (int) (firstSegment >> groupBits)) & (Line.TAGS - 1);
    }

    private int entry(long hash, long segment) {
        return ((int) (segment >> groupBits) & (Line.TAGS - 1)) << Line.FINGERPRINT_BITS | fingerprint(hash);
    }

    private int firstLine(long hash) {
        return lineOf((int) (hash << depth >>> Integer.SIZE));
    }

    /** Applied twice it gives the first line again, so an entry can be moved without its id. */
    private int otherLine(int line, int fingerprint) {
        int other = lineOf(fingerprint * 0x9E3779B9) - line;
        return other + ((other >> 31) & lines);
    }

    private int lineOf(int fraction) {
        return (int) ((Integer.toUnsignedLong(fraction) * lines) >>> Integer.SIZE);
    }

    private static int fingerprint(long hash) {
        return Math.max(1, (int) (hash >>> IdHash.SPARE_BITS) & Line.FINGERPRINT_MASK);
    }

    private static long overflowed(int first, int second, int entry) {
        return (long) Math.min(first, second) << Integer.SIZE | entry;
    }
}
