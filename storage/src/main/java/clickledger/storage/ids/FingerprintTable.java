package clickledger.storage.ids;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileStore;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Tells which segments may hold an id's latest valid attempt. It is a cache of the locators, and is never saved.
 *
 * <p>It is divided by hash into parts of bounded size. A part grows, shrinks, splits or spills to disk by being built
 * again from its slice of each locator, so the loop never waits for more than a part or two. On the loop only.
 */
final class FingerprintTable {
    static final int DEFAULT_MAX_PART_LINES = 12 * 1024;

    private static final int MIN_LINES = PartSize.MIN_LINES;
    private static final int MAX_DEPTH = 16;

    // Loads, as shares of all entries: when room is needed, the most that a sweep may leave, and the most beside a
    // spill.
    private static final double FULL_LOAD = 0.96;
    private static final double SWEPT_LOAD = 0.92;
    private static final double FRESH_LOAD = 0.55;

    // Tags in use: the most after a build, and where upkeep acts, well before they run out.
    private static final int BUILT_GROUPS = 800;
    private static final int CROWDED_GROUPS = 900;
    private static final int EXPIRED_GROUPS = 64;

    /** A spilled part keeps room in memory for this fraction of its ids again, whatever the budget. */
    private static final int SPILLED_SHARE = 16;

    /** The ids of one hash range. Those of the segments before {@code spillEnd} are in {@code spilled}. */
    private static final class Part {
        final HashRange range;
        final CuckooTable table;
        final int capacity;
        final double leastLoad;

        @Nullable
        CuckooTable spilled;

        long spillEnd;

        Part(HashRange range, CuckooTable table, double leastLoad) {
            this.leastLoad = leastLoad;
            this.range = range;
            this.table = table;
            capacity = entries(table.lines(), FULL_LOAD);
        }

        long ids() {
            return table.size() + (spilled == null ? 0L : spilled.size());
        }
    }

    private final Segments segments;
    private final FileStore store;
    private final long budgetBytes;
    private final int maxPartLines;
    private final long roomyBytes;
    private final Prefetch prefetch = new Prefetch();

    /** Indexed by the top {@link #depth} bits of a hash. A part of lesser depth fills several places. */
    private Part[] parts = new Part[1];

    private int depth;
    private long memoryBytes;
    private long spills;
    private int upkeepIndex;

    FingerprintTable(Segments segments, FileStore store, long budgetBytes, int maxPartLines, long roomyBytes) {
        this.roomyBytes = roomyBytes;
        this.segments = segments;
        this.store = store;
        this.budgetBytes = budgetBytes;
        this.maxPartLines = maxPartLines;
        try {
            build(HashRange.ALL, segments.liveIdsEstimate());
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    /** Reads the hashes' lines, so that their cache misses overlap. The result means nothing. */
    long touch(long[] hashes, int count) {
        for (int i = 0; i < count; i++) {
            partOf(hashes[i]).table.locate(hashes[i], prefetch, i);
        }
        return prefetch.read(count);
    }

    /** Gives the rolled segments that may hold the hash, in any order. Some may be expired or given twice. */
    void search(long hash, LongArrayList into) {
        into.clear();
        Part part = partOf(hash);
        part.table.search(hash, segments.open().number(), into);
        if (part.spilled != null) {
            try {
                part.spilled.search(hash, part.spillEnd, into);
            } catch (DamagedFileException damage) {
                rebuild(part);
                search(hash, into);
            }
        }
    }

    /**
     * Notes an id's first valid attempt in the open segment, which already holds it.
     *
     * @param segmentsBack how far back a duplicate's previous valid attempt lies, and 0 for a click
     */
    void add(long hash, int segmentsBack) {
        Part part = partOf(hash);
        long open = segments.open().number();
        if (segmentsBack > 0) {
            part.table.remove(hash, open - segmentsBack);
        }
        if (part.table.size() >= part.capacity || part.table.groupsThrough(open) > Line.TAGS) {
            sweep(part);
            if (isOver(part, SWEPT_LOAD) || part.table.groupsThrough(open) > CROWDED_GROUPS) {
                rebuild(part);
                return;
            }
        }
        part.table.add(hash, open);
    }

    /** Looks after the next part in turn, so that expiry frees memory and tags without work on all parts at once. */
    void upkeep() {
        Part part = parts[upkeepIndex];
        upkeepIndex = (part.range.lastBucket(depth) + 1) % parts.length;
        long open = segments.open().number();
        long live = part.table.groupsThrough(open) - part.table.groupsThrough(segments.firstLive()) + 1;
        long expired = part.table.groupsThrough(segments.firstLive()) - 1;
        if (expired >= Math.min(EXPIRED_GROUPS, live) || (part.spilled != null && isSpillExpired(part))) {
            sweep(part);
        }
        boolean sparse = part.spilled == null && part.table.lines() > 4 * MIN_LINES && !isOver(part, part.leastLoad);
        boolean coarse = part.table.groupBits() > groupBits(segments.firstLive(), open) + 1;
        if (sparse || coarse || live > CROWDED_GROUPS) {
            rebuild(part);
        }
    }

    long memoryBytes() {
        return memoryBytes;
    }

    void close() {
        for (Part part : parts) {
            if (part != null) {
                part.table.free();
            }
        }
    }

    private Part partOf(long hash) {
        return parts[HashRange.top(hash, depth)];
    }

    private void sweep(Part part) {
        part.table.removeBefore(segments.firstLive());
        if (part.spilled != null && isSpillExpired(part)) {
            part.spilled.deleteSpill();
            part.spilled = null;
        }
    }

    private boolean isSpillExpired(Part part) {
        return part.spillEnd <= segments.firstLive();
    }

    private void rebuild(Part part) {
        memoryBytes -= part.table.memoryBytes();
        part.table.free();
        if (part.spilled != null) {
            part.spilled.deleteSpill();
        }
        build(part.range, part.ids());
    }

    private void build(HashRange range, long expectedIds) {
        PartSize size = PartSize.of(range, expectedIds, roomyBytes);
        int lines = size.lines();
        if (lines > maxPartLines && range.depth() < MAX_DEPTH) {
            build(range.half(0), expectedIds / 2);
            build(range.half(1), expectedIds / 2);
            return;
        }
        long open = segments.open().number();
        boolean fits = memoryBytes + (long) lines * Line.BYTES <= budgetBytes;
        boolean spill = !fits && lines > 4 * MIN_LINES && segments.firstLive() < open;
        CuckooTable table = fill(range, lines, segments.firstLive(), spill ? open - 1 : open);
        if (table.size() > entries(lines, SWEPT_LOAD)) {
            table.free();
            build(range, table.size() + table.size() / 8);
        } else if (spill) {
            table.spill(store, Formats.spillName(spills++));
            Part part = new Part(range, fillFromOpen(range, lines / SPILLED_SHARE), size.leastLoad());
            part.spilled = table;
            part.spillEnd = open;
            install(part);
        } else {
            install(new Part(range, table, size.leastLoad()));
        }
    }

    private CuckooTable fillFromOpen(HashRange range, int leastLines) {
        long open = segments.open().number();
        for (int lines = Math.max(MIN_LINES, leastLines); ; lines *= 2) {
            CuckooTable table = fill(range, lines, open, open);
            if (table.size() <= entries(lines, FRESH_LOAD)) {
                return table;
            }
            table.free();
        }
    }

    /** Stops early once the table is too full to keep. */
    private CuckooTable fill(HashRange range, int lines, long first, long last) {
        CuckooTable table = new CuckooTable(range.depth(), lines, groupBits(first, last), first);
        try {
            for (long segment = first; segment <= last && table.size() <= entries(lines, FULL_LOAD); segment++) {
                segments.visitIds(segment, range, new Filler(table, segment));
            }
            return table;
        } catch (RuntimeException failure) {
            table.free();
            throw failure;
        }
    }

    private record Filler(CuckooTable table, long segment) implements IdVisitor {
        @Override
        public void present(long hash) {
            table.addQuickly(hash, segment);
        }

        @Override
        public void moved(long hash, int segmentsBack) {
            table.remove(hash, segment - segmentsBack);
        }
    }

    private void install(Part part) {
        while (depth < part.range.depth()) {
            Part[] doubled = new Part[2 * parts.length];
            for (int i = 0; i < doubled.length; i++) {
                doubled[i] = parts[i / 2];
            }
            parts = doubled;
            upkeepIndex *= 2;
            depth++;
        }
        for (int i = part.range.firstBucket(depth); i <= part.range.lastBucket(depth); i++) {
            parts[i] = part;
        }
        memoryBytes += part.table.memoryBytes();
    }

    private static int groupBits(long firstSegment, long lastSegment) {
        int bits = 0;
        while ((lastSegment >> bits) - (firstSegment >> bits) >= BUILT_GROUPS) {
            bits++;
        }
        return bits;
    }

    private static boolean isOver(Part part, double load) {
        return part.table.size() > entries(part.table.lines(), load);
    }

    private static int entries(int lines, double load) {
        return (int) (load * lines * Line.ENTRIES);
    }
}
