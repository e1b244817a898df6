package clickledger.storage.clicks;

import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ReadClickStatus;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.explain.ChangeReads;
import clickledger.core.model.Attempt;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the rows of a fork's losing history do once the winning one has stored them again. */
class ResentRowsTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard loser = LoneShard.onManualClock();
    private final LoneShard winner = LoneShard.onManualClock();
    private int sharedEntries;

    @ParameterizedTest
    @CsvSource({"23, false", "25, false", "300, false", "25, true", "300, true"})
    void aClickThatHasGrownOldIsBilledOnceAndKeepsItsVoid(int laterByHours, boolean isVoid) {
        fork();
        loser.store(click(START_MS));
        loser.store(click(START_MS));
        if (isVoid) {
            loser.store(new FraudVerdict("v", "c", FraudVerdict.Action.VOID, null, null, "fraud"));
        }
        loser.settle();
        winner.advanceTo(START_MS + laterByHours * HOUR_MS);

        for (int resends = 0; resends < 2; resends++) {
            rescue();

            assertThat(winner.netClicks()).isEqualTo(isVoid ? 0 : 1);
            assertThat(changesOfTheFirstClick()).isEqualTo(isVoid ? 2 : 1);
        }
    }

    @Test
    void aRescuedDuplicateIsNoSecondClick() {
        // The winner's ledgers begin empty, so the shared log must not call any batch delivered.
        loser.ledgers.forEach(ledger -> ledger.away = true);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConfirmedVoidIsListedIfAMissMayHaveUndoneIt(boolean missIsLater) {
        StoreVerdicts undo = retractIfFound();
        loser.store(click(START_MS));
        loser.call(undo);
        fork();
        loser.store(verdict(FraudVerdict.Action.VOID));
        loser.settle();
        winner.advanceTo(START_MS + HOUR_MS);
        if (missIsLater) {
            winner.call(undo);
        }

        assertThat(rescue()).containsExactly(missIsLater ? ItemStatus.AMBIGUOUS : ItemStatus.ACCEPTED);
        assertThat(winner.netClicks()).isEqualTo(missIsLater ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLastRetractionIsStoredThoughOneHadMissedBeforeItsVoid(boolean voidIsLost) {
        loseWhatFollowsAMiss();
        loser.store(verdict(FraudVerdict.Action.VOID));
        if (!voidIsLost) {
            winner.store(verdict(FraudVerdict.Action.VOID));
            sharedEntries = loser.log.size();
        }
        loser.store(verdict(FraudVerdict.Action.RETRACT));

        assertThat(rescue()).last().isEqualTo(ItemStatus.ACCEPTED);
        assertThat(rescue()).containsOnly(ItemStatus.DUPLICATE);
        assertThat(winner.netClicks()).isOne();
    }

    /** The miss might be a later one, with the stamp of an older entry. */
    @Test
    void aLastVoidIsListedIfAMissSeemsEarlier() {
        loseWhatFollowsAMiss();
        loser.store(verdict(FraudVerdict.Action.VOID));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isOne();

        winner.store(verdict(FraudVerdict.Action.VOID));
        assertThat(rescue()).containsExactly(ItemStatus.DUPLICATE);
    }

    @Test
    void theRepeatOfALostMissWithdrawsNoLaterVoid() {
        StoreVerdicts undo = retractIfFound();
        loser.store(click(at(0)));
        fork();
        loser.call(undo);
        loser.advanceTo(at(1));
        loser.store(verdict(FraudVerdict.Action.VOID));
        loser.settle();
        winner.advanceTo(at(2));
        rescue();
        winner.call(undo);
        loser.call(undo);

        assertThat(loser.netClicks()).isZero();
        assertThat(winner.netClicks())
                .as("the clicks after the repeat of a lost miss")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOneThatCameAfterTheLoss(boolean comesAfterTheResend) {
        loseAMiss();
        if (comesAfterTheResend) {
            rescue();
        }
        winner.store(verdict(FraudVerdict.Action.VOID));
        if (!comesAfterTheResend) {
            rescue();
        }

        assertThat(winner.call(retractIfFound()).mayHaveMissed(0)).isTrue();
        assertThat(winner.netClicks()).as("with the lost click").isOne();
        assertThat(winner.store(verdict(FraudVerdict.Action.RETRACT))).containsExactly(ItemStatus.ACCEPTED);
    }

    @Test
    @KnownIssue(failsWith = "the clicks after a repeat before the resend")
    void norDoesItBeforeTheResend() {
        loseAMiss();
        winner.store(verdict(FraudVerdict.Action.VOID));
        winner.call(retractIfFound());
        rescue();

        assertThat(winner.netClicks())
                .as("the clicks after a repeat before the resend")
                .isOne();
    }

    @Test
    void aRepeatOfTheResendDoesNotProlongTheDoubt() {
        loseAMiss();
        rescue();
        winner.advanceTo(at(61 * 24));
        rescue();
        winner.advanceTo(at(63 * 24));
        winner.store(verdict(FraudVerdict.Action.VOID));

        assertThat(winner.call(retractIfFound()).status(0)).isEqualTo(ItemStatus.ACCEPTED);
    }

    @Test
    void aLastWriteAlonePutsNoRetractionInDoubt() {
        confirmAVoidWithNoTimeInTheLoser();
        rescue();

        assertThat(winner.call(retractIfFound()).status(0)).isEqualTo(ItemStatus.ACCEPTED);
    }

    @Test
    void aLastRetractionWhoseRepeatHasMissedWithdrawsNoLaterVoid() {
        StoreVerdicts undo = retractIfFound();
        loser.store(click(at(0)));
        fork();
        loser.store(verdict(FraudVerdict.Action.VOID));
        loser.call(undo);
        winner.advanceTo(at(1));
        winner.call(undo);
        winner.store(verdict(FraudVerdict.Action.VOID));

        assertThat(rescue()).containsExactly(ItemStatus.DUPLICATE, ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isZero();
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
    void alsoIfThatVoidIsTheLastEntry() {
        confirmAVoidWithNoTimeInTheLoser();

        rescueOnceTheIdHasAnotherClick();

        assertThat(winner.call(new ChangeReads.ReadChanges("c", START_MS + 30 * HOUR_MS))
                        .changes())
                .as("the changes of the id's other click")
                .hasSize(1);
        assertThat(changesOfTheFirstClick()).isEqualTo(2);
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

    @Test
    void aClickIsStoredThoughABackfillHasBroughtAnOlderOneWithItsId() {
        loser.store(click(START_MS - 120 * HOUR_MS).backfilledAs("outage"));
        fork();
        assertThat(loser.store(click(START_MS))).containsExactly(ItemStatus.ACCEPTED);

        rescue();

        assertThat(winner.netClicks()).isEqualTo(2);
    }

    @Test
    void aBackfilledRowIsArchivedOnceHoweverOftenItIsSent() {
        loser.store(click(START_MS - 120 * HOUR_MS).backfilledAs("outage"));
        winner.advanceTo(START_MS + 30 * HOUR_MS);

        rescue();
        rescue();

        assertThat(winner.call(new ReadClickStatus()).counters().attempts()).isOne();
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void aClickThatWasBackfilledDaysLaterIsKnownAndNotTooOld() {
        loser.store(click(START_MS));
        winner.advanceTo(START_MS + 50 * HOUR_MS);
        winner.store(click(START_MS).backfilledAs("lost"));

        rescue();

        assertThat(winner.call(new ReadClickStatus()).counters().attempts()).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0, DUPLICATE", "-23, AMBIGUOUS"})
    void aRetryWithAnotherTimeIsKnownOrListed(int firstTime, ItemStatus expected) {
        loser.store(click(at(firstTime)));
        loser.advanceTo(at(3));
        loser.store(click(at(3)));
        winner.advanceTo(at(26));

        assertThat(rescue()).containsExactly(ItemStatus.ACCEPTED, expected);
        assertThat(rescue()).containsExactly(ItemStatus.DUPLICATE, expected);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void twoClicksThatWouldBecomeOneAreListed() {
        loser.store(click(at(0)));
        loser.advanceTo(at(26));
        loser.store(click(at(3)));
        winner.advanceTo(at(26));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS, ItemStatus.AMBIGUOUS);
        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS, ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isZero();
    }

    @Test
    void aDuplicateInItsClicksRequestIsKnown() {
        loser.advanceTo(at(1));
        loser.store(click(at(-23)), click(at(1) + 300_000), click(at(1)));
        winner.advanceTo(at(26));

        assertThat(rescue()).containsExactly(ItemStatus.ACCEPTED, ItemStatus.DUPLICATE, ItemStatus.DUPLICATE);
    }

    @Test
    void aDuplicateOfADuplicateThatIsLeftOutIsNotBilled() {
        loser.ledgers.forEach(ledger -> ledger.away = true);
        loser.store(click(START_MS));
        fork();
        for (int hour : List.of(23, 46)) {
            loser.advanceTo(at(hour));
            assertThat(loser.store(click(at(hour)))).containsExactly(ItemStatus.DUPLICATE);
        }
        winner.advanceTo(at(46));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS, ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void anUnchangedRetryIsKnownAndHoldsNoHorizonOpen() {
        loseARetryAt(1, click(at(0)));
        winner.advanceTo(at(20));

        assertThat(rescue()).containsExactly(ItemStatus.DUPLICATE);

        winner.advanceTo(at(30));
        assertThat(winner.store(click(at(30)))).containsExactly(ItemStatus.ACCEPTED);
    }

    @Test
    @KnownIssue(failsWith = "the void after the resend")
    void aLostRetryStillLeadsALaterVoidToItsClick() {
        loseARetryAt(12, click(at(0)));
        winner.advanceTo(at(20));

        rescue();

        winner.advanceTo(at(26));
        assertThat(winner.store(verdict(FraudVerdict.Action.VOID)))
                .as("the void after the resend")
                .containsExactly(ItemStatus.ACCEPTED);
    }

    @Test
    @KnownIssue(failsWith = "the clicks after the void's wait")
    void aResentVoidsWaitEndsWhenItWouldHave() {
        loser.store(verdict(FraudVerdict.Action.VOID));
        winner.advanceTo(at(20));
        rescue();
        winner.advanceTo(at(30));
        winner.store(click(at(30)));

        assertThat(winner.netClicks()).as("the clicks after the void's wait").isOne();
    }

    @Test
    @KnownIssue(failsWith = "the first retry")
    void aClickThatIsResentAsABackfillKeepsItsHorizon() {
        loser.store(click(at(-20)));
        winner.advanceTo(at(20));
        rescue();
        winner.advanceTo(at(21));

        assertThat(winner.store(click(at(21)))).as("the first retry").containsExactly(ItemStatus.DUPLICATE);
    }

    @Test
    void aRetryWhoseRepeatCouldBeBilledIsListed() {
        loseARetryAt(20, click(at(20)));
        winner.advanceTo(at(26));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    @KnownIssue(failsWith = "the repeat of a listed retry")
    void itsRepeatIsNotBilledThenEither() {
        loseARetryAt(20, click(at(20)));
        winner.advanceTo(at(26));
        rescue();

        assertThat(winner.store(click(at(20))))
                .as("the repeat of a listed retry")
                .containsExactly(ItemStatus.DUPLICATE);
    }

    @Test
    @KnownIssue(failsWith = "a new click after the lost one's horizon")
    void aResentClicksHorizonEndsWhenItWouldHave() {
        loser.store(click(at(0)));
        winner.advanceTo(at(20));
        assertThat(rescue()).containsExactly(ItemStatus.ACCEPTED);

        winner.advanceTo(at(30));

        assertThat(winner.store(click(at(30))))
                .as("a new click after the lost one's horizon")
                .containsExactly(ItemStatus.ACCEPTED);
    }

    @ParameterizedTest
    @CsvSource({"30, AMBIGUOUS", "23, DUPLICATE", "45, DUPLICATE"})
    void aClickIsListedLaterIfItsNewStampHasHiddenAnother(int laterHour, ItemStatus expected) {
        loser.store(click(at(0)));
        winner.advanceTo(at(20));
        rescue();
        winner.advanceTo(at(laterHour));
        winner.store(click(at(laterHour)));

        assertThat(compare()).containsExactly(expected);
        assertThat(rescue()).containsExactly(expected);
    }

    @Test
    void aComparisonStoresNothing() {
        loser.store(click(at(0)));
        loser.settle();

        assertThat(compare()).containsExactly(ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isZero();
    }

    @Test
    void aRetractionInTheLastWriteIsNotTakenForAMissFromBeforeItsVoid() {
        loser.store(click(at(0)));
        loser.call(retractIfFound());
        fork();
        loser.advanceTo(at(1));
        loser.store(verdict(FraudVerdict.Action.VOID));
        loser.store(verdict(FraudVerdict.Action.RETRACT));
        winner.advanceTo(at(2));

        rescue();

        assertThat(winner.netClicks())
                .as("the click whose lost void was retracted")
                .isOne();
    }

    @Test
    void aClickWhoseIdHasSinceBeenBilledToAnotherAdvertiserIsListed() {
        loser.store(click(at(0)));
        winner.advanceTo(at(1));
        winner.store(new Attempt("c", 2, 1, at(1), 5, null));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS);
    }

    @Test
    void aVoidThatHadExpiredTakesNoLaterClick() {
        loser.store(verdict(FraudVerdict.Action.VOID));
        loser.advanceTo(at(25));
        loser.store(click(at(25)));
        winner.advanceTo(at(30));

        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS, ItemStatus.ACCEPTED);
        assertThat(rescue()).containsExactly(ItemStatus.AMBIGUOUS, ItemStatus.DUPLICATE);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void aVoidTakesNoClickThatHadLeftItsHorizon() {
        loser.store(click(at(0)));
        loser.advanceTo(at(27));
        loser.store(verdict(FraudVerdict.Action.VOID));
        winner.advanceTo(at(28));

        assertThat(rescue()).containsExactly(ItemStatus.ACCEPTED, ItemStatus.AMBIGUOUS);
        assertThat(winner.netClicks()).isOne();
    }

    @Test
    void aVoidKeepsTheClickThatItReachedThroughARetry() {
        loser.ledgers.forEach(ledger -> ledger.away = true);
        loser.store(click(at(0)));
        fork();
        loser.advanceTo(at(13));
        assertThat(loser.store(click(at(0)))).containsExactly(ItemStatus.DUPLICATE);
        loser.advanceTo(at(27));
        assertThat(loser.store(verdict(FraudVerdict.Action.VOID))).containsExactly(ItemStatus.ACCEPTED);
        winner.advanceTo(at(32));
        assertThat(winner.netClicks()).isOne();

        rescue();

        assertThat(winner.netClicks())
                .as("the clicks after the void was resent")
                .isZero();
    }

    private static long at(int hours) {
        return START_MS + hours * HOUR_MS;
    }

    private void loseARetryAt(int hour, Attempt retry) {
        loser.ledgers.forEach(ledger -> ledger.away = true);
        loser.store(click(at(0)));
        fork();
        loser.advanceTo(at(hour));
        assertThat(loser.store(retry)).containsExactly(ItemStatus.DUPLICATE);
    }

    /** A click with another id is lost with it. */
    private void loseAMiss() {
        loser.store(click(at(0)));
        fork();
        loser.call(retractIfFound());
        loser.store(new Attempt("other", 1, 1, at(0), 5, null));
        loser.settle();
        winner.advanceTo(at(1));
    }

    private static StoreVerdicts retractIfFound() {
        return new StoreVerdicts(List.of(verdict(FraudVerdict.Action.RETRACT)), List.of(0));
    }

    private void loseWhatFollowsAMiss() {
        loser.store(click(at(0)));
        loser.call(retractIfFound());
        fork();
        loser.advanceTo(at(1));
        winner.advanceTo(at(1));
    }

    private void confirmAVoidWithNoTimeInTheLoser() {
        loser.store(click(START_MS));
        fork();
        loser.store(verdict(FraudVerdict.Action.VOID));
    }

    private void rescueOnceTheIdHasAnotherClick() {
        winner.advanceTo(START_MS + 30 * HOUR_MS);
        winner.store(click(START_MS + 30 * HOUR_MS));
        rescue();
    }

    private int changesOfTheFirstClick() {
        return winner.call(new ChangeReads.ReadChanges("c", START_MS)).changes().size();
    }

    private static FraudVerdict verdict(FraudVerdict.Action action) {
        return new FraudVerdict("v", "c", action, null, null, "ann");
    }

    /** Both histories have what the loser has logged so far. */
    private void fork() {
        winner.log.addAll(loser.log);
        winner.rebuild();
        sharedEntries = loser.log.size();
    }

    private List<ItemStatus> rescue() {
        return LoneShard.statuses(winner.call(loser.resendFrom(sharedEntries)));
    }

    private List<ItemStatus> compare() {
        return LoneShard.statuses(
                winner.call(new ResendStories(loser.resendFrom(sharedEntries).rows(), true)));
    }

    private static Attempt click(long eventTimeMs) {
        return new Attempt("c", 1, 1, eventTimeMs, 5, null);
    }
}
