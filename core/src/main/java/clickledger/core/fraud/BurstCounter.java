package clickledger.core.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.Search.Burst;
import clickledger.core.explain.Search.ClickSum;
import clickledger.core.replica.Refusal;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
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

    private final ClickLogs logs;
    private final int limit;

    /** 32 MB. A count that reaches the largest value stays there. */
    private final char[] bucketClicks = new char[Burst.BUCKETS];

    /** A bucket never falls below the limit again, so no later click of these is missed. */
    private final Map<Burst, Long> exactClicks = new HashMap<>();

    private List<Long> counted;

    BurstCounter(ClickLogs logs, int limit) {
        this.logs = logs;
        this.limit = limit;
        this.counted = logs.starts();
    }

    /**
     * Counts on to {@code end}, and gives the bursts over the limit that have clicks after {@code from}: each with
     * whether it has clicks before {@code from} that were within the limit there. The filter may only narrow.
     */
    CompletableFuture<Map<Burst, Boolean>> offenders(ClickFilter filter, List<Long> from, List<Long> end) {
        IntSet crowded = new IntOpenHashSet();
        Map<Burst, Long> fresh = new HashMap<>();
        List<Long> before = counted;
        counted = end;
        return logs.buckets(filter, before, from, this::add)
                .thenCompose(_ -> logs.buckets(filter, from, end, bucket -> {
                    if (add(bucket) && crowded.add(bucket)) {
                        requireRoom(crowded.size());
                    }
                }))
                .thenCompose(_ ->
                        logs.sum(filter, crowded.intStream().sorted().toArray(), from, end, sum -> add(fresh, sum)))
                .thenCompose(_ -> countEarlier(filter, fresh.keySet(), from))
                .thenApply(_ -> judge(fresh));
    }

    /** Sorted, as a search takes them. */
    static int[] bucketsOf(Collection<Burst> bursts) {
        return bursts.stream().mapToInt(Burst::bucket).sorted().distinct().toArray();
    }

    /** The filter, for no more minutes than the bursts span. */
    static ClickFilter narrow(ClickFilter filter, Collection<Burst> bursts) {
        LongSummaryStatistics startsMs =
                bursts.stream().mapToLong(Burst::startMs).summaryStatistics();
        return filter.within(startsMs.getMin(), startsMs.getMax() + Burst.MINUTE_MS);
    }

    /** Says whether the bucket may be over the limit now. */
    private boolean add(int bucket) {
        return bucketClicks[bucket] == Character.MAX_VALUE || ++bucketClicks[bucket] > limit;
    }

    private CompletableFuture<?> countEarlier(ClickFilter filter, Collection<Burst> bursts, List<Long> end) {
        Map<Burst, Long> earlier = new HashMap<>();
        bursts.stream().filter(burst -> !exactClicks.containsKey(burst)).forEach(burst -> earlier.put(burst, 0L));
        return logs.sum(
                        narrow(filter, earlier.keySet()),
                        bucketsOf(earlier.keySet()),
                        logs.starts(),
                        end,
                        sum -> earlier.computeIfPresent(sum.burst(), (_, clicks) -> clicks + sum.clicks()))
                .thenRun(() -> exactClicks.putAll(earlier));
    }

    private Map<Burst, Boolean> judge(Map<Burst, Long> fresh) {
        requireRoom(exactClicks.size());
        Map<Burst, Boolean> offenders = new HashMap<>();
        fresh.forEach((burst, clicks) -> {
            long total = exactClicks.merge(burst, clicks, Long::sum);
            if (total > limit) {
                offenders.put(burst, total > clicks && total - clicks <= limit);
            }
        });
        return offenders;
    }

    private static void add(Map<Burst, Long> counts, ClickSum sum) {
        counts.merge(sum.burst(), (long) sum.clicks(), Long::sum);
        requireRoom(counts.size());
    }

    private static void requireRoom(int bursts) {
        if (bursts > MAX_EXACT_BURSTS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "over " + MAX_EXACT_BURSTS + " combinations of source, ad and minute are near or over"
                            + " max_clicks_per_minute; raise it, name an advertiser or a source, or take a shorter time");
        }
    }
}
