package clickledger.core.fraud;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.Search.Burst;
import clickledger.core.explain.Search.ClickSum;
import clickledger.core.model.ByShard;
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
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the bursts that are over a limit, across all click shards. Most bursts are a click or two, and far too many to
 * keep. So it counts clicks by their burst's hash bucket, which can only overstate, and then counts exactly the bursts
 * of the buckets that are over the limit. If those are too many to hold, it takes them a {@link Slice} at a time.
 */
final class BurstCounter {
    private static final int MAX_EXACT_BURSTS = 500_000;

    /** Smaller slices would take so many searches that it is better to say that the room is too small. */
    private static final int MIN_SLICE_BURSTS = 1000;

    /** A key, and its slots in the maps that hold it at once. */
    private static final int BURST_BYTES = 88;

    /** One call of {@link #offenders}, with its answer so far. */
    private record Question(
            ClickFilter filter, ByShard<Long> from, ByShard<Long> end, Map<BurstKey, Boolean> offenders) {
        Question within(Slice slice) {
            return new Question(slice.narrow(filter), from, end, offenders);
        }
    }

    /** The bursts of some minutes, in a range of buckets. Its minutes are halved first, which thins every bucket. */
    private record Slice(List<Long> startsMs, int fromBucket, int toBucket) {
        ClickFilter narrow(ClickFilter filter) {
            return filter.within(startsMs.getFirst(), startsMs.getLast() + Burst.MINUTE_MS);
        }

        List<Slice> halves() {
            int minutes = startsMs.size();
            if (minutes > 1) {
                return List.of(
                        new Slice(startsMs.subList(0, minutes / 2), fromBucket, toBucket),
                        new Slice(startsMs.subList(minutes / 2, minutes), fromBucket, toBucket));
            }
            int middle = (fromBucket + toBucket) / 2;
            if (middle == fromBucket) {
                throw new Refusal(
                        Refusal.Code.INVALID,
                        "more combinations of source and ad share a hash in one minute than can be counted");
            }
            return List.of(new Slice(startsMs, fromBucket, middle), new Slice(startsMs, middle, toBucket));
        }
    }

    /** The crowded buckets have more bursts than can be held at once, though all may be harmless. */
    private static final class Overflow extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final ClickLogs logs;
    private final int limit;
    private final BurstRoom.Seat seat;

    private final BucketCounts bucketClicks;

    /** The bursts over the limit. Their buckets are over it too, so no later click of these is missed. */
    private final Object2LongMap<BurstKey> exactClicks = new Object2LongOpenHashMap<>();

    /** The bursts of crowded buckets in the part that is being counted. */
    private Object2LongMap<BurstKey> freshClicks = new Object2LongOpenHashMap<>();

    private ByShard<Long> counted;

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
    CompletableFuture<Map<BurstKey, Boolean>> offenders(ClickFilter filter, ByShard<Long> from, ByShard<Long> end) {
        ByShard<Long> before = counted;
        counted = end;
        Question question = new Question(filter, from, end, new Object2BooleanOpenHashMap<>());
        return onOverflow(count(question, before, 0, Burst.BUCKETS), () -> countInSlices(question))
                .thenApply(_ -> question.offenders());
    }

    long heldBytes() {
        return keptBytes() + (long) BURST_BYTES * freshClicks.size();
    }

    /** What it still holds when a count has ended. */
    long keptBytes() {
        return bucketClicks.sizeBytes() + (long) BURST_BYTES * exactClicks.size();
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

    /** The buckets must have the clicks up to {@code before}. An {@link Overflow} comes before any burst is judged. */
    private CompletableFuture<Void> count(Question question, ByShard<Long> before, int fromBucket, int toBucket) {
        ClickFilter filter = question.filter();
        ByShard<Long> from = question.from();
        ByShard<Long> end = question.end();
        IntSet crowded = new IntOpenHashSet();
        return logs.buckets(filter, before, from, bucketClicks::add)
                .thenCompose(_ -> logs.buckets(filter, from, end, bucket -> {
                    if (bucketClicks.add(bucket) && bucket >= fromBucket && bucket < toBucket && crowded.add(bucket)) {
                        requireRoomForFresh(crowded.size());
                    }
                }))
                .thenCompose(_ -> logs.sum(filter, crowded.intStream().sorted().toArray(), from, end, this::addFresh))
                .thenCompose(_ -> countEarlier(filter, from))
                .thenRun(() -> question.offenders().putAll(judge()));
    }

    /** Every shard's search has ended by the time that a count fails, so none adds to the next. */
    private CompletableFuture<Void> onOverflow(
            CompletableFuture<Void> count, Supplier<CompletableFuture<Void>> instead) {
        return count.exceptionallyCompose(failure -> {
            if (!(Refusal.unwrap(failure) instanceof Overflow)) {
                return count;
            }
            freshClicks = new Object2LongOpenHashMap<>();
            return instead.get();
        });
    }

    /** The slices use up the buckets' counts, so in later calls every bucket is taken to be crowded. */
    private CompletableFuture<Void> countInSlices(Question question) {
        SortedSet<Long> startsMs = new TreeSet<>();
        return logs.sum(
                        question.filter(),
                        null,
                        question.from(),
                        question.end(),
                        sum -> startsMs.add(sum.burst().startMs()))
                .thenCompose(_ -> startsMs.isEmpty()
                        // Duplicates alone have crowded the buckets.
                        ? CompletableFuture.<Void>completedFuture(null)
                        : countHalves(question, new Slice(List.copyOf(startsMs), 0, Burst.BUCKETS)))
                .thenRun(bucketClicks::fill);
    }

    private CompletableFuture<Void> countHalves(Question question, Slice slice) {
        List<Slice> halves = slice.halves();
        return countSlice(question, halves.getFirst()).thenCompose(_ -> countSlice(question, halves.getLast()));
    }

    private CompletableFuture<Void> countSlice(Question question, Slice slice) {
        bucketClicks.clear();
        return onOverflow(
                count(question.within(slice), logs.starts(), slice.fromBucket(), slice.toBucket()),
                () -> countHalves(question, slice));
    }

    private void addFresh(ClickSum sum) {
        freshClicks.mergeLong(BurstKey.of(sum.burst()), sum.clicks(), Long::sum);
        requireRoomForFresh(freshClicks.size());
    }

    private CompletableFuture<?> countEarlier(ClickFilter filter, ByShard<Long> end) {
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
        Map<BurstKey, Boolean> offenders = new Object2BooleanOpenHashMap<>(fresh.size());
        fresh.forEach((burst, clicks) -> {
            long total = exactClicks.mergeLong(burst, clicks, Long::sum);
            if (total > limit) {
                offenders.put(burst, total > clicks && total - clicks <= limit);
            } else {
                exactClicks.removeLong(burst);
            }
        });
        requireRoomForOffenders();
        return offenders;
    }

    private void requireRoomForFresh(int bursts) {
        if (bursts > MAX_EXACT_BURSTS || (bursts > MIN_SLICE_BURSTS && seat.isOutgrown())) {
            throw new Overflow();
        }
        seat.requireRoom(this);
    }

    private void requireRoomForOffenders() {
        if (exactClicks.size() > MAX_EXACT_BURSTS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "over " + MAX_EXACT_BURSTS + " combinations of source, ad and minute are over"
                            + " max_clicks_per_minute; raise it, name an advertiser or a source, or take a shorter time");
        }
        seat.requireRoom(this);
    }
}
