package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.RescuedVerdicts;
import clickledger.core.clicks.StoreVerdicts;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.explain.ChangeReads;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleRescue;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Request;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.ShardId;
import clickledger.core.time.SetClock;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.testkit.KnownIssue;
import clickledger.testkit.LoneControl;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rows of a fork's losing history do once the winning one has stored them again. */
class SalvageTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard loser = LoneShard.onManualClock();
    private final LoneShard winner = LoneShard.onManualClock();
    private int sharedEntries;

    @Test
    void aRescuedDuplicateIsNoSecondClick() {
        loser.store(click(START_MS));
        loser.advanceTo(START_MS + 23 * HOUR_MS);
        fork();
        assertThat(loser.store(click(START_MS + 23 * HOUR_MS))).containsExactly(ItemStatus.DUPLICATE);
        winner.advanceTo(START_MS + 25 * HOUR_MS);
        assertThat(winner.netClicks()).isOne();

        rescue();

        assertThat(winner.netClicks())
                .as("the clicks after a duplicate was rescued")
                .isOne();
    }

    @Test
    void theRescuedVoidsOfARetractedRuleDoNotStand() {
        LoneControl losingControl = controlWithARule(loser);
        LoneControl control = controlWithARule(winner);
        loser.store(click(START_MS));
        losingControl.loop().run(2000);
        assertThat(outcome(losingControl).voidedClicks()).isOne();
        assertThat(loser.netClicks()).isZero();
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(2000);
        assertThat(outcome(control).state()).isEqualTo(Rule.State.RETRACTED);

        rescue(control);
        assertThat(winner.store(click(START_MS))).containsExactly(ItemStatus.DUPLICATE);
        control.loop().run(120_000);

        assertThat(winner.netClicks())
                .as("the clicks that only a retracted rule had voided")
                .isOne();
    }

    @Test
    void rescuedVoidsStandUntilTheirRuleIsRetracted() {
        LoneControl control = controlWithARule(winner);
        voidByARuleInTheLoser();

        rescue(control);
        assertThat(winner.netClicks()).isZero();
        control.loop().run(2000);
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(2000);

        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void aLostRuleLeavesNoVoidThatNothingCouldWithdraw() {
        voidByARuleInTheLoser();

        rescue();

        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void theRetractionsOfALostRuleDoNotBindTheRuleThatGetsItsNumber() {
        LoneControl losingControl = voidByARuleInTheLoser();
        losingControl.ask(new RuleRequests.Retract(1, "ann"));
        losingControl.loop().run(2000);
        assertThat(loser.netClicks()).isOne();
        LoneControl control = controlWithARule(winner, START_MS + HOUR_MS);

        rescue(control);
        control.loop().run(2000);

        assertThat(winner.netClicks()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmedVoidFallsOnlyToAMissThatCameAfterIt(boolean missIsLater) {
        StoreVerdicts undo = new StoreVerdicts(List.of(verdict(Verdict.Action.RETRACT)), List.of(0));
        loser.store(click(START_MS));
        loser.call(undo);
        fork();
        loser.store(verdict(Verdict.Action.VOID));
        loser.settle();
        winner.advanceTo(START_MS + HOUR_MS);
        if (missIsLater) {
            winner.call(undo);
        }

        rescue();

        assertThat(winner.netClicks()).isEqualTo(missIsLater ? 1 : 0);
    }

    @Test
    void aVoidWithNoTimeKeepsItsClickThoughTheIdHasAnother() {
        confirmAVoidWithNoTimeInTheLoser();
        loser.settle();

        rescueOnceTheIdHasAnotherClick();

        assertThat(changesOfTheFirstClick()).isEqualTo(2);
        assertThat(winner.netClicks()).isOne();
    }

    /** No later entry shows that the void was committed. */
    @Test
    @KnownIssue(failsWith = "the confirmed void is left out")
    void alsoIfThatVoidIsTheLastEntry() {
        confirmAVoidWithNoTimeInTheLoser();

        rescueOnceTheIdHasAnotherClick();

        assertThat(winner.call(new ChangeReads.ReadChanges("c", START_MS + 30 * HOUR_MS))
                        .changes())
                .as("the changes of the id's other click")
                .hasSize(1);
        int changes = changesOfTheFirstClick();
        assertThat(changes == 1 && winner.netClicks() == 2)
                .as("the confirmed void is left out")
                .isFalse();
        assertThat(changes).isEqualTo(2);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void anAttemptThatWasNeverCommittedDoesNotMoveItsIdsHorizon() {
        loser.store(click(START_MS));
        winner.store(click(START_MS));
        winner.advanceTo(START_MS + 20 * HOUR_MS);

        rescue();
        winner.advanceTo(START_MS + 25 * HOUR_MS);

        assertThat(winner.store(click(START_MS + 25 * HOUR_MS))).containsExactly(ItemStatus.ACCEPTED);
    }

    private void confirmAVoidWithNoTimeInTheLoser() {
        loser.store(click(START_MS));
        fork();
        loser.store(verdict(Verdict.Action.VOID));
    }

    private void rescueOnceTheIdHasAnotherClick() {
        winner.advanceTo(START_MS + 30 * HOUR_MS);
        winner.store(click(START_MS + 30 * HOUR_MS));
        rescue();
    }

    private int changesOfTheFirstClick() {
        return winner.call(new ChangeReads.ReadChanges("c", START_MS)).changes().size();
    }

    private LoneControl voidByARuleInTheLoser() {
        LoneControl control = controlWithARule(loser);
        loser.store(click(START_MS));
        control.loop().run(2000);
        assertThat(loser.netClicks()).isZero();
        return control;
    }

    private static Verdict verdict(Verdict.Action action) {
        return new Verdict("v", "c", action, null, null, "ann");
    }

    /** Both histories have what the loser has logged so far. */
    private void fork() {
        winner.log.addAll(loser.log);
        winner.rebuild();
        sharedEntries = loser.log.size();
    }

    private void rescue() {
        rescue(new LoneControl(winner.spec()));
    }

    private void rescue(LoneControl control) {
        Salvage.Leaders leaders = new Salvage.Leaders() {
            @Override
            public <R> CompletableFuture<R> ask(ShardId shard, Request<R> request) {
                return shard.equals(ShardId.CONTROL)
                        ? control.send(request)
                        : CompletableFuture.completedFuture(winner.call(request));
            }
        };
        List<Salvage.Lot> lots = new ArrayList<>();
        List<byte[]> dropped = loser.log.subList(sharedEntries, loser.log.size());
        new ClickShard.Builder(
                        SegmentedIdIndex.factory(64 << 20, 8 << 20),
                        RunVerdictStore.FACTORY,
                        new ParquetArchive(),
                        ClickShard.DEFAULT_MAX_OUTBOX_BYTES)
                .salvage()
                .find(null, dropped.iterator(), null, lots::add);
        for (Salvage.Lot lot : lots) {
            if (lot.request() instanceof RescuedVerdicts verdicts) {
                winner.await(RuleRescue.store(verdicts, winner.shard(), leaders));
            } else {
                winner.call(lot.request());
            }
        }
    }

    private static Attempt click(long eventTimeMs) {
        return new Attempt("c", 1, 1, eventTimeMs, 5, null);
    }

    private static LoneControl controlWithARule(LoneShard shard) {
        return controlWithARule(shard, START_MS);
    }

    private static LoneControl controlWithARule(LoneShard shard, long nowMs) {
        LoneControl control = new LoneControl(shard.spec()) {
            @Override
            public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
                return to.kind() == ShardId.Kind.CLICK
                        ? CompletableFuture.completedFuture(shard.call(request))
                        : noPeer();
            }
        };
        if (nowMs > START_MS) {
            CompletableFuture<?> moved = control.send(new SetClock(nowMs));
            control.loop().run(2000);
            assertThat(moved).isCompleted();
        }
        ClickFilter filter = new ClickFilter(1L, null, null, START_MS, START_MS + DAY_MS);
        control.ask(new RuleRequests.Create("key", new RuleTerms(filter, null, null, null), "ann"));
        control.loop().run(2000);
        return control;
    }

    private static Rule.Outcome outcome(LoneControl control) {
        return control.ask(new RuleRequests.GetRule(1)).outcome();
    }
}
