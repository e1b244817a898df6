package clickledger.storage.ids;

import java.lang.foreign.MemorySegment;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Cuts the parts of fingerprint tables out of slabs of huge pages. A part is smaller than a huge page, and on ordinary pages
 * nearly every search would miss the TLB as well as the cache. Safe for any thread. Nothing checks for use after {@link #free}.
 */
final class Slabs {
    static final Slabs SHARED = new Slabs();

    private static final long SLAB_BYTES = 4 * Malloc.HUGE_PAGE_BYTES;

    private record Gap(long address, long bytes) {
        long end() {
            return address + bytes;
        }
    }

    private final NavigableMap<Long, MemorySegment> slabs = new TreeMap<>();

    /** No two gaps of one slab touch. */
    private final NavigableMap<Long, Gap> gaps = new TreeMap<>();

    private final NavigableSet<Gap> gapsBySize =
            new TreeSet<>(Comparator.comparingLong(Gap::bytes).thenComparingLong(Gap::address));

    /** Zeroed, and aligned on a line. */
    MemorySegment allocate(int lines) {
        return cut((long) lines * Line.BYTES).fill((byte) 0);
    }

    private synchronized MemorySegment cut(long bytes) {
        Gap gap = gapsBySize.ceiling(new Gap(0, bytes));
        if (gap == null) {
            MemorySegment slab = Malloc.hugePages(Math.ceilDiv(bytes, SLAB_BYTES) * SLAB_BYTES);
            slabs.put(slab.address(), slab);
            gap = new Gap(slab.address(), slab.byteSize());
        }
        remove(gap);
        if (gap.bytes > bytes) {
            add(new Gap(gap.address + bytes, gap.bytes - bytes));
        }
        MemorySegment slab = slabOf(gap.address);
        return slab.asSlice(gap.address - slab.address(), bytes);
    }

    synchronized void free(MemorySegment part) {
        MemorySegment slab = slabOf(part.address());
        long start = part.address();
        long end = start + part.byteSize();
        Map.Entry<Long, Gap> before = gaps.lowerEntry(start);
        if (before != null && before.getValue().end() == start && start > slab.address()) {
            start = remove(before.getValue()).address;
        }
        Gap after = gaps.get(end);
        if (after != null && end < slab.address() + slab.byteSize()) {
            end = remove(after).end();
        }
        if (end - start == slab.byteSize()) {
            slabs.remove(start);
            Malloc.free(slab);
        } else {
            add(new Gap(start, end - start));
        }
    }

    /** With the gaps. */
    synchronized long heldBytes() {
        return slabs.values().stream().mapToLong(MemorySegment::byteSize).sum();
    }

    private MemorySegment slabOf(long address) {
        return Objects.requireNonNull(slabs.floorEntry(address)).getValue();
    }

    private void add(Gap gap) {
        gaps.put(gap.address, gap);
        gapsBySize.add(gap);
    }

    private Gap remove(Gap gap) {
        gaps.remove(gap.address);
        gapsBySize.remove(gap);
        return gap;
    }
}
