package clickledger.storage.ids;

import clickledger.core.io.FileStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Brings parts of a {@link FingerprintTable} to one set of live segments, on one thread. A part that grows fast is split from its own
 * entries. Otherwise it grows, shrinks or spills to disk by being built again from its slice of each locator. Both happen aside, so a search
 * waits only while a few entries move, and never for a file. No other thread may change the same parts meanwhile.
 */
final class PartWork {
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

    /** Room is taken only while the budget has this much left for each of its ids, so that it causes no spill. */
    private static final int ROOM_BYTES_PER_ID = 16;

    /** A spilled part keeps room in memory for this fraction of its ids again, whatever the budget. */
    private static final int SPILLED_SHARE = 16;

    private static final int MIN_FRESH_LINES = 16;

    /** What all work on one table has in common. */
    record Site(TableParts parts, FileStore store, int maxPartLines, Supplier<String> spillNames) {}

    private final TableParts parts;
    private final FileStore store;
    private final int maxPartLines;
    private final Supplier<String> spillNames;
    private final LiveSegments live;
    private final long budgetBytes;
    private final long roomIds;
    private final IdSlice slice = new IdSlice();

    /**
     * @param comingIds a part is built with room for its share of these, if the budget has that to spare. So a table that grows
     *     fast is built less often, and the room is given back once it doesn't
     */
    PartWork(Site site, LiveSegments live, long budgetBytes, long comingIds) {
        parts = site.parts();
        store = site.store();
        maxPartLines = site.maxPartLines();
        spillNames = site.spillNames();
        this.live = live;
        this.budgetBytes = budgetBytes;
        roomIds = parts.memoryBytes() + ROOM_BYTES_PER_ID * comingIds <= budgetBytes ? comingIds : 0;
    }

    /** Builds a range that has no part yet. */
    void build(HashRange range) {
        replace(range, live.ids() >> range.depth(), 0);
    }

    /** Puts loaded parts where their range has none yet, or frees them if they don't fit the budget. */
    void adopt(List<TablePart> loaded) {
        if (parts.memoryBytes() + TablePart.memoryBytes(loaded) <= budgetBytes) {
            parts.install(loaded, 0);
        } else {
            loaded.forEach(part -> part.table.free());
        }
    }

    void rebuild(TablePart part) {
        rebuild(part, part.ids() + (live.newIds(part.end) >> part.range.depth()));
    }

    /** Takes in the new segments and lets go of the expired ones. It reads locators, and writes any that are missing. */
    void update(TablePart part) {
        update(part, true);
    }

    /** The same for a part that was just loaded. It is not built smaller, which can wait until the replica can lead. */
    void catchUp(TablePart part) {
        update(part, false);
    }

    private void update(TablePart part, boolean mayShrink) {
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
            split(part).forEach(half -> update(half, mayShrink));
            return;
        }
        if (outgrown || (mayShrink && (sparse || coarse))) {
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
            synchronized (parts) {
                table.removeMoved(slice, number, live.first());
                table.addRest(slice, number);
                part.end = number + 1;
            }
        }
    }

    /** Only if a build might take as much memory, so that the table is no larger for it. */
    private boolean maySplit(TablePart part, long ids) {
        CuckooTable table = part.table;
        return table.canSplit(part.end)
                && 2 * table.lines() > maxPartLines
                && parts.memoryBytes() + table.memoryBytes() <= budgetBytes
                && !PartSize.isTooLarge(2 * table.lines(), part.range, ids + (roomIds >> part.range.depth()));
    }

    private List<TablePart> split(TablePart part) {
        List<CuckooTable> tables = part.table.split();
        List<TablePart> halves = List.of(
                new TablePart(part.range.half(0), tables.get(0), part.end),
                new TablePart(part.range.half(1), tables.get(1), part.end));
        parts.install(halves, part.table.memoryBytes());
        part.table.free();
        return halves;
    }

    private void sweep(TablePart part) {
        synchronized (parts) {
            part.table.removeBefore(live.first());
            if (part.spilled != null && isSpillExpired(part)) {
                part.spilled.deleteSpill();
                part.spilled = null;
            }
        }
    }

    private boolean isSpillExpired(TablePart part) {
        return part.spilled != null && part.spillEnd <= live.first();
    }

    private void rebuild(TablePart part, long expectedIds) {
        replace(part.range, expectedIds, part.table.memoryBytes());
        part.table.free();
        if (part.spilled != null) {
            part.spilled.deleteSpill();
        }
    }

    /** Builds the range anew, and puts it in place of what took {@code freedBytes}. */
    private void replace(HashRange range, long expectedIds, long freedBytes) {
        List<TablePart> built = new ArrayList<>();
        try {
            build(range, expectedIds, parts.memoryBytes() - freedBytes, built);
            parts.install(built, freedBytes);
        } catch (RuntimeException failure) {
            built.forEach(part -> part.table.free());
            throw failure;
        }
    }

    /** Adds one part or more to the list, and returns {@code usedBytes} with their memory. */
    private long build(HashRange range, long expectedIds, long usedBytes, List<TablePart> into) {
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
            into.add(new TablePart(range, table, live.end()));
        } else {
            table.spill(store, spillNames.get());
            int freshLines = Math.max(MIN_FRESH_LINES, lines / SPILLED_SHARE);
            into.add(new TablePart(range, new CuckooTable(range.depth(), 0, freshLines, 0, live.end()), live.end()));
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
