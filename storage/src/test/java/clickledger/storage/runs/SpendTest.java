package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.ByteWriter;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.shard.LedgerLimits;
import clickledger.core.ledger.spend.SpendCache;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.ByShard;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 9, 64})
    void aNodeThatLeadsAllItsShardsGivesSpendUnderAFifthOfItsHeap(int replicas) {
        long heapBytes = 4L << 30;
        long bytesAnAd = 90;

        assertThat(bytesAnAd * LedgerLimits.forHeap(heapBytes, replicas).spendAds() * replicas)
                .isBetween(heapBytes / 6, heapBytes / 5);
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

    /** Reads run on several threads, so one that took its view before a merge may come after one that took it since. */
    @Test
    void aStepInAViewFromBeforeAMergeLosesNoEntries() {
        RunStore store = new PackedRunStore(new MemoryFileStore(), (_, _) -> {});
        List<SortedRun> runs = List.of(aClickOnTenAds(store, 1), aClickOnTenAds(store, 2));
        SpendCache cache = new SpendCache(shard.spec().calendar(), 1000, 12);
        ReadSpend read = new ReadSpend(TODAY, Place.START, 100);

        assertThat(cache.read(new View(List.of(store.merge(runs)), NOON_MS), read, 0))
                .isEqualTo(Spend.UNFINISHED);

        assertThat(cache.read(new View(runs, NOON_MS), read, 0).ads())
                .extracting(ad -> ad.total().clicks())
                .hasSize(10)
                .containsOnly(2L);
    }

    private static SortedRun aClickOnTenAds(RunStore store, long publish) {
        RunStore.Packer packer = store.pack();
        for (int ad = 1; ad <= 10; ad++) {
            Row entry = new Row();
            entry.setWindow(1, ad, TODAY * 1440);
            entry.period = TODAY;
            entry.publish = publish;
            entry.entries = 1;
            entry.clicks = 1;
            packer.add(entry);
        }
        return packer.finish(new Publish(publish, NOON_MS, NOON_MS, ByShard.none(), List.of(), 0, List.of(), 0));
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
