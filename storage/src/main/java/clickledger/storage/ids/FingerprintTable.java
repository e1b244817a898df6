package clickledger.storage.ids;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import clickledger.core.model.AttemptColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells which rolled segments may hold an id's latest valid attempt. It is a cache of their locators, and is never saved.
 *
 * <p>It is divided by hash into parts that fit a processor's cache. {@link #update} takes in new segments a part at a
 * time, off the loop. A part that grows fast is split from its own entries. Otherwise it grows, shrinks or spills to disk
 * by being built again from its slice of each locator. Both happen aside, so a search waits only while a few entries move, and never for a file of the updater's.
 */
final class FingerprintTable {
    static final int DEFAULT_MAX_PART_LINES = 12 * 1024;

    private static final int MAX_DEPTH = 16;

    // Loads, as shares of all entries: when room is needed, and the most that a sweep or a build may leave.
    private static final double FULL_LOAD = 0.965;
    private static final double SWEPT_LOAD = 0.93;

    /** A part that may split does so sooner, because most strays come after this. */
    private static final double SPLIT_LOAD = 0.85;

    /** The hash's bits that a part's range and spare bits may take. The rest are needed for a line and a fingerprint. */
    private static final int MAX_PREFIX_BITS = 12;

    /** The most tags in use after a build. */
    private static final int BUILT_GROUPS = 800;

    /** A build leaves tags for so many times its segments, which outlasts the room that it leaves for ids. */
    private static final int TAG_HEADROOM = 4;

    /** The share of its tags at which a part is split or built again. */
    private static final double CROWDED_TAGS = 0.875;

    private static final int EXPIRED_GROUPS = 64;

    /**
     * A part is built with room for as many ids again as came in this long. So a table that grows fast is built less
     * often, and the room is given back once it doesn't.
     */
    private static final long RECENT_MS = 60_000;

    /** Room is taken only while the budget has this much left for each of its ids, so that it causes no spill. */
    private static final int ROOM_BYTES_PER_ID = 16;

    /** A spilled part keeps room in memory for this fraction of its ids again, whatever the budget. */
    private static final int SPILLED_SHARE = 16;

    private static final int MIN_FRESH_LINES = 16;

    /** The rolled segments within the horizon, from number {@code first} on, at a stamp. */
    record Live(long first, List<Segment> segments, long stampMs) {
        long end() {
            return first + segments.size();
        }

        Segment get(long number) {
            return segments.get((int) (number - first));
        }

        /** About how many ids the segments from {@code from} on add. It is too low if many began in expired ones. */
        long newIds(long from) {
            long ids = 0;
            for (long number = Math.max(first, from); number < end(); number++) {
                ids += get(number).newIds();
            }
            return ids;
        }

        long recentIds() {
            long from = end();
            while (from > first && stampMs - get(from - 1).info().firstStampMs() <= RECENT_MS) {
                from--;
            }
            return newIds(from);
        }
    }

    /** The ids of one hash range, in the segments before {@code end}. Those before {@code spillEnd} are spilled. */
    private static final class Part {
        final HashRange range;
        final CuckooTable table;
        long end;

        @Nullable
        CuckooTable spilled;

        long spillEnd;

        Part(HashRange range, CuckooTable table, long end) {
            this.range = range;
            this.table = table;
            this.end = end;
        }

        long ids() {
            return table.size() + (spilled == null ? 0L : spilled.size());
        }
    }

    private final FileStore store;
    private final LongSupplier budget;
    private final int maxPartLines;

    /** Held throughout an update. Only its holder changes the table, and so it may read without the other lock. */
    private final Object updating = new Object();

    private final IdSlice slice = new IdSlice();
    private Live live;
    private long budgetBytes;
    private long roomIds;
    private long spills;

    /** Held to search the parts, and to change them. */
    private final Object searching = new Object();

    private final Prefetch prefetch = new Prefetch();

    /** Indexed by the top {@link #depth} bits of a hash. A part of lesser depth fills several places. */
    private Part[] parts = new Part[1];

    private int depth;

    private volatile long end;
    private volatile long memoryBytes;
    private volatile boolean closed;

    FingerprintTable(Live live, FileStore store, LongSupplier budget, int maxPartLines) {
        this.live = live;
        this.store = store;
        this.budget = budget;
        budgetBytes = budget.getAsLong();
        this.maxPartLines = maxPartLines;
        replace(HashRange.ALL, live.newIds(live.first()), 0);
        end = live.end();
    }

    /** A search that starts later covers all live segments before this one. */
    long end() {
        return end;
    }

    /** Finds the segments that may hold each hash. */
    void search(long[] hashes, int count, Candidates into) {
        for (int from = 0; from < count; ) {
            int to = Math.min(count, from + AttemptColumns.CAPACITY);
            from = trySearch(hashes, from, to, into);
            if (from < to) {
                synchronized (updating) {
                    Part damaged = partOf(hashes[from]);
                    rebuild(damaged, damaged.ids() + (live.newIds(damaged.end) >> damaged.range.depth()));
                }
            }
        }
    }

    /** Takes in the new segments and lets go of the expired ones. It reads locators, and writes any that are missing. */
    void update(Live now) {
        synchronized (updating) {
            if (now.end() < live.end() || now.first() < live.first()) {
                return;
            }
            live = now;
            long formerBudgetBytes = budgetBytes;
            budgetBytes = budget.getAsLong();
            long wantedBytes = memoryBytes + ROOM_BYTES_PER_ID * now.recentIds();
            roomIds = wantedBytes <= budgetBytes ? now.recentIds() : 0;
            for (int at = 0; at < parts.length; ) {
                if (closed) {
                    return;
                }
                Part part = parts[at];
                if (budgetBytes < formerBudgetBytes && memoryBytes > budgetBytes && part.spilled == null) {
                    rebuild(part, part.ids() + (live.newIds(part.end) >> part.range.depth()));
                } else {
                    update(part);
                }
                at = part.range.lastBucket(depth) + 1;
            }
            end = now.end();
        }
    }

    long memoryBytes() {
        return memoryBytes;
    }

    void close() {
        synchronized (searching) {
            closed = true;
        }
        synchronized (updating) {
            for (Part part : parts) {
                part.table.free();
            }
        }
    }

    /** Returns {@code to}, or else the place of a hash whose spill file is damaged. */
    private int trySearch(long[] hashes, int from, int to, Candidates into) {
        synchronized (searching) {
            if (closed) {
                throw new IllegalStateException("the fingerprint table is closed");
            }
            boolean linesTellAll = true;
            for (int i = from; i < to; i++) {
                Part part = partOf(hashes[i]);
                part.table.locate(hashes[i], prefetch, i - from);
                linesTellAll &= part.spilled == null && !part.table.hasOverflow();
            }
            prefetch.read(to - from);
            for (int i = from; i < to; i++) {
                if ((!linesTellAll || prefetch.hasFingerprint(i - from)) && !trySearch(hashes[i], into, i)) {
                    return i;
                }
            }
        }
        return to;
    }

    private boolean trySearch(long hash, Candidates into, int place) {
        Part part = partOf(hash);
        part.table.search(hash, part.end, into, place);
        try {
            if (part.spilled != null) {
                part.spilled.search(hash, part.spillEnd, into, place);
            }
            return true;
        } catch (DamagedFileException _) {
            return false;
        }
    }

    private Part partOf(long hash) {
        return parts[HashRange.top(hash, depth)];
    }

    private void update(Part part) {
        CuckooTable table = part.table;
        long coming = live.newIds(part.end) >> part.range.depth();
        long expiredGroups = table.groupsThrough(live.first()) - 1;
        long liveGroups = table.groupsThrough(live.end()) - Math.max(0, expiredGroups);
        boolean full = exceeds(table, coming, FULL_LOAD);
        boolean outOfTags = table.groupsThrough(live.end()) > table.tags();
        if (full || outOfTags || expiredGroups >= Math.min(EXPIRED_GROUPS, liveGroups) || isSpillExpired(part)) {
            sweep(part);
        }
        boolean sparse = part.spilled == null
                && PartSize.isTooLarge(
                        table.lines(), part.range, table.size() + coming + 2 * (roomIds >> part.range.depth()));
        boolean coarse = table.groupBits() > groupBits() + 1;
        boolean outgrown = (full && exceeds(table, coming, SWEPT_LOAD)) || liveGroups > CROWDED_TAGS * table.tags();
        if ((outgrown || exceeds(table, coming, SPLIT_LOAD)) && maySplit(part, table.size() + coming)) {
            split(part).forEach(this::update);
            return;
        }
        if (outgrown || sparse || coarse) {
            rebuild(part, part.ids() + coming);
            return;
        }
        for (long number = Math.max(part.end, live.first()); number < live.end(); number++) {
            live.get(number).readIds(part.range, slice);
            if (exceeds(table, slice.count - slice.moveCount, FULL_LOAD)) {
                rebuild(part, part.ids() + Math.max(coming, slice.count));
                return;
            }
            // Filling a free place disturbs no search, so the lock is taken only for the few entries that move.
            table.addWhereFree(slice, number);
            table.touchMoved(slice);
            synchronized (searching) {
                table.removeMoved(slice, number, live.first());
                table.addRest(slice, number);
                part.end = number + 1;
            }
        }
    }

    /** Only if a build might take as much memory, so that the table is no larger for it. */
    private boolean maySplit(Part part, long ids) {
        CuckooTable table = part.table;
        return table.canSplit(part.end)
                && 2 * table.lines() > maxPartLines
                && memoryBytes + table.memoryBytes() <= budgetBytes
                && !PartSize.isTooLarge(2 * table.lines(), part.range, ids + (roomIds >> part.range.depth()));
    }

    private List<Part> split(Part part) {
        List<CuckooTable> tables = part.table.split();
        List<Part> halves = List.of(
                new Part(part.range.half(0), tables.get(0), part.end),
                new Part(part.range.half(1), tables.get(1), part.end));
        synchronized (searching) {
            halves.forEach(this::install);
            memoryBytes = memoryBytes + part.table.memoryBytes();
        }
        part.table.free();
        return halves;
    }

    private void sweep(Part part) {
        synchronized (searching) {
            part.table.removeBefore(live.first());
            if (part.spilled != null && isSpillExpired(part)) {
                part.spilled.deleteSpill();
                part.spilled = null;
            }
        }
    }

    private boolean isSpillExpired(Part part) {
        return part.spilled != null && part.spillEnd <= live.first();
    }

    private void rebuild(Part part, long expectedIds) {
        replace(part.range, expectedIds, part.table.memoryBytes());
        part.table.free();
        if (part.spilled != null) {
            part.spilled.deleteSpill();
        }
    }

    /** Builds the range anew, and puts it in place of what took {@code freedBytes}. */
    private void replace(HashRange range, long expectedIds, long freedBytes) {
        List<Part> built = new ArrayList<>();
        try {
            long bytes = build(range, expectedIds, memoryBytes - freedBytes, built);
            synchronized (searching) {
                built.forEach(this::install);
                memoryBytes = bytes;
            }
        } catch (RuntimeException failure) {
            built.forEach(part -> part.table.free());
            throw failure;
        }
    }

    /** Adds one part or more to the list, and returns {@code usedBytes} with their memory. */
    private long build(HashRange range, long expectedIds, long usedBytes, List<Part> into) {
        int lines = PartSize.linesFor(range, expectedIds + (roomIds >> range.depth()));
        if (lines > maxPartLines && range.depth() < MAX_DEPTH) {
            return build(range.half(1), expectedIds / 2, build(range.half(0), expectedIds / 2, usedBytes, into), into);
        }
        CuckooTable table = new CuckooTable(range.depth(), spareBits(range), lines, groupBits(), live.first());
        long leastIds = fill(table, range);
        if (leastIds > entries(lines, SWEPT_LOAD)) {
            table.free();
            return build(range, leastIds + leastIds / 8, usedBytes, into);
        }
        if (usedBytes + table.memoryBytes() <= budgetBytes || lines <= 4 * MIN_FRESH_LINES) {
            into.add(new Part(range, table, live.end()));
        } else {
            table.spill(store, Formats.spillName(spills++));
            int freshLines = Math.max(MIN_FRESH_LINES, lines / SPILLED_SHARE);
            into.add(new Part(range, new CuckooTable(range.depth(), 0, freshLines, 0, live.end()), live.end()));
            into.getLast().spilled = table;
            into.getLast().spillEnd = live.end();
        }
        return usedBytes + into.getLast().table.memoryBytes();
    }

    /** Returns how many ids the range has. If they don't fit it stops early, and there may be more. */
    private long fill(CuckooTable table, HashRange range) {
        try {
            for (long number = live.first(); number < live.end(); number++) {
                live.get(number).readIds(range, slice);
                table.removeMoved(slice, number, live.first());
                if (exceeds(table, slice.count, FULL_LOAD)) {
                    return (long) table.size() + slice.count;
                }
                table.addWhereFree(slice, number);
                table.addRest(slice, number);
            }
            return table.size();
        } catch (RuntimeException failure) {
            table.free();
            throw failure;
        }
    }

    private void install(Part part) {
        while (depth < part.range.depth()) {
            Part[] doubled = new Part[2 * parts.length];
            for (int i = 0; i < doubled.length; i++) {
                doubled[i] = parts[i / 2];
            }
            parts = doubled;
            depth++;
        }
        for (int i = part.range.firstBucket(depth); i <= part.range.lastBucket(depth); i++) {
            parts[i] = part;
        }
    }

    private int spareBits(HashRange range) {
        long tags = TAG_HEADROOM * (live.segments().size() + 1L);
        int bits = 0;
        while (Line.TAGS >> (bits + 1) >= tags && range.depth() + bits < MAX_PREFIX_BITS) {
            bits++;
        }
        return bits;
    }

    private int groupBits() {
        int bits = 0;
        while ((live.end() >> bits) - (live.first() >> bits) >= BUILT_GROUPS) {
            bits++;
        }
        return bits;
    }

    private static boolean exceeds(CuckooTable table, long moreIds, double load) {
        return table.size() + moreIds > entries(table.lines(), load);
    }

    private static int entries(int lines, double load) {
        return (int) (load * lines * Line.ENTRIES);
    }
}
