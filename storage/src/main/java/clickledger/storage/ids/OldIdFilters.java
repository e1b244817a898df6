package clickledger.storage.ids;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bloom filters of the ids in groups of rolled segments. A backfilled row must be compared with three days of segments, and
 * they spare it a read of each one's locator. They are a cache: made when a backfill asks, and dropped soon after. For any thread.
 */
final class OldIdFilters {
    /** Looks for rising hashes in the history's segment at an index. */
    interface Search {
        void in(int index, long[] hashes);
    }

    static final int GROUP_SEGMENTS = 16;

    /** About one in 250 other ids then passes. */
    private static final int IDS_A_WORD = 4;

    private static final int BITS_AN_ID = 6;
    private static final long KEPT_MS = 600_000;

    /** A locator is read in ranges of hashes that have about 2^16 entries. */
    private static final int READ_BITS = 16;

    private static final class Filter {
        final int size;
        private long @Nullable [] words;

        Filter(int size) {
            this.size = size;
        }

        synchronized long[] words(SegmentHistory history, int firstIndex) {
            if (words == null) {
                long[] made = new long[size];
                IdSlice ids = new IdSlice();
                for (int index = firstIndex; index < firstIndex + GROUP_SEGMENTS; index++) {
                    LocatorFile locator = history.locatorFile(index);
                    int depth = Integer.SIZE
                            - Integer.numberOfLeadingZeros(history.info(index).attempts() >> READ_BITS);
                    for (int prefix = 0; prefix < 1 << depth; prefix++) {
                        locator.readIds(new HashRange(depth, prefix), ids);
                        for (int i = 0; i < ids.count; i++) {
                            made[wordOf(ids.present[i], size)] |= bitsOf(ids.present[i]);
                        }
                    }
                }
                words = made;
            }
            return words;
        }
    }

    private final LongSupplier budgetBytes;

    // Guarded by this. The filters are by their first segment.
    private final NavigableMap<Long, Filter> filters = new TreeMap<>();
    private long usedAtMs;
    private volatile long bytes;

    OldIdFilters(LongSupplier budgetBytes) {
        this.budgetBytes = budgetBytes;
    }

    /** Has each segment searched for the ids that it may hold near their times, newest first. */
    void narrow(SegmentHistory history, SoughtIds all, Search search) {
        LongSummaryStatistics times = Arrays.stream(all.eventTimesMs()).summaryStatistics();
        int[] indexes = IntStream.range(0, times.getCount() == 0 ? 0 : history.segments())
                .map(age -> history.segments() - 1 - age)
                .filter(index -> history.info(index)
                        .mayHaveEvents(times.getMin() - ClickRules.HORIZON_MS, times.getMax() + ClickRules.HORIZON_MS))
                .toArray();
        Set<Long> needed = Arrays.stream(indexes)
                .mapToObj(index -> groupOf(history.info(index)))
                .collect(Collectors.toSet());
        long group = -1;
        SoughtIds passed = all;
        for (int index : indexes) {
            SegmentInfo info = history.info(index);
            if (groupOf(info) != group) {
                group = groupOf(info);
                passed = passing(history, index - (int) (info.number() - group), all, needed);
            }
            search.in(index, passed.near(info));
        }
    }

    /** It is cheap. */
    void expire(long stampMs) {
        if (bytes > 0) {
            synchronized (this) {
                if (stampMs - usedAtMs > KEPT_MS) {
                    keepOnly(Set.of());
                }
            }
        }
    }

    long memoryBytes() {
        return bytes;
    }

    /** All pass if the group is not whole, or there is no room for its filter. */
    private SoughtIds passing(SegmentHistory history, int firstIndex, SoughtIds all, Set<Long> needed) {
        Filter filter = firstIndex < 0 || firstIndex + GROUP_SEGMENTS >= history.segments()
                ? null
                : reserve(history, firstIndex, needed);
        if (filter == null) {
            return all;
        }
        long[] words = filter.words(history, firstIndex);
        return all.only(hash -> (~words[wordOf(hash, words.length)] & bitsOf(hash)) == 0);
    }

    private synchronized @Nullable Filter reserve(SegmentHistory history, int firstIndex, Set<Long> needed) {
        usedAtMs = Math.max(usedAtMs, history.info(history.segments() - 1).lastStampMs());
        long group = history.info(firstIndex).number();
        if (!filters.containsKey(group)) {
            int size = 1
                    + IntStream.range(firstIndex, firstIndex + GROUP_SEGMENTS)
                                    .map(index -> history.info(index).attempts())
                                    .sum()
                            / IDS_A_WORD;
            long mostBytes = budgetBytes.getAsLong() - (long) Long.BYTES * size;
            if (bytes > mostBytes) {
                keepOnly(needed);
            }
            if (bytes <= mostBytes) {
                filters.put(group, new Filter(size));
                count();
            }
        }
        return filters.get(group);
    }

    private void keepOnly(Set<Long> groups) {
        filters.keySet().retainAll(groups);
        count();
    }

    private void count() {
        bytes = filters.values().stream()
                .mapToLong(filter -> (long) Long.BYTES * filter.size)
                .sum();
    }

    private static long groupOf(SegmentInfo info) {
        return info.number() - info.number() % GROUP_SEGMENTS;
    }

    private static int wordOf(long hash, int words) {
        return (int) Math.unsignedMultiplyHigh(hash, words);
    }

    private static long bitsOf(long hash) {
        long places = HashCommon.murmurHash3(hash);
        long bits = 0;
        for (int i = 0; i < BITS_AN_ID; i++) {
            bits |= 1L << (places >>> (Byte.SIZE * i));
        }
        return bits;
    }
}
