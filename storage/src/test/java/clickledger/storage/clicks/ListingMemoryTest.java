package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.Search;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Query;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingMemoryTest {
    private static final int READS_AT_ONCE = 6;

    @Test
    void aListingGetsItsTurnsShareOfTheMemoryAndGoesOnFromThere() {
        LoneShard shard = new LoneShard(
                LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000),
                new ClickShard.Builder(
                        SegmentedIdIndex.factory(64 << 20, 8 << 20),
                        RunVerdictStore.FACTORY,
                        new ParquetArchive(),
                        ClickShard.DEFAULT_MAX_OUTBOX_BYTES,
                        () -> READS_AT_ONCE * 100L * Search.ATTEMPT_BYTES));
        shard.store(SampleRows.coldClicks("c", 250));
        ClickFilter all = new ClickFilter(null, null, null, START_MS - DAY_MS, START_MS + DAY_MS);

        List<Integer> sizes = new ArrayList<>();
        for (long from = 0; from < Long.MAX_VALUE; ) {
            Search.Attempts found =
                    shard.call(new Query<>("ann", new Search.SelectAttempts(all, from, Long.MAX_VALUE, 10_000, true)));
            sizes.add(found.attempts().size());
            from = found.nextPosition();
        }

        assertThat(sizes).containsExactly(100, 100, 50);
    }
}
