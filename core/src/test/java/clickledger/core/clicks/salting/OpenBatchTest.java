package clickledger.core.clicks.salting;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.blocks.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.ClusterSpec.Salting;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class OpenBatchTest {
    private static final int PERIOD = 20_823;
    private static final int MINUTE = PERIOD * 1440;
    private static final long MAX_COST_MICROS = 1_000_000_000_000L;

    private record Slice(long adId, int minute, int period, int kind) {}

    private final Random random = new Random(1);
    private final HeavyHitters sketch = new HeavyHitters(HeavyHitters.State.empty());
    private final Map<Slice, BigInteger> received = new HashMap<>();

    @ParameterizedTest
    @EnumSource(Salting.class)
    void sumsAreExactWhileAdsTurnHotAndCold(Salting salting) {
        OpenBatch batch = batch(salting);

        Map<Slice, BigInteger> added = new HashMap<>();
        for (int tick = 0; tick < 60; tick++) {
            for (int i = 0; i < 3000; i++) {
                long adId = random.nextInt(10) < 4 ? 1 + tick / 7 % 3 : 1 + random.nextInt(5000);
                Slice slice =
                        new Slice(adId, MINUTE - random.nextInt(3), PERIOD + random.nextInt(2), random.nextInt(4));
                long costMicros = random.nextLong(MAX_COST_MICROS + 1);
                batch.add(adId % 13 + 1, adId, slice.minute(), slice.period(), slice.kind(), costMicros);
                added.merge(slice, packed(1, costMicros), BigInteger::add);
            }
            receive(batch.close(tick, 0, 0));
        }
        assertThat(received).isEqualTo(added);
        switch (salting) {
            case NONE -> assertThat(batch.takeCounts().rows()).isEqualTo(180_000);
            case HOT -> assertThat(batch.takeCounts().saltedChanges()).isBetween(66_000L, 74_000L);
            case ALL -> assertThat(batch.takeCounts().saltedChanges()).isEqualTo(180_000);
        }
    }

    @ParameterizedTest
    @EnumSource(Salting.class)
    void noSumOverflowsAndNoPartOutgrowsALogEntry(Salting salting) {
        OpenBatch batch = batch(salting);
        int clicks = 10_000_000;
        for (int i = 0; i < clicks; i++) {
            if (batch.isFull()) {
                receive(batch.close(0, 0, 0));
            }
            batch.add(1, 1, MINUTE, PERIOD, DeltaRows.ON_TIME, MAX_COST_MICROS);
        }
        receive(batch.close(0, 0, 0));
        assertThat(received.values()).containsExactly(packed(1, MAX_COST_MICROS).multiply(BigInteger.valueOf(clicks)));
    }

    /** A replay of a migrated log must end its batches where 0.2.0 did. */
    @ParameterizedTest
    @CsvSource({"HOT,506752", "ALL,192374", "NONE,494283"})
    void aBatchIsFullWhereItWasIn020(Salting salting, int changes) {
        OpenBatch batch = batch(salting);
        int added = 0;
        for (; !batch.isFull(); added++) {
            long adId = random.nextInt(3) == 0 ? random.nextInt(3000) : random.nextInt(1 << 30);
            batch.add(adId % 13 + 1, adId, MINUTE, PERIOD, 0, random.nextInt(1_000_000));
        }
        assertThat(added).isEqualTo(changes);
    }

    @Test
    void rowsOfUsualAndUnusualLengthsComeBackUnchanged() {
        for (int minute : new int[] {0, (1 << 21) - 1, 1 << 21, MINUTE, (1 << 28) - 1, 1 << 28}) {
            for (int laterDays : new int[] {-1, 0, 15, 16}) {
                for (long count : new long[] {1, 127, 128}) {
                    ByteWriter packed = new ByteWriter(1);
                    int period = minute / 1440 + laterDays;
                    DeltaRows.append(packed, 1, 2, minute, period, DeltaRows.REINSTATE, count, 5);
                    DeltaRows row = new DeltaRows(packed.toArray());

                    assertThat(row.next()).isTrue();
                    assertThat(List.of(row.minute(), row.billingPeriod(), row.kind(), row.count(), row.costMicros()))
                            .isEqualTo(List.of(minute, period, DeltaRows.REINSTATE, count, 5L));
                }
            }
        }
    }

    @Test
    void viralAdsAreFoundWithinAFewHundredClicksAndCoolWhenTheyStop() {
        for (int i = 0; i < 500; i++) {
            sketch.vote(7, i % 5 < 2 ? 1 + i % 5 : 100 + random.nextInt(3_000_000));
        }
        assertThat(sketch.hotAds()).extracting(HeavyHitters.HotAd::adId).containsExactlyInAnyOrder(1L, 2L);
        assertThat(sketch.hotAds().getFirst().share()).isBetween(0.15, 0.2);
        for (int tick = 0; tick < 3; tick++) {
            sketch.decay();
        }
        assertThat(sketch.hotAds()).isEmpty();
    }

    @Test
    void flatTrafficHasNoHotAd() {
        for (int i = 0; i < 1_000_000; i++) {
            assertThat(sketch.vote(7, 1 + random.nextInt(100_000))).isLessThan(HeavyHitters.HOT_LEAD);
        }
    }

    private OpenBatch batch(Salting salting) {
        BillingCalendar calendar = BillingCalendar.of(ZoneOffset.UTC, 0, 0);
        return new OpenBatch(
                new ClusterSpec("test", 0, true, calendar, "USD", 2, 1, 3, salting, 42, 8000),
                OpenBatch.SLOT_BITS_OF_020);
    }

    private void receive(List<DeltaBatch> parts) {
        for (DeltaBatch part : parts) {
            assertThat(part.rows().length).isLessThanOrEqualTo(DeltaBatch.MAX_ROW_BYTES);
            for (DeltaRows row = new DeltaRows(part.rows()); row.next(); ) {
                Slice slice = new Slice(row.adId(), row.minute(), row.billingPeriod(), row.kind());
                received.merge(slice, packed(row.count(), row.costMicros()), BigInteger::add);
            }
        }
    }

    /** A count and a cost in one number that adds like the pair. */
    private static BigInteger packed(long count, long costMicros) {
        return BigInteger.valueOf(count).shiftLeft(128).add(BigInteger.valueOf(costMicros));
    }
}
