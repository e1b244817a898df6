package clickledger.core.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.Search.Burst;
import clickledger.core.explain.Search.ClickSum;
import clickledger.core.replica.Refusal;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.Object2BooleanOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the bursts that are over a limit, across all click shards. Most bursts are a click or two, and far too many to
 * keep. So it counts clicks by their burst's hash bucket, which can only overstate, and then counts exactly the bursts
 * of the buckets that are over the limit.
 */
final class BurstCounter {
    private static final int MAX_EXACT_BURSTS = 500_000;

    /** A key, and its slots in the maps that hold it at once. */
    private static final int BURST_BYTES = 88;

    private final ClickLogs logs;
    private final int limit;
    private final BurstRoom.Seat seat;

    private final BucketCounts bucketClicks;

    /** A bucket never falls below the limit again, so no later click of these is missed. */
    private final Object2LongMap<BurstKey> exactClicks = new Object2LongOpenHashMap<>();

    /** The bursts of crowded buckets in the part that is being counted. */
    private Object2LongMap<BurstKey> freshClicks = new Object2LongOpenHashMap<>();

    private List<Long> counted;

    BurstCounter(ClickLogs logs, int limit, BurstRoom.Seat seat) {
        this.logs = logs;
        this.limit = limit;
        this.seat = seat;
        bucketClicks = new BucketCounts(limit);
        counted = logs.starts();
    }

    /**
     * Counts on to {@code end}, and gives the bursts over the limit that have clicks after {@code from}: each with
     * whether it has clicks before {@code from} that were within the limit there. The filter may only narrow.
     */
    CompletableFuture<Map<BurstKey, Boolean>> offenders(ClickFilter filter, List<Long> from, List<Long> end) {
        IntSet crowded = new IntOpenHashSet();
        List<Long> before = counted;
        counted = end;
        return logs.buckets(filter, before, from, bucketClicks::add)
                .thenCompose(_ -> logs.buckets(filter, from, end, bucket -> {
                    if (bucketClicks.add(bucket) && crowded.add(bucket)) {
                        requireRoom(crowded.size());
                    }
                }))
                .thenCompose(_ -> logs.sum(filter, crowded.intStream().sorted().toArray(), from, end, this::addFresh))
                .thenCompose(_ -> countEarlier(filter, from))
                .thenApply(_ -> judge());
    }

    long heldBytes() {
        return bucketClicks.sizeBytes() + (long) BURST_BYTES * (exactClicks.size() + freshClicks.size());
    }

    /** Sorted, as a search takes them. */
    static int[] bucketsOf(Collection<BurstKey> bursts) {
        return bursts.stream().mapToInt(BurstKey::bucket).sorted().distinct().toArray();
    }

    /** The filter, for no more minutes than the bursts span. */
    static ClickFilter narrow(ClickFilter filter, Collection<BurstKey> bursts) {
        LongSummaryStatistics startsMs =
                bursts.stream().mapToLong(BurstKey::startMs).summaryStatistics();
        return filter.within(startsMs.getMin(), startsMs.getMax() + Burst.MINUTE_MS);
    }

    private void addFresh(ClickSum sum) {
        freshClicks.mergeLong(BurstKey.of(sum.burst()), sum.clicks(), Long::sum);
        requireRoom(freshClicks.size());
    }

    private CompletableFuture<?> countEarlier(ClickFilter filter, List<Long> end) {
        Object2LongMap<BurstKey> earlier = new Object2LongOpenHashMap<>(freshClicks.size());
        freshClicks.keySet().stream()
                .filter(burst -> !exactClicks.containsKey(burst))
                .forEach(burst -> earlier.put(burst, 0));
        return logs.sum(
                        narrow(filter, earlier.keySet()),
                        bucketsOf(earlier.keySet()),
                        logs.starts(),
                        end,
                        sum -> earlier.computeLongIfPresent(
                                BurstKey.of(sum.burst()), (_, clicks) -> clicks + sum.clicks()))
                .thenRun(() -> exactClicks.putAll(earlier));
    }

    private Map<BurstKey, Boolean> judge() {
        Object2LongMap<BurstKey> fresh = freshClicks;
        freshClicks = new Object2LongOpenHashMap<>();
        requireRoom(exactClicks.size());
        Map<BurstKey, Boolean> offenders = new Object2BooleanOpenHashMap<>(fresh.size());
        fresh.forEach((burst, clicks) -> {
            long total = exactClicks.mergeLong(burst, clicks, Long::sum);
            if (total > limit) {
                offenders.put(burst, total > clicks && total - clicks <= limit);
            }
        });
        return offenders;
    }

    private void requireRoom(int bursts) {
        if (bursts > MAX_EXACT_BURSTS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "over " + MAX_EXACT_BURSTS + " combinations of source, ad and minute are near or over"
                            + " max_clicks_per_minute; raise it, name an advertiser or a source, or take a shorter time");
        }
        seat.requireRoom(this);
    }
}
