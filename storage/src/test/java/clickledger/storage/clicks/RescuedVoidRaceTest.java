package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.StoreVerdicts;
import clickledger.core.clicks.Stored;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.testkit.KnownIssue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo finds no void, because that has been rescued and is still on its way to the log. */
class RescuedVoidRaceTest {
    private final LoneShard shard = LoneShard.onManualClock();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoBeforeTheVoidsLookupStopsIt(boolean committed) {
        undoDuring(beginRescue(committed));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownIssue(failsWith = "billable clicks after the undo")
    void anUndoDuringTheVoidsLookupStopsIt(boolean committed) {
        CompletableFuture<Stored> rescue = beginRescue(committed);
        // The rescue's own search ends, and the lookup of the void's click is held.
        shard.loop().holdBackground(false);
        shard.loop().holdBackground(true);
        shard.loop().run(10);

        undoDuring(rescue);
    }

    private CompletableFuture<Stored> beginRescue(boolean committed) {
        shard.store(new Attempt("c", 1, 1, START_MS, 5, null));
        shard.advanceTo(START_MS + 3 * DAY_MS);
        shard.settle();
        shard.loop().holdBackground(true);
        Verdict lost = new Verdict("v", "c", Verdict.Action.VOID, null, START_MS, "ann");
        CompletableFuture<Stored> rescue = shard.send(
                new RescuedVerdicts(List.of(new RescuedVerdicts.Row(lost, START_MS + 2 * DAY_MS)), committed));
        shard.loop().run(10);
        return rescue;
    }

    private void undoDuring(CompletableFuture<Stored> rescue) {
        Verdict undo = new Verdict("v", "c", Verdict.Action.RETRACT, null, null, "ann");
        assertThat(LoneShard.statuses(shard.call(new StoreVerdicts(List.of(undo), List.of(0)))))
                .containsExactly(ItemStatus.NO_VOID);
        assertThat(rescue).isNotDone();

        shard.loop().holdBackground(false);
        shard.await(rescue);

        assertThat(shard.netClicks()).as("billable clicks after the undo").isOne();
    }
}
