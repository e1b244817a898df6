package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.Attempt;
import clickledger.core.model.Verdict;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.testkit.LoneControl;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule has passed rows that its click shard then loses, and other rows get their positions. */
class RuleAfterForkTest {
    private static final long WATCHED = 1;
    private static final long OTHER = 2;

    private final LoneShard loser = LoneShard.onManualClock();
    private final LoneShard winner = LoneShard.onManualClock();
    private LoneShard serving = loser;
    private int clicks;

    private final LoneControl control = new LoneControl(loser.spec()) {
        @Override
        public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
            return to.kind() == ShardId.Kind.CLICK
                    ? CompletableFuture.completedFuture(serving.call(request))
                    : noPeer();
        }
    };

    @ParameterizedTest
    @CsvSource({"3,,false", "5,,false", "8,,false", "8,,true", "8,2,false"})
    void itVoidsTheClicksThatTookThosePositions(int newClicks, Integer limit, boolean archived) {
        click(loser, WATCHED, 3);
        create(limit);
        winner.log.addAll(loser.log);
        winner.rebuild();
        click(loser, OTHER, 5);
        control.loop().run(5000);

        click(winner, WATCHED, newClicks);
        if (archived) {
            winner.call(new SaveCheckpoint());
            winner.settle();
        }
        serving = winner;
        control.loop().run(5000);

        assertThat(winner.netClicks()).as("the clicks that the rule skipped").isZero();
        assertThat(outcome().voidedClicks()).isEqualTo(3 + newClicks);
        assertThat(outcome().state()).isEqualTo(Rule.State.WATCHING);
    }

    @Test
    void itsRetractionFindsVoidsBeforeItsFirstLostOne() {
        click(loser, OTHER, 9);
        click(loser, WATCHED, 1);
        create(null);
        serving = winner;
        control.loop().run(5000);
        click(winner, WATCHED, 2);
        control.loop().run(5000);
        assertThat(winner.netClicks()).isZero();

        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(5000);

        assertThat(winner.netClicks()).as("the clicks after the retraction").isEqualTo(2);
    }

    @Test
    void alsoIfItIsRetractedBeforeItsNextPass() {
        click(loser, OTHER, 9);
        Attempt click = new Attempt("both", WATCHED, 1, START_MS, 5, null);
        loser.store(click);
        winner.store(click);
        create(null);
        // As the rule's outbox would.
        winner.store(new Verdict(
                "rule-1-" + START_MS,
                "both",
                Verdict.Action.VOID,
                null,
                START_MS,
                control.ask(new RuleRequests.GetRule(1)).author()));

        control.ask(new RuleRequests.Retract(1, "ann"));
        serving = winner;
        control.loop().run(5000);

        assertThat(winner.netClicks()).as("the clicks after the retraction").isOne();
    }

    private void create(Integer limit) {
        ClickFilter filter = new ClickFilter(WATCHED, null, null, START_MS, START_MS + DAY_MS);
        control.ask(new RuleRequests.Create("key", new RuleTerms(filter, limit, null, null), "ann"));
        control.loop().run(5000);
    }

    private void click(LoneShard shard, long advertiserId, int count) {
        IntStream.range(0, count)
                .forEach(_ -> shard.store(new Attempt("c" + clicks++, advertiserId, 1, START_MS, 5, "source")));
    }

    private Rule.Outcome outcome() {
        return control.ask(new RuleRequests.GetRule(1)).outcome();
    }
}
