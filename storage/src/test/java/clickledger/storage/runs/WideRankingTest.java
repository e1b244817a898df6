package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CountReads;
import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.CountReads.ReadTopAds;
import clickledger.core.ledger.CountReads.TopAds;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Page;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Top ads of an advertiser with so many rows that threads share them, and that a new range starts from an old one. */
@Tag("slow")
class WideRankingTest {
    private static final long START_MS = Instant.parse("2027-01-05T18:00:00Z").toEpochMilli();
    private static final int MINUTES = 720;
    private static final int FIRST_MINUTE = (int) (START_MS / 60_000) - MINUTES;
    private static final int PUBLISHES = 4;

    private TestShard shard = new TestShard(TestShard.spec("UTC", START_MS, 1, true), LedgerLimits.DEFAULT);
    private final List<List<Delta>> published = new ArrayList<>();

    @BeforeEach
    void fill() {
        Random random = new Random(1);
        for (int publish = 1; publish <= PUBLISHES; publish++) {
            // A few costs make sums pass 64 bits, so that taking them away again must borrow.
            List<Delta> deltas = Stream.generate(() -> new Delta(
                            17,
                            1 + random.nextInt(120_000),
                            FIRST_MINUTE + random.nextInt(MINUTES),
                            shard.spec().firstPeriod(),
                            DeltaRows.LATE,
                            1,
                            random.nextInt(10) == 0 ? Long.MAX_VALUE : random.nextInt(1000)))
                    .limit(160_000)
                    .toList();
            shard.deliver(0, new DeltaBatch(publish, START_MS + publish, publish, Delta.pack(deltas)));
            published.add(deltas);
        }
        shard.loop().run(0);
    }

    @Test
    void everyRangeAndWatermarkIsRankedExactly() {
        check(0, MINUTES, PUBLISHES);
        check(67, MINUTES, PUBLISHES);
        check(60, MINUTES - 13, PUBLISHES - 1);
        check(5, MINUTES + 60, PUBLISHES);
        check(300, 310, 1);
    }

    @Test
    void anotherReadIsAnsweredWhileALargeRankingIsMade() {
        CompletableFuture<?> ranked = shard.replica().handle(new ReadTopAds(17, TimeRange.ALL, null, Page.first(1)));
        CompletableFuture<Boolean> rankedFirst = shard.replica()
                .handle(new CountReads.ReadCounts(17, 1L, TimeRange.ALL, CountReads.Step.DAY, null, Page.first(1)))
                .thenApply(_ -> ranked.isDone());

        assertThat(shard.await(rankedFirst)).isFalse();
        assertThat(((TopAds) shard.await(ranked)).ads()).hasSize(1);
    }

    /** Each ranking under way holds sums of all the ads, so one caller could otherwise fill the node's heap. */
    @Test
    void manyRangesAtOnceTakeTheMemoryOfAFew() {
        long forOne = bytesAllocatedUntilTheFirstAnswer(1);
        shard.restart();
        shard.loop().run(0);

        assertThat(bytesAllocatedUntilTheFirstAnswer(30)).isLessThan(5 * forOne);
    }

    @Test
    void aFloodOfRangesIsRefusedAndDelaysNoOtherToken() {
        List<CompletableFuture<?>> flood = askForRanges(MINUTES / 2, MINUTES);
        CompletableFuture<Long> floodAnsweredFirst = shard.replica()
                .handle(new Query<>("other", new ReadTopAds(17, TimeRange.ALL, null, Page.first(1))))
                .thenApply(_ -> flood.stream()
                        .filter(answer -> answer.state() == Future.State.SUCCESS)
                        .count());

        assertThat(shard.await(floodAnsweredFirst))
                .isLessThan(flood.stream()
                        .filter(answer -> answer.state() == Future.State.SUCCESS)
                        .count());
        assertThat(flood)
                .allMatch(CompletableFuture::isDone)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .isNotEmpty()
                .allMatch(answer -> Refusal.of(answer.exceptionNow()).code() == Refusal.Code.OVERLOADED);
        check(MINUTES - 1, MINUTES, PUBLISHES);
    }

    /** A ranking is found to be large on a query thread, so with none free the limit is that of all a token's reads. */
    @Test
    void aFloodIsRefusedWhileNoQueryRunsAndAnotherTokenIsNot() {
        shard.loop().holdQueries(true);
        List<CompletableFuture<?>> flood = askForRanges(-MINUTES / 2, MINUTES);
        CompletableFuture<?> other =
                shard.replica().handle(new Query<>("other", new ReadTopAds(18, TimeRange.ALL, null, Page.first(1))));
        shard.loop().run(0);
        assertThat(Refusal.of(flood.getLast().exceptionNow()).code()).isEqualTo(Refusal.Code.OVERLOADED);

        shard.loop().holdQueries(false);
        assertThat(((TopAds) shard.await(other)).ads()).isEmpty();
        assertThat(flood).allMatch(CompletableFuture::isDone);
    }

    @Test
    void aSlowRankingGoesOnOnlyWhileSomeoneAsks() {
        ReadTopAds read = new ReadTopAds(17, TimeRange.ALL, null, Page.first(1));
        long wholeBytes = bytesAllocatedUntilTheFirstAnswer(1);
        shard.restart();
        shard.loop().run(0);
        CompletableFuture<?> asked = shard.replica().handle(read);
        // The read first fixes its publish, and then finds the ranking too large to make at once.
        shard.loop()
                .execute(() -> shard.loop()
                        .execute(() -> shard.loop().execute(() -> shard.loop().holdQueries(true))));
        TopAds unfinished = (TopAds) shard.await(asked);
        assertThat(unfinished.isUnfinished()).isTrue();

        shard.loop().run(10_000);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        shard.loop().holdQueries(false);
        shard.loop().run(0);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(wholeBytes / 10);
        assertThat(shard.call(new ReadTopAds(17, TimeRange.ALL, null, new Page(1, unfinished.nextCursor())))
                        .ads())
                .isEqualTo(shard.call(read).ads())
                .hasSize(1);
    }

    @Test
    void adsThatAreTooManyToHoldAreRankedAlike() {
        TestShard small = new TestShard(shard.spec(), LedgerLimits.forHeap(64 << 20, 1));
        shard.log.forEach(small::append);
        small.loop().run(0);
        shard = small;

        check(0, MINUTES, PUBLISHES);
        check(67, MINUTES - 13, PUBLISHES - 1);
    }

    private long bytesAllocatedUntilTheFirstAnswer(int ranges) {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        List<CompletableFuture<?>> answers = askForRanges(0, ranges);
        long bytes = shard.await(CompletableFuture.anyOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> threads.getCurrentThreadAllocatedBytes() - before));
        answers.forEach(
                answer -> assertThat(((TopAds) shard.await(answer)).ads()).hasSize(1));
        return bytes;
    }

    /** One range for each of these minutes, from there to the last. */
    private List<CompletableFuture<?>> askForRanges(int from, int end) {
        return IntStream.range(FIRST_MINUTE + from, FIRST_MINUTE + end)
                .mapToObj(minute -> new TimeRange(minute * 60_000L, START_MS))
                .<CompletableFuture<?>>map(
                        range -> shard.replica().handle(new ReadTopAds(17, range, null, Page.first(1))))
                .toList();
    }

    private void check(int from, int end, int publishes) {
        Map<Long, Amounts> sums = new TreeMap<>();
        published.stream()
                .limit(publishes)
                .flatMap(List::stream)
                .filter(delta -> delta.minute() >= FIRST_MINUTE + from && delta.minute() < FIRST_MINUTE + end)
                .forEach(delta -> sums.merge(
                        delta.adId(), new Amounts(1, 0, BigInteger.valueOf(delta.costMicros())), Amounts::plus));
        List<AdTotal> expected = sums.entrySet().stream()
                .map(ad -> new AdTotal(ad.getKey(), ad.getValue()))
                .sorted(Comparator.comparing(ad -> ad.total().costMicros().negate()))
                .toList();
        TimeRange range = new TimeRange((FIRST_MINUTE + from) * 60_000L, (FIRST_MINUTE + end) * 60_000L);

        assertThat(Pages.all(
                        50_000,
                        page -> shard.call(new ReadTopAds(17, range, START_MS + publishes, page)),
                        TopAds::ads,
                        TopAds::nextCursor))
                .isEqualTo(expected);
    }
}
