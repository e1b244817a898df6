package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.io.ByteWriter;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.ledger.shard.LedgerLimits;
import org.junit.jupiter.api.Test;

/** What reads of spend cost, in steps and in room. {@link LedgerPropertyTest} checks their figures. */
class SpendTest {
    private static final int TODAY = 20_823;
    private static final long NOON_MS = TODAY * 86_400_000L + 43_200_000;

    private final TestShard shard = new TestShard(TestShard.spec("UTC", NOON_MS, 1, true), LedgerLimits.TINY);
    private long batches;
    private int steps;

    @Test
    void aFollowersWorkFollowsWhatChanged() {
        click(TODAY, 1, 900);
        Place place = read(TODAY, Place.START).next(Place.START);
        assertThat(steps).isGreaterThan(100);
        click(TODAY + 1, 1, 1);
        assertThat(read(TODAY, place).ads()).isEmpty();

        click(TODAY, 500, 502);

        assertThat(read(TODAY, place).ads())
                .extracting(ad -> ad.place().adId() + " " + ad.total().clicks())
                .containsExactly("500 2", "501 2", "502 2");
        assertThat(steps).isOne();
        assertThat(read(TODAY, Place.START).ads()).hasSize(900);
        assertThat(steps).isOne();
    }

    @Test
    void aLaterDayTakesTheRoomOfAnEarlierOneWhileItIsFollowed() {
        click(TODAY - 1, 1, 600);
        click(TODAY, 1, 600);
        assertThat(read(TODAY - 1, Place.START).ads()).hasSize(600);
        assertThat(read(TODAY, Place.START).ads()).hasSize(600);

        assertThatThrownBy(() -> read(TODAY - 1, Place.START))
                .hasMessageContaining("no room for the spend of 2027-01-04");
        click(TODAY, 601, 700);
        assertThat(read(TODAY, Place.START).ads()).hasSize(700);

        shard.loop().run(11_000);
        assertThat(read(TODAY - 1, Place.START).ads()).hasSize(600);
    }

    @Test
    void aDayWithTooManyAdsIsRefusedAndTheNextTimeAtOnce() {
        click(TODAY, 1, 1200);
        for (int round = 0; round < 2; round++) {
            assertThatThrownBy(() -> read(TODAY, Place.START)).hasMessageContainingAll("1000 ads", "memory.heap");
        }
        assertThat(steps).isOne();
    }

    @Test
    void aDayThatNobodyReadsIsForgotten() {
        click(TODAY, 1, 100);
        read(TODAY, Place.START);
        shard.loop().run(601_000);
        click(TODAY, 1, 0);

        assertThat(read(TODAY, Place.START).ads()).hasSize(100);
        assertThat(steps).isGreaterThan(10);
    }

    @Test
    void aPlaceAheadOfTheLedgerIsRefused() {
        click(TODAY, 1, 1);
        assertThatThrownBy(() -> read(TODAY, Place.before(3))).hasMessageContaining("start again");
    }

    private void click(int day, int firstAd, int lastAd) {
        ByteWriter rows = new ByteWriter(64);
        for (int ad = firstAd; ad <= lastAd; ad++) {
            DeltaRows.append(rows, 1, ad, day * 1440, Math.max(day, TODAY), DeltaRows.LATE, 1, 100);
        }
        batches++;
        shard.deliver(0, new DeltaBatch(batches, NOON_MS + batches, batches, rows.toArray()));
        shard.loop().run(0);
    }

    private Spend read(int day, Place after) {
        for (steps = 1; ; steps++) {
            Spend spend = shard.call(new ReadSpend(day, after, 10_000));
            if (spend.caughtUp()) {
                return spend;
            }
            assertThat(steps).isLessThan(10_000);
        }
    }
}
