package clickledger.sealing;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Adjustment;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Request;
import clickledger.core.sealing.GetPeriod;
import clickledger.core.sealing.Recounting;
import clickledger.core.time.SetClock;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** Mending the period of an advertiser with very many ads takes few rounds, and no message as large as its ads. */
class WideSealingTest {
    private static final int ADS = 150_000;
    private static final int MINUTE = SealingTest.PERIOD * 1440;
    private static final Amounts CLICK = new Amounts(1, 0, BigInteger.TEN);

    private final NavigableMap<WindowKey, Amounts> recounted = new TreeMap<>();
    private final NavigableMap<WindowKey, Amounts> billed = new TreeMap<>();
    private final List<Integer> adjustedByRound = new ArrayList<>();
    private int longestAnswer;

    @Test
    void sevenHundredScatteredWindowsAreMendedInOneRound() {
        fill(ad -> ad, ad -> ad % 200 == 0 && ad <= 700 * 200);

        seal();

        assertThat(adjustedByRound).containsExactly(700);
    }

    @Test
    void adsThatShareEveryBucketAreComparedPageByPage() {
        fill(ad -> ad * Integer.MAX_VALUE, ad -> ad == ADS);

        seal();

        assertThat(adjustedByRound).containsExactly(1);
    }

    @Test
    void aLargeLossIsMendedPartByPart() {
        fill(ad -> ad, ad -> ad % 10 == 0);

        seal();

        assertThat(adjustedByRound).hasSizeBetween(2, 5);
    }

    private void fill(LongUnaryOperator adId, LongPredicate lost) {
        for (long ad = 1; ad <= ADS; ad++) {
            WindowKey window = new WindowKey(17, adId.applyAsLong(ad), MINUTE);
            recounted.put(window, CLICK);
            if (!lost.test(ad)) {
                billed.put(window, CLICK);
            }
        }
    }

    private void seal() {
        ScriptedCluster cluster = new ScriptedCluster(SealingTest.SPEC) {
            @Override
            Object answer(int node, Request<?> request) {
                return switch (request) {
                    case Recounting.Recount _ ->
                        new Recounting.Progress(new Recounting.Result(
                                partition(recounted),
                                Amounts.ZERO,
                                0,
                                0,
                                0,
                                0,
                                ((Recounting.Progress) super.answer(node, request))
                                        .result()
                                        .archive(),
                                null));
                    case Recounting.RecountBuckets(var _, Sealing.SumBuckets sum) ->
                        new Recounting.Buckets(buckets(recounted, sum.scope(), sum.bits()));
                    case Recounting.RecountWindows(var _, Sealing.SumWindows sum) ->
                        new Recounting.Windows(windows(recounted, sum));
                    case Sealing.SumPartitions _ -> new Sealing.PartitionSums(0, partition(billed));
                    case Sealing.SumBuckets sum -> new Sealing.BucketSums(0, buckets(billed, sum.scope(), sum.bits()));
                    case Sealing.SumWindows sum -> new Sealing.WindowSums(0, windows(billed, sum));
                    case Sealing.Adjust adjust -> adjust(adjust.adjustments());
                    case Sealing.ClosePeriod close -> closed(close.period());
                    case Sealing.HashPeriod hash -> new Sealing.HashedPeriod(closed(hash.period()), "r", "e");
                    default -> super.answer(node, request);
                };
            }
        };
        cluster.ask(new SetClock(SealingTest.CUT_MS));
        cluster.loop.run(60_000);

        assertThat(cluster.ask(new GetPeriod(SealingTest.PERIOD)).seal()).isNotNull();
        assertThat(billed.equals(recounted)).isTrue();
        assertThat(longestAnswer).isLessThan(ADS / 4);
    }

    private Sealing.ClosedPeriod closed(int period) {
        Amounts total = partition(billed).getFirst().total();
        return new Sealing.ClosedPeriod(period, "c", ADS, 0, total, Amounts.ZERO, Amounts.ZERO, 1);
    }

    private Sealing.Adjusted adjust(List<Adjustment> adjustments) {
        adjustments.forEach(one ->
                billed.merge(new WindowKey(one.advertiserId(), one.adId(), one.minute()), one.delta(), Amounts::plus));
        adjustedByRound.add(adjustments.size());
        return new Sealing.Adjusted(0);
    }

    private static List<Sealing.PartitionSum> partition(Map<WindowKey, Amounts> side) {
        return List.of(new Sealing.PartitionSum(
                Partitions.ofAdvertiser(17), side.values().stream().reduce(Amounts.ZERO, Amounts::plus), 0));
    }

    private List<Sealing.BucketSum> buckets(Map<WindowKey, Amounts> side, Sealing.Scope scope, int bits) {
        Map<Integer, Amounts> sums = new HashMap<>();
        side.forEach((window, total) -> {
            if (scope.hasBucketOf(17, window.adId(), MINUTE)) {
                sums.merge(WindowDigest.bucket(17, window.adId(), MINUTE, bits), total, Amounts::plus);
            }
        });
        longestAnswer = Math.max(longestAnswer, sums.size());
        return sums.entrySet().stream()
                .map(sum -> new Sealing.BucketSum(
                        sum.getKey(), sum.getValue(), 0, sum.getValue().clicks()))
                .toList();
    }

    private List<Sealing.WindowSum> windows(NavigableMap<WindowKey, Amounts> side, Sealing.SumWindows sum) {
        longestAnswer = Math.max(longestAnswer, sum.limit());
        return side.tailMap(sum.after(), false).entrySet().stream()
                .filter(window -> sum.scope().hasBucketOf(17, window.getKey().adId(), MINUTE))
                .limit(sum.limit())
                .map(window -> new Sealing.WindowSum(window.getKey(), window.getValue()))
                .toList();
    }
}
