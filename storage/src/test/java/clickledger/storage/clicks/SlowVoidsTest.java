package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.StoreVerdicts;
import clickledger.core.clicks.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A search for many old voids outlasts its sender's patience. */
class SlowVoidsTest {
    private final LoneShard shard = LoneShard.onManualClock();
    private CompletableFuture<Stored> slow;

    @BeforeEach
    void beginASearchThatTakesLong() {
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.store(new Attempt("fresh", 1, 1, START_MS + 3 * DAY_MS, 5, null));
        shard.settle();
        shard.loop().holdBackground(true);
        slow = shard.send(oldVoids("vendor-a/suspects.csv"));
        shard.loop().run(4000);
        assertThat(slow).isNotDone();
    }

    @Test
    void onlyOtherLargeSearchesAreRefusedMeanwhile() {
        assertThat(shard.store(new Verdict("v", "fresh", Verdict.Action.VOID, null, null, "detector")))
                .containsExactly(ItemStatus.ACCEPTED);
        CompletableFuture<Stored> single =
                shard.send(new StoreVerdicts(oldVoids("single").verdicts().subList(0, 1)));
        assertThatThrownBy(() -> shard.call(oldVoids("vendor-b/suspects.csv"))).hasMessageContaining("still searching");

        shard.loop().holdBackground(false);

        assertThat(LoneShard.statuses(shard.await(single))).containsExactly(ItemStatus.PENDING);
    }

    @Test
    void itsRetryNeedsNoSearch() {
        shard.loop().holdBackground(false);
        assertThat(LoneShard.statuses(shard.await(slow))).containsOnly(ItemStatus.PENDING);
        shard.loop().holdBackground(true);

        assertThat(LoneShard.statuses(shard.call(oldVoids("vendor-a/suspects.csv"))))
                .containsOnly(ItemStatus.UNMATCHED);
    }

    private static StoreVerdicts oldVoids(String verdictId) {
        return new StoreVerdicts(IntStream.range(0, 200)
                .mapToObj(id -> new Verdict(verdictId, "unknown-" + id, Verdict.Action.VOID, null, START_MS, "ann"))
                .toList());
    }
}
