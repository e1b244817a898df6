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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An undo finds no void, because that has been rescued and is still on its way to the log. */
class RescuedVoidRaceTest {
    private static final StoreVerdicts UNDO =
            new StoreVerdicts(List.of(new Verdict("v", "c", Verdict.Action.RETRACT, null, null, "ann")), List.of(0));

    private final LoneShard shard = LoneShard.onManualClock();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoBeforeTheVoidsLookupStopsIt(boolean committed) {
        undoDuring(beginRescue(committed));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoDuringTheVoidsLookupStopsIt(boolean committed) {
        undoDuring(beginLookup(committed));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMissThatIsOnItsWayToTheLogStopsIt(boolean committed) {
        CompletableFuture<Stored> rescue = beginLookup(committed);
        // The lookup ends after the undo has missed, and before the miss is applied.
        shard.loop().holdBackground(false);
        CompletableFuture<Stored> undo = shard.send(UNDO);

        assertThat(LoneShard.statuses(shard.await(undo))).containsExactly(ItemStatus.NO_VOID);
        shard.await(rescue);
        assertThat(shard.netClicks()).as("billable clicks after the undo").isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUndoFindsTheVoidThatWaitsForItsEntry(boolean committed) {
        CompletableFuture<Stored> rescue = beginLookup(committed);
        // The next entry lingers after this one.
        shard.advanceTo(START_MS + 3 * DAY_MS + 1);
        shard.loop().holdBackground(false);
        shard.loop().run(0);
        assertThat(rescue).isNotDone();

        assertThat(LoneShard.statuses(shard.call(UNDO))).containsExactly(ItemStatus.ACCEPTED);
        assertThat(LoneShard.statuses(shard.await(rescue))).containsExactly(ItemStatus.ACCEPTED);
        assertThat(shard.netClicks()).as("billable clicks after the undo").isOne();
    }

    /** The rescue's own search ends, and the lookup of the void's click is held. */
    private CompletableFuture<Stored> beginLookup(boolean committed) {
        CompletableFuture<Stored> rescue = beginRescue(committed);
        shard.loop().holdBackground(false);
        shard.loop().holdBackground(true);
        shard.loop().run(10);
        return rescue;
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
        assertThat(LoneShard.statuses(shard.call(UNDO))).containsExactly(ItemStatus.NO_VOID);
        assertThat(rescue).isNotDone();

        shard.loop().holdBackground(false);
        shard.await(rescue);

        assertThat(shard.netClicks()).as("billable clicks after the undo").isOne();
    }
}
