package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.clicks.backfill.BackfillNotice;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.requests.StoreVerdicts;
import clickledger.core.clicks.resend.ResendStories;
import clickledger.core.clicks.verdicts.StampedRow;
import clickledger.core.control.ControlSnapshot;
import clickledger.core.explain.LookUpVerdicts;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.Rule.State;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.mending.AfterCheck;
import clickledger.core.mending.ReviewRules;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClickRules;
import clickledger.core.model.FraudVerdict;
import clickledger.core.model.ItemStatus;
import clickledger.core.model.RuleVerdictIds;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.core.time.SetClock;
import clickledger.testkit.LoneControl;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits and the states of fraud rules, over one real click shard. The simulation covers faults. */
@Tag("slow")
class RuleLifeTest {
    private static final long MINUTE_MS = 60_000;
    private static final long END_MS = START_MS + 10 * DAY_MS;
    private static final Attempt BACKFILLED = new Attempt("old", 1, 1, START_MS, 5, null, "outage");

    private final LoneShard shard = LoneShard.onManualClock();

    /** Answers in the click shard's place, unless it gives null. */
    private Function<Request<?>, CompletableFuture<?>> interception = _ -> null;

    private final LoneControl control = new LoneControl(shard.spec()) {
        @Override
        public int formatVersion() {
            return shard.formatVersion;
        }

        @Override
        @SuppressWarnings("unchecked")
        public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
            if (to.kind() != ShardId.Kind.CLICK) {
                return noPeer();
            }
            CompletableFuture<R> intercepted = (CompletableFuture<R>) interception.apply(request);
            return intercepted != null ? intercepted : CompletableFuture.completedFuture(shard.call(request));
        }
    };

    private int keys;
    private int clicks;
    private int reviewSteps;

    @Test
    void aRuleWatchesUntilNoValidClickCanMatchAndSaysHowFarItHasChecked() {
        click(1, START_MS, 2);
        create(of(1));
        assertThat(outcome(1)).isEqualTo(new Rule.Outcome(State.WATCHING, 2, BigInteger.valueOf(10), START_MS, null));

        moveTo(START_MS + 1);
        assertThat(outcome(1).checkedThroughMs()).isEqualTo(START_MS + 1);
        assertThat(list(2, 1).getFirst().outcome()).isEqualTo(outcome(1));

        moveTo(END_MS + DAY_MS - 1);
        click(1, END_MS - 1, 1);
        assertThat(outcome(1).state()).isEqualTo(State.WATCHING);
        moveTo(END_MS + DAY_MS);

        assertThat(outcome(1).state()).isEqualTo(State.DONE);
        assertThat(shard.netClicks()).isZero();
        assertLogsNothingMore();
    }

    @Test
    void rulesThatAreDoneJudgeABackfillAndAreDoneAgain() {
        for (int advertiser = 1; advertiser <= 3; advertiser++) {
            click(advertiser, START_MS, 1);
            create(limited(advertiser, advertiser == 1 ? null : 1));
        }
        moveTo(END_MS + 2 * DAY_MS);
        assertThat(list(4, 3)).allMatch(rule -> rule.outcome().state() == State.DONE);
        assertThat(shard.netClicks()).isEqualTo(2);

        shard.rules = expect -> CompletableFuture.completedFuture(control.ask(expect));
        for (int advertiser = 1; advertiser <= 4; advertiser++) {
            shard.store(new Attempt("late-" + advertiser, advertiser, 1, START_MS, 5, null, "outage"));
        }
        moveTo(END_MS + 2 * DAY_MS + 11 * MINUTE_MS);
        control.loop().run(10_000);

        assertThat(list(4, 3))
                .allMatch(rule ->
                        rule.outcome().state() == State.DONE && rule.outcome().voidedClicks() == 2);
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void theyJudgeBackfilledRowsThatWereSetAsideToo() {
        create(of(1));
        moveTo(END_MS + 2 * DAY_MS);
        shard.rules = expect -> CompletableFuture.completedFuture(control.ask(expect));

        shard.call(new ResendStories(List.of(new ResendStories.Row(StampedRow.of(BACKFILLED, END_MS), true))));
        moveTo(END_MS + 3 * DAY_MS);

        assertThat(outcome(1).voidedClicks()).isOne();
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void noBackfillIsStoredWhileTheRulesCannotBeTold() {
        moveTo(START_MS + 3 * DAY_MS);
        var reachable = shard.rules;
        shard.rules = _ -> CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNKNOWN, "no answer"));

        assertThatThrownBy(() -> shard.store(BACKFILLED))
                .hasMessageContaining("can't be told of the backfill")
                .matches(failure -> Refusal.of(failure).code() == Refusal.Code.UNAVAILABLE);

        shard.rules = reachable;
        assertThat(shard.store(BACKFILLED)).containsExactly(ItemStatus.ACCEPTED);
    }

    @Test
    void aBackfillWhoseNoticeHasEndedIsRefusedAndItsRepeatIsJudged() {
        create(of(1));
        moveTo(START_MS + 3 * DAY_MS);
        CompletableFuture<Void> network = new CompletableFuture<>();
        shard.rules = expect -> {
            BackfillNotice.Expected expected = control.ask(expect);
            return network.thenApply(_ -> expected);
        };

        var late = shard.send(LoneShard.request(List.of(BACKFILLED)));
        shard.settle();
        moveTo(START_MS + 3 * DAY_MS + BackfillNotice.LEASE_MS + 1);
        network.complete(null);

        assertThatThrownBy(() -> shard.await(late)).hasMessageContaining("send it again");
        assertThat(shard.store(BACKFILLED)).containsExactly(ItemStatus.ACCEPTED);
        moveTo(START_MS + 4 * DAY_MS);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void soIsOneThatOnlyTheShardsLagMakesYoungEnough() {
        moveTo(START_MS + 14 * DAY_MS);
        shard.rules = _ -> CompletableFuture.completedFuture(new BackfillNotice.Expected(START_MS + 15 * DAY_MS));

        assertThatThrownBy(() -> shard.store(BACKFILLED)).hasMessageContaining("send it again");
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aRuleCatchesUpThoughItsSourceKeepsSending() {
        List<Rule.Outcome> seen = new ArrayList<>();
        interception = request -> {
            if (request instanceof Search.ReadEnd && seen.size() < 5) {
                seen.add(outcome(1));
                shard.store(new Attempt("live-" + seen.size(), 1, 1, START_MS, 5, null));
            }
            return null;
        };

        create(of(1));

        assertThat(seen.get(1).state()).isEqualTo(State.APPLYING);
        assertThat(seen.get(1).checkedThroughMs()).isNull();
        assertThat(seen.get(2).state()).isEqualTo(State.WATCHING);
        assertThat(seen.get(2).checkedThroughMs()).isEqualTo(START_MS);
    }

    @Test
    void finishedRulesAreReviewedTwoAtATime() {
        for (int rule = 1; rule <= 10; rule++) {
            create(between(START_MS, START_MS + rule));
        }
        moveTo(START_MS + 2 * DAY_MS);
        assertThat(list(11, 10)).allMatch(rule -> rule.outcome().state() == State.DONE);
        // A shard that keeps changing also logs its checkpoints.
        control.loop().run(MINUTE_MS);
        CompletableFuture<Void> answered = new CompletableFuture<>();
        interception = request -> {
            if (!(request instanceof AfterCheck<?> after)) {
                return null;
            }
            reviewSteps++;
            return answered.thenApply(_ -> shard.call(after.request()));
        };
        long before = control.entries();

        control.ask(new ReviewRules(shard.spec().calendar().periodOf(START_MS)));
        control.loop().run(5000);
        assertThat(reviewSteps).isEqualTo(2);

        answered.complete(null);
        control.loop().run(20_000);
        assertThat(control.entries() - before)
                .as("the mend, and each review's end")
                .isEqualTo(1 + 10);
    }

    @Test
    void rulesThatApplyAtOnceShareTheSizeOfAStep() {
        click(1, START_MS, 5000);
        refuse(Search.ReadEnd.class, Refusal.Code.UNAVAILABLE);
        for (int rule = 1; rule <= 32; rule++) {
            create(between(START_MS, START_MS + rule));
        }

        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);
        control.loop().run(2000);

        assertThat(list(33, 32).stream()
                        .mapToLong(rule -> rule.outcome().voidedClicks())
                        .sum())
                .as("voids that are logged and not yet stored")
                .isEqualTo(20_000);
    }

    @Test
    void aRuleThatFindsNothingLogsOnlyTwiceAMinute() {
        create(of(1));
        long before = control.entries();

        control.loop().run(2 * MINUTE_MS);

        assertThat(control.entries() - before).isEqualTo(4);
    }

    @Test
    void aFormerLeaderLeavesItsRulesAlone() {
        create(of(1));
        control.lead(false);

        click(1, START_MS, 1);

        assertThat(shard.netClicks()).isOne();
        assertLogsNothingMore();
    }

    @Test
    void aBurstIsVoidedWholeAndOnceWhenALateClickTakesItOverTheLimit() {
        create(limited(1, 3));
        click(1, START_MS, 3);
        click(1, START_MS + MINUTE_MS, 3);
        assertThat(shard.netClicks()).isEqualTo(6);

        moveTo(START_MS + DAY_MS);
        control.restart();
        click(1, START_MS, 1);
        assertThat(shard.netClicks()).isEqualTo(3);
        click(1, START_MS + 1, 1);

        assertThat(shard.netClicks()).isEqualTo(3);
        assertThat(outcome(1).voidedClicks()).isEqualTo(5);
    }

    @Test
    void rulesThatMeetWithinAMinuteEachCountAllOfItAndVoidTheirOwnPart() {
        long borderMs = START_MS + 30_000;
        RuleTerms before = new RuleTerms(new ClickFilter(1L, null, null, START_MS, borderMs), 6, null, null);
        RuleTerms after = new RuleTerms(new ClickFilter(1L, null, null, borderMs, END_MS), 6, null, null);
        click(1, START_MS, 4);
        create(before);
        assertThat(shard.netClicks()).isEqualTo(4);

        click(1, borderMs, 5);

        assertThat(outcome(1).voidedClicks()).isEqualTo(4);
        assertThat(preview(after).periods().getFirst().clicks()).isEqualTo(5);
        create(after);
        assertThat(outcome(2).voidedClicks()).isEqualTo(5);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aBurstAtTheLimitIsSparedThoughItSharesItsBucketWithOneOverIt() {
        Map<Integer, Attempt> byBucket = new HashMap<>();
        Attempt over = null;
        Attempt atLimit = null;
        for (long ad = 1; atLimit == null; ad++) {
            over = new Attempt("over", 1, ad, START_MS, 5, null);
            atLimit = byBucket.put(Search.Burst.of(over).bucket(), over);
        }
        shard.store(
                over,
                new Attempt("over too", 1, over.adId(), START_MS, 5, null),
                new Attempt("at limit", 1, atLimit.adId(), START_MS, 5, null));

        create(limited(1, 1));

        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aNewLeaderFinishesAPassOfSeveralStepsAndCountsEachClickOnce() {
        click(1, START_MS, 5001);
        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);
        create(limited(1, 10));
        assertThat(outcome(1).voidedClicks()).isEqualTo(5000);

        interception = _ -> null;
        control.restart();
        control.loop().run(2000);

        assertThat(outcome(1).voidedClicks()).isEqualTo(5001);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aRestoredRuleDoesAgainWhatItDidDuringTheBackup() {
        click(1, START_MS, 1);
        create(of(1));
        create(of(2));
        Checkpoint earlier = control.checkpoint();
        click(2, START_MS, 2);
        click(3, START_MS, 4);
        create(of(3));
        control.lead(false);
        control.ask(new RuleRequests.Retract(2, "ann"));
        Checkpoint later = control.checkpoint();

        control.startFrom(ControlSnapshot.between(earlier, later, shard.spec()).orElseThrow());
        assertThat(list(4, 3))
                .map(rule -> rule.outcome().state())
                .containsExactly(State.APPLYING, State.RETRACTING, State.WATCHING);
        control.loop().run(2000);

        assertThat(list(4, 3)).map(rule -> rule.outcome().voidedClicks()).containsExactly(4L, 2L, 1L);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void aReviewOfARestoredRuleKeepsTheVoidsThatItGaveDuringTheBackup() {
        click(1, START_MS, 3);
        moveTo(START_MS + 3 * DAY_MS);
        Checkpoint earlier = control.checkpoint();
        create(limited(1, 2));
        control.lead(false);
        askForReviews(() -> {});

        control.startFrom(ControlSnapshot.between(earlier, control.checkpoint(), shard.spec())
                .orElseThrow());
        moveTo(START_MS + 5 * DAY_MS);
        control.loop().run(2 * MINUTE_MS);

        assertThat(reviewSteps).isPositive();
        assertThat(shard.netClicks()).isZero();
        assertThat(outcome(1).voidedClicks()).isEqualTo(3);
    }

    /** Shards are copied one after another, so a later one has voids of a burst whose other clicks an earlier one lacks. */
    @Test
    void aRestoredRuleWithdrawsTheVoidsOfABurstThatItsSnapshotLacks() {
        create(limited(1, 2));
        Checkpoint earlier = control.checkpoint();
        click(1, START_MS, 3);
        long timeMs = START_MS + MINUTE_MS;
        click(1, timeMs, 1);
        shard.store(new FraudVerdict(
                "rule-1-" + timeMs,
                "c3",
                FraudVerdict.Action.VOID,
                null,
                timeMs,
                "rule:1",
                null,
                null,
                ClickRules.VERSION));
        interception = request -> request instanceof AfterCheck<?> after
                ? CompletableFuture.completedFuture(shard.call(after.request()))
                : null;

        control.startFrom(ControlSnapshot.between(earlier, control.checkpoint(), shard.spec())
                .orElseThrow());
        moveTo(timeMs + DAY_MS);
        assertThat(shard.netClicks())
                .as("while senders may still repeat the rest")
                .isZero();
        moveTo(timeMs + 3 * DAY_MS);
        control.loop().run(2 * MINUTE_MS);

        assertThat(shard.netClicks()).isOne();
        assertThat(outcome(1).voidedClicks()).isEqualTo(3);
    }

    @Test
    void aRuleVoidsAgainWhatItsReviewHasWithdrawnOnceABackfillPassesTheLimit() {
        Rule rule = ruleWhoseReviewHasWithdrawnTheVoidsOfTwoClicks();

        shard.store(BACKFILLED);
        control.loop().run(5000);

        assertThat(shard.netClicks()).isZero();
        assertThat(outcome(1).voidedClicks()).isEqualTo(3);

        askForReviews(() -> {});
        control.loop().run(2 * MINUTE_MS);
        assertThat(shard.netClicks()).isZero();
        assertThat(shard.call(new LookUpVerdicts(List.of("c0")))
                        .ids()
                        .getFirst()
                        .verdicts())
                .extracting(told -> told.verdict().verdictId())
                .containsExactly(
                        rule.verdictId(START_MS),
                        rule.verdictId(START_MS),
                        RuleVerdictIds.of(1, START_MS, rule.salt(), 1));

        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(3000);
        assertThat(shard.netClicks()).isEqualTo(3);
    }

    @Test
    void butNotWhatASenderHasRetractedToo() {
        Rule rule = ruleWhoseReviewHasWithdrawnTheVoidsOfTwoClicks();
        shard.store(SampleRows.retractionOf(rule.verdictId(START_MS), "c0"));

        shard.store(BACKFILLED);
        control.loop().run(5000);
        assertThat(shard.netClicks()).isOne();

        shard.store(SampleRows.retractionOf(RuleVerdictIds.of(1, START_MS, rule.salt(), 1), "c1"));
        askForReviews(() -> {});
        control.loop().run(2 * MINUTE_MS);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void aNewLeaderGivesTheFurtherVoidsThatAreLogged() {
        Rule rule = ruleWhoseReviewHasWithdrawnTheVoidsOfTwoClicks();
        String second = RuleVerdictIds.of(1, START_MS, rule.salt(), 1);
        interception = request -> request instanceof StoreVerdicts store
                        && store.verdicts().getFirst().verdictId().equals(second)
                ? new CompletableFuture<>()
                : null;
        shard.store(BACKFILLED);
        control.loop().run(5000);
        assertThat(shard.netClicks()).isEqualTo(2);

        interception = _ -> null;
        control.restart();
        control.loop().run(5000);

        assertThat(shard.netClicks()).isZero();
    }

    /** As if a restore had lost the third click of their burst. */
    private Rule ruleWhoseReviewHasWithdrawnTheVoidsOfTwoClicks() {
        Rule rule = create(limited(1, 2));
        shard.rules = expect -> CompletableFuture.completedFuture(control.ask(expect));
        click(1, START_MS, 2);
        for (String clickId : List.of("c0", "c1")) {
            shard.store(new FraudVerdict(
                    rule.verdictId(START_MS),
                    clickId,
                    FraudVerdict.Action.VOID,
                    null,
                    START_MS,
                    rule.author(),
                    null,
                    null,
                    ClickRules.VERSION));
        }
        control.ask(new RuleRequests.AdoptVoids(1));
        moveTo(START_MS + 4 * DAY_MS);
        assertThat(shard.netClicks()).isZero();
        askForReviews(() -> {});
        control.loop().run(2 * MINUTE_MS);
        assertThat(shard.netClicks()).isEqualTo(2);
        return rule;
    }

    @Test
    void aReviewKeepsTheVoidsOfClicksThatLeaveTheIndexUnderIt() {
        click(1, START_MS, 3);
        moveTo(START_MS + 59 * DAY_MS);
        create(of(1));

        askForReviews(() -> {
            control.ask(new SetClock(START_MS + 64 * DAY_MS));
            shard.settle();
            shard.call(new SaveCheckpoint());
            shard.settle();
        });
        control.loop().run(2 * MINUTE_MS);

        assertThat(reviewSteps).isPositive();
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aReviewGoesOnAfterRefusalsAndCountsEachClickOnce() {
        click(1, START_MS, 10_001);
        create(of(1));
        moveTo(END_MS + DAY_MS);
        List<Long> readFrom = new ArrayList<>();
        int[] stores = {0};
        interception = request -> {
            Request<?> asked = request instanceof AfterCheck<?> after ? after.request() : request;
            if (asked instanceof Search.SelectClicks select) {
                readFrom.add(select.fromPosition());
            }
            boolean refused = asked instanceof StoreVerdicts
                    ? stores[0]++ % 2 == 0
                    : asked instanceof Search.FindClicks && readFrom.size() == 2;
            return refused
                    ? CompletableFuture.failedFuture(new Refusal(Refusal.Code.OVERLOADED, "not now"))
                    : CompletableFuture.completedFuture(shard.call(asked));
        };

        control.ask(new ReviewRules(shard.spec().calendar().periodOf(START_MS) + 1));
        control.loop().run(20_000);

        assertThat(readFrom).containsExactly(0L, 5000L, 5000L, 10_000L);
        assertThat(outcome(1).voidedClicks()).isEqualTo(10_001);
        assertLogsNothingMore();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void aRuleThatResumesDaysLaterVoidsWhatIsStillInReach(int days) {
        click(1, START_MS, 5001);
        long nowMs = START_MS + 59 * DAY_MS;
        moveTo(nowMs);
        click(1, nowMs, 3);
        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);
        create(between(START_MS, nowMs + 1));
        moveTo(nowMs + days * DAY_MS);

        interception = _ -> null;
        control.loop().run(5000);

        assertThat(outcome(1).state()).isEqualTo(State.DONE);
        assertThat(shard.netClicks()).isEqualTo(5001);
        assertThat(outcome(1).voidedClicks()).isEqualTo(3);
        assertThat(outcome(1).voidedCostMicros()).isEqualTo(3 * 5);
    }

    @Test
    void aRuleGoesOnThoughTheTimeLeapsDuringAStep() {
        long nowMs = START_MS + 58 * DAY_MS;
        moveTo(nowMs);
        click(1, nowMs, 3);
        interception = request -> {
            if (request instanceof Search.SelectClicks) {
                interception = _ -> null;
                control.ask(new SetClock(nowMs + 5 * DAY_MS));
                shard.settle();
            }
            return null;
        };

        create(between(START_MS, nowMs + 29 * DAY_MS));
        click(1, nowMs + 5 * DAY_MS, 1);

        assertThat(outcome(1).problem()).isNull();
        assertThat(outcome(1).state()).isEqualTo(State.WATCHING);
        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aRuleCountsNoVoidThatCameTooLateForItsClick() {
        click(1, START_MS, 3);
        moveTo(START_MS + 58 * DAY_MS);
        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);
        create(of(1));
        moveTo(START_MS + 63 * DAY_MS);

        interception = _ -> null;
        control.loop().run(5000);

        assertThat(outcome(1).state()).isEqualTo(State.DONE);
        assertThat(outcome(1).voidedClicks())
                .as("the clicks that the rule says it voided")
                .isEqualTo(3 - shard.netClicks());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aVoidWhoseAnswerWasLostCountsOnlyIfItCameInTime(boolean inTime) {
        click(1, START_MS, 3);
        long nowMs = START_MS + 58 * DAY_MS;
        moveTo(nowMs);
        click(1, nowMs, 1);
        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);
        create(between(START_MS, nowMs + 1));
        moveTo(START_MS + 60 * DAY_MS + (inTime ? 0 : 1));
        interception = request -> {
            if (!(request instanceof StoreVerdicts)) {
                return null;
            }
            shard.call(request);
            return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "no answer"));
        };
        control.loop().run(5000);
        moveTo(START_MS + 63 * DAY_MS);

        interception = _ -> null;
        control.loop().run(5000);

        int voided = inTime ? 4 : 1;
        assertThat(shard.netClicks()).isEqualTo(4 - voided);
        assertThat(outcome(1).state()).isEqualTo(State.DONE);
        assertThat(outcome(1).voidedClicks()).isEqualTo(voided);
        assertThat(outcome(1).voidedCostMicros()).isEqualTo(voided * 5);
    }

    @Test
    void aRuleReaches59DaysBackAnd30Ahead() {
        click(1, START_MS, 1);
        long nowMs = START_MS + 59 * DAY_MS;
        moveTo(nowMs);
        for (RuleTerms terms : List.of(between(START_MS - 1, nowMs), between(START_MS, nowMs + 30 * DAY_MS + 1))) {
            assertThatThrownBy(() -> create(terms)).hasMessageContaining("must be at most");
            assertThatThrownBy(() -> preview(terms)).hasMessageContaining("must be at most");
        }

        create(between(START_MS, nowMs + 30 * DAY_MS));

        assertThat(shard.netClicks()).isZero();
    }

    @Test
    void aRuleCanBeRetractedFor59DaysAndOnlyOnce() {
        click(1, START_MS, 1);
        click(2, START_MS, 2);
        create(of(1));
        create(of(2));
        moveTo(START_MS + 59 * DAY_MS);
        Rule first = control.ask(new RuleRequests.Retract(1, "first"));
        moveTo(START_MS + 59 * DAY_MS + 1);

        Rule again = control.ask(new RuleRequests.Retract(1, "second"));

        assertThat(again.retracted()).isEqualTo(first.retracted());
        assertThat(again.outcome().state()).isEqualTo(State.RETRACTED);
        assertThatThrownBy(() -> control.ask(new RuleRequests.Retract(2, "first")))
                .hasMessageContaining("its voids are final");
        assertThat(shard.netClicks()).isOne();
    }

    @Test
    void aRepeatedCreationGivesTheFirstRuleUnlessThatWasRetracted() {
        control.ask(new RuleRequests.Create("key", of(1), "ann"));

        assertThat(control.ask(new RuleRequests.Create("key", of(2), "bo")).id())
                .isOne();
        assertThat(create(of(1)).id()).isOne();
        assertThat(control.ask(new RuleRequests.Create("bo's", of(1), "bo")).id())
                .isEqualTo(2);
        control.ask(new RuleRequests.Retract(1, "ann"));
        assertThat(create(of(1)).id()).isEqualTo(3);
    }

    @Test
    void aKeyThatWasAnsweredWithAnExistingRuleDoesNotBringItBack() {

        click(1, START_MS, 3);
        create(of(1));
        RuleRequests.Create repeat = new RuleRequests.Create("second run", of(1), "ann");
        assertThat(control.ask(repeat).id()).isOne();
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(2000);
        assertThat(shard.netClicks()).isEqualTo(3);

        Rule late = control.ask(repeat);
        control.loop().run(2000);

        assertThat(late.id()).as("the rule that a late try gives").isOne();
        assertThat(shard.netClicks()).isEqualTo(3);
    }

    /** Only a gateway of this release refuses such a void. */
    @Test
    void aRuleVoidsAClickThoughASenderOnceTookAndRetractedItsVerdictId() {
        click(1, START_MS, 2);
        String id = RuleVerdictIds.of(1, START_MS, null, 0);
        shard.store(SampleRows.voidOf(id, "c0", START_MS));
        assertThat(shard.netClicks()).isOne();
        shard.store(SampleRows.retractionOf(id, "c0"));
        assertThat(shard.netClicks()).isEqualTo(2);

        assertThat(create(of(1)).id()).isOne();

        assertThat(shard.netClicks()).as("the other click is void").isLessThan(2);
        assertThat(shard.netClicks())
                .as("the clicks that are billed in spite of the rule")
                .isZero();
    }

    @Test
    void aPreviewIsRefusedWhileARuleOnItsClicksIsBeingRetracted() {
        click(1, START_MS, 3);
        click(2, START_MS, 1);
        create(of(1));
        refuse(StoreVerdicts.class, Refusal.Code.UNAVAILABLE);
        control.ask(new RuleRequests.Retract(1, "ann"));

        assertThatThrownBy(() -> preview(limited(1, 2))).hasMessageContaining("rule 1 is being retracted");
        assertThat(preview(of(2)).periods()).hasSize(1);

        interception = _ -> null;
        control.loop().run(3000);
        assertThat(preview(limited(1, 2)).periods().getFirst().clicks()).isEqualTo(3);
    }

    @Test
    void soIsOneThatARetractionOvertakes() {
        click(1, START_MS, 3);
        create(of(1));
        CompletableFuture<Void> delivered = new CompletableFuture<>();
        interception = request -> request instanceof Search.SumClicks
                ? CompletableFuture.completedFuture(shard.call(request)).thenCombine(delivered, (sums, _) -> sums)
                : null;
        CompletableFuture<?> preview = control.send(new RuleRequests.Preview(of(1)));
        control.loop().run(100);
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(3000);
        assertThat(outcome(1).state()).isEqualTo(State.RETRACTED);

        delivered.complete(null);

        assertThatThrownBy(() -> preview.getNow(null)).hasMessageContaining("retracted meanwhile");
    }

    @Test
    void aShardCountsTheVoidsOfARuleThatSendersWithdrawAndNotItsOwnRetractions() {
        click(1, START_MS, 3);
        Rule rule = create(of(1));
        String id = rule.verdictId(START_MS);
        shard.store(
                SampleRows.retractionOf(id, "c0"),
                SampleRows.retractionOf(id, "c0"),
                SampleRows.retractionOf(id, "none"));
        shard.settle();
        shard.call(new SaveCheckpoint());
        shard.restart();
        shard.store(SampleRows.retractionOf(id, "c1"));
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(3000);

        assertThat(shard.netClicks()).isEqualTo(3);
        assertThat(shard.call(new Search.ReadWithdrawals(List.of(rule.salt()))).rules())
                .containsExactly(new Search.Withdrawn(rule.salt(), 2, BigInteger.TEN));
    }

    @Test
    void aLateTryOfARefusedRequestMakesNoRule() {
        IntStream.rangeClosed(1, 4).forEach(advertiser -> create(limited(advertiser, 5)));
        RuleRequests.Create noRoom = new RuleRequests.Create("no room", limited(5, 5), "ann");
        RuleRequests.Create tooFar =
                new RuleRequests.Create("too far", between(START_MS, START_MS + 30 * DAY_MS + 1), "ann");
        assertThatThrownBy(() -> control.ask(noRoom)).hasMessageContaining("may be applying");
        assertThatThrownBy(() -> control.ask(noRoom)).hasMessageContaining("may be applying");
        assertThatThrownBy(() -> control.ask(tooFar)).hasMessageContaining("30 days ahead");
        control.ask(new RuleRequests.Retract(1, "ann"));
        moveTo(START_MS + 1);

        assertThatThrownBy(() -> control.ask(noRoom)).hasMessageContaining("refused before");
        assertThatThrownBy(() -> control.ask(tooFar)).hasMessageContaining("refused before");
        assertThat(create(limited(5, 5)).id()).isEqualTo(5);
        assertThat(control.ask(noRoom).id()).isEqualTo(5);
    }

    @Test
    void aRepeatGetsItsRuleThoughItsStartIsNowOutOfReach() {
        moveTo(START_MS + 59 * DAY_MS);
        RuleRequests.Create request = new RuleRequests.Create("key", of(1), "ann");
        control.ask(request);
        moveTo(START_MS + 59 * DAY_MS + 1);

        assertThat(control.ask(request).id()).isOne();
        assertThat(create(of(1)).id()).isOne();
    }

    @Test
    void only32RulesVoidAtOnceAndFourOfThemWithALimit() {
        control.loop().run(0);
        control.lead(false);
        create(of(100));
        IntStream.rangeClosed(1, 4).forEach(advertiser -> create(limited(advertiser, 5)));
        assertThatThrownBy(() -> create(limited(5, 5))).hasMessageContaining("4 of them with max_clicks_per_minute");
        IntStream.rangeClosed(1, 27).forEach(advertiser -> create(of(advertiser)));
        assertThatThrownBy(() -> create(of(28))).hasMessageContaining("32 may be applying");

        control.ask(new RuleRequests.Retract(2, "ann"));

        assertThat(create(limited(5, 5)).id()).isEqualTo(33);
    }

    @Test
    void listsNewestFirstAndKnowsNoOtherRule() {
        IntStream.rangeClosed(1, 4).forEach(advertiser -> create(of(advertiser)));

        assertThat(list(Long.MAX_VALUE, 2)).map(Rule::id).containsExactly(4L, 3L);
        assertThat(list(3, 10)).map(Rule::id).containsExactly(2L, 1L);
        for (long id : List.of(0L, 5L, (1L << 32) + 1)) {
            assertThatThrownBy(() -> outcome(id)).hasMessage("there is no rule " + id);
        }
    }

    @Test
    void aRuleThatCannotGoOnFailsKeepsItsVoidsAndCanStillBeRetracted() {
        click(1, START_MS, 1);
        create(of(1));
        refuse(Search.SelectClicks.class, Refusal.Code.INVALID);
        click(1, START_MS, 1);

        assertThat(outcome(1).state()).isEqualTo(State.FAILED);
        assertThat(outcome(1).problem()).isEqualTo("click-0: it can't");
        assertThat(shard.netClicks()).isOne();
        assertLogsNothingMore();
        assertThat(create(of(1)).id()).isEqualTo(2);

        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(2000);
        assertThat(shard.netClicks()).isEqualTo(2);
    }

    @Test
    void aRuleOutlastsAPassingRefusalAndMissesNoClick() {
        create(limited(1, 1));
        refuse(Search.SumClicks.class, Refusal.Code.UNAVAILABLE);
        click(1, START_MS, 2);
        assertThat(outcome(1).problem()).isEqualTo("click-0: it can't");

        interception = _ -> null;
        control.loop().run(2000);

        assertThat(outcome(1)).isEqualTo(new Rule.Outcome(State.WATCHING, 2, BigInteger.valueOf(10), START_MS, null));
    }

    @Test
    void aRuleIsNotCalledCheckedWhileItsVoidsAreUnstored() {
        click(1, START_MS, 1);
        refuse(StoreVerdicts.class, Refusal.Code.OVERLOADED);

        create(of(1));

        assertThat(outcome(1).state()).isEqualTo(State.APPLYING);
        assertThat(outcome(1).checkedThroughMs()).isNull();
    }

    @Test
    void aPreviewSumsByPeriodWithTheVoidClicksApart() {
        click(1, START_MS - DAY_MS, 1);
        click(1, START_MS, 2);
        click(1, START_MS + MINUTE_MS, 3);
        shard.store(SampleRows.voidOf("v", "c1", null), SampleRows.voidOf("v", "c3", null));
        int today = shard.spec().calendar().periodOf(START_MS);

        assertThat(preview(between(START_MS - DAY_MS, END_MS)).periods())
                .as("yesterday's click came after that day's cut")
                .containsExactly(
                        new RuleRequests.PeriodShare(today, 4, BigInteger.valueOf(20), 2, BigInteger.valueOf(10)));

        assertThat(preview(limited(1, 2)).periods())
                .containsExactly(
                        new RuleRequests.PeriodShare(today, 2, BigInteger.valueOf(10), 1, BigInteger.valueOf(5)));

        shard.formatVersion = 4;
        assertThat(preview(limited(1, 2)).periods())
                .as("amid an upgrade")
                .containsExactly(new RuleRequests.PeriodShare(today, 2, BigInteger.valueOf(10), 1, null));
    }

    @Test
    void aLimitThatOverHalfAMillionBurstsPassIsRefused() {
        click(1, START_MS, 1);
        answerWithBursts(500_001, 2);

        assertThatThrownBy(() -> preview(limited(1, 1))).hasMessageContaining("over 500000 combinations");
        assertThat(preview(limited(1, 2)).periods()).isEmpty();
    }

    @Test
    void overHalfAMillionHarmlessBurstsInCrowdedBucketsAreNoReasonToRefuse() {
        click(1, START_MS, 1);
        answerWithBursts(500_001, 1);

        assertThat(preview(limited(1, 1)).periods()).isEmpty();
    }

    @Test
    void norAreBucketsThatOnlyDuplicatesHaveCrowded() {
        click(1, START_MS, 1);
        int[] crowded = IntStream.range(0, 2 * 500_001).map(row -> row / 2).toArray();
        interception = request -> request instanceof Search.SelectBuckets select
                ? CompletableFuture.completedFuture(new Search.Buckets(crowded, select.endPosition()))
                : null;

        assertThat(preview(limited(2, 1)).periods()).isEmpty();
    }

    @Test
    void twoPreviewsRunAtOnceAndASlowOneGivesUpItsPlace() {
        click(1, START_MS, 1);
        control.loop().run(10 * MINUTE_MS);
        CompletableFuture<Search.End> end = new CompletableFuture<>();
        interception = request -> request instanceof Search.ReadEnd ? end : null;
        CompletableFuture<?> slow = control.send(new RuleRequests.Preview(of(1)));
        control.loop().run(20_000);
        CompletableFuture<?> inTime = control.send(new RuleRequests.Preview(of(1)));
        assertThatThrownBy(() -> preview(of(1))).hasMessage("2 previews are running already");

        control.loop().run(RuleRequests.PREVIEW_TIMEOUT_MS - 30_000);
        end.complete(shard.call(new Search.ReadEnd()));

        assertThatThrownBy(slow::join).hasMessageContaining("still running");
        assertThat(inTime).isCompleted();
        IntStream.range(0, 3).forEach(_ -> assertThat(preview(of(1)).periods()).hasSize(1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLongPreviewGoesOnOnlyWhileItIsAskedFor(boolean isAskedFor) {
        click(1, START_MS, 1);
        control.loop().run(10 * MINUTE_MS);
        List<Request<?>> asked = new ArrayList<>();
        CompletableFuture<Search.End> end = new CompletableFuture<>();
        interception = request -> asked.add(request) && request instanceof Search.ReadEnd ? end : null;
        for (int round = 0; round < 5; round++) {
            CompletableFuture<?> waiting = control.send(new RuleRequests.Preview(of(1)));
            control.loop().run(RuleRequests.PREVIEW_TIMEOUT_MS);
            assertThatThrownBy(() -> waiting.getNow(null)).hasMessageContaining("still running");
        }

        control.loop().run(isAskedFor ? 0 : MINUTE_MS);
        end.complete(shard.call(new Search.ReadEnd()));
        control.loop().run(1000);

        assertThat(asked).filteredOn(Search.SumClicks.class::isInstance).hasSize(isAskedFor ? 1 : 0);
        assertThat(preview(of(1)).periods()).hasSize(1);
        assertThat(asked).filteredOn(Search.ReadEnd.class::isInstance).hasSize(isAskedFor ? 1 : 2);
    }

    private static RuleTerms of(long advertiserId) {
        return limited(advertiserId, null);
    }

    private static RuleTerms limited(long advertiserId, Integer limit) {
        return new RuleTerms(new ClickFilter(advertiserId, null, null, START_MS, END_MS), limit, null, null);
    }

    private static RuleTerms between(long fromMs, long toMs) {
        return new RuleTerms(new ClickFilter(1L, null, null, fromMs, toMs), null, null, null);
    }

    private Rule create(RuleTerms terms) {
        Rule rule = control.ask(new RuleRequests.Create("key" + keys++, terms, "ann"));
        control.loop().run(2000);
        return rule;
    }

    private RuleRequests.Touched preview(RuleTerms terms) {
        return control.ask(new RuleRequests.Preview(terms));
    }

    private Rule.Outcome outcome(long id) {
        return control.ask(new RuleRequests.GetRule(id)).outcome();
    }

    private List<Rule> list(long belowId, int limit) {
        return control.ask(new RuleRequests.ListRules(belowId, limit)).rules();
    }

    /** Stores clicks of 5 micros, named c0, c1 and so on, and lets the rules see them. */
    private void click(long advertiserId, long eventTimeMs, int count) {
        shard.store(IntStream.range(0, count)
                .mapToObj(_ -> new Attempt("c" + clicks++, advertiserId, 1, eventTimeMs, 5, null))
                .toArray(Attempt[]::new));
        control.loop().run(2000);
    }

    /** As if the first minute had so many buckets of two clicks each, in bursts of this size. */
    private void answerWithBursts(int buckets, int clicksEach) {
        int[] eachTwice =
                IntStream.range(0, 2 * buckets).map(click -> click / 2 * 32).toArray();
        int minute = (int) (START_MS / MINUTE_MS);
        interception = request -> switch (request) {
            case Search.SelectBuckets select ->
                CompletableFuture.completedFuture(new Search.Buckets(eachTwice, select.endPosition()));
            case Search.SumClicks sum
            when sum.buckets() != null ->
                CompletableFuture.completedFuture(new Search.ClickSums(
                        IntStream.of(sum.buckets())
                                .flatMap(bucket -> IntStream.range(bucket, bucket + 2 / clicksEach))
                                .mapToObj(ad -> new Search.ClickSum(
                                        new Search.Burst(null, 1, ad, minute), clicksEach, 5, 0, 0, 0))
                                .toList(),
                        sum.endPosition()));
            default -> null;
        };
    }

    private void moveTo(long nowMs) {
        control.ask(new SetClock(nowMs));
        shard.settle();
        control.loop().run(2000);
    }

    /** As if the shard had mended the second day. {@code midway} runs before a review looks up the clicks of its voids. */
    private void askForReviews(Runnable midway) {
        interception = request -> {
            if (!(request instanceof AfterCheck<?> after)) {
                return null;
            }
            if (after.request() instanceof Search.FindClicks) {
                reviewSteps++;
                midway.run();
            }
            return CompletableFuture.completedFuture(shard.call(after.request()));
        };
        control.ask(new ReviewRules(shard.spec().calendar().periodOf(START_MS) + 1));
    }

    private void refuse(Class<?> type, Refusal.Code code) {
        interception = request ->
                type.isInstance(request) ? CompletableFuture.failedFuture(new Refusal(code, "it can't")) : null;
    }

    private void assertLogsNothingMore() {
        long before = control.entries();
        control.loop().run(2 * MINUTE_MS);
        assertThat(control.entries()).isEqualTo(before);
    }
}
