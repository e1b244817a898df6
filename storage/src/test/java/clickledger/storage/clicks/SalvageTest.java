package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.model.Attempt;
import clickledger.core.model.ItemStatus;
import clickledger.core.replica.Request;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.ShardId;
import clickledger.storage.archive.ParquetArchive;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.storage.verdicts.RunVerdictStore;
import clickledger.testkit.KnownIssue;
import clickledger.testkit.LoneControl;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What the rows of a fork's losing history do once the winning one has stored them again. */
class SalvageTest {
    private static final long HOUR_MS = 3_600_000;

    private final LoneShard loser = LoneShard.onManualClock();
    private final LoneShard winner = LoneShard.onManualClock();
    private int sharedEntries;

    @Test
    @KnownIssue(failsWith = "the clicks after a duplicate was rescued")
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
    @KnownIssue(failsWith = "the clicks that only a retracted rule had voided")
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

        rescue();
        assertThat(winner.store(click(START_MS))).containsExactly(ItemStatus.DUPLICATE);
        control.loop().run(120_000);

        assertThat(winner.netClicks())
                .as("the clicks that only a retracted rule had voided")
                .isOne();
    }

    /** Both histories have what the loser has logged so far. */
    private void fork() {
        winner.log.addAll(loser.log);
        winner.rebuild();
        sharedEntries = loser.log.size();
    }

    private void rescue() {
        List<Salvage.Lot> lots = new ArrayList<>();
        List<byte[]> dropped = loser.log.subList(sharedEntries, loser.log.size());
        new ClickShard.Builder(
                        SegmentedIdIndex.factory(64 << 20, 8 << 20),
                        RunVerdictStore.FACTORY,
                        new ParquetArchive(),
                        ClickShard.DEFAULT_MAX_OUTBOX_BYTES)
                .salvage()
                .find(null, dropped.iterator(), null, lots::add);
        lots.forEach(lot -> winner.call(lot.request()));
    }

    private static Attempt click(long eventTimeMs) {
        return new Attempt("c", 1, 1, eventTimeMs, 5, null);
    }

    private static LoneControl controlWithARule(LoneShard shard) {
        LoneControl control = new LoneControl(shard.spec()) {
            @Override
            public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
                return to.kind() == ShardId.Kind.CLICK
                        ? CompletableFuture.completedFuture(shard.call(request))
                        : noPeer();
            }
        };
        ClickFilter filter = new ClickFilter(1L, null, null, START_MS, START_MS + DAY_MS);
        control.ask(new RuleRequests.Create("key", new RuleTerms(filter, null, null, null), "ann"));
        control.loop().run(2000);
        return control;
    }

    private static Rule.Outcome outcome(LoneControl control) {
        return control.ask(new RuleRequests.GetRule(1)).outcome();
    }
}
