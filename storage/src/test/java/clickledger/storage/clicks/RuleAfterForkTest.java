package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ClickShard;
import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.explain.Search;
import clickledger.core.fraud.Rule;
import clickledger.core.fraud.RuleRequests;
import clickledger.core.fraud.RuleTerms;
import clickledger.core.io.FormatVersion;
import clickledger.core.model.Attempt;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.storage.ids.SegmentedIdIndex;
import clickledger.testkit.LoneControl;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rule has passed rows that its click shard then loses, and other rows get their positions. */
class RuleAfterForkTest {
    private static final long WATCHED = 1;
    private static final long OTHER = 2;

    private final LoneShard loser = onColdDisk();
    private final LoneShard winner = onColdDisk();
    private boolean coldDiskHangs;
    private LoneShard serving = loser;
    private int clicks;

    /** The marks at these positions are in a lost file. */
    private LongPredicate isUnreadable = _ -> false;

    private final LoneControl control = new LoneControl(loser.spec()) {
        @Override
        public <R> CompletableFuture<R> callLeader(ShardId to, Request<R> request, long timeoutMs) {
            if (request instanceof Search.ReadMarks(List<Long> positions) && isUnreadable.test(positions.getFirst())) {
                return CompletableFuture.failedFuture(new Refusal(Refusal.Code.UNAVAILABLE, "a file is lost"));
            }
            return to.kind() == ShardId.Kind.CLICK
                    ? CompletableFuture.completedFuture(serving.call(request))
                    : noPeer();
        }

        @Override
        public int formatVersion() {
            return FormatVersion.newest();
        }
    };

    @ParameterizedTest
    @CsvSource({"3,,false", "5,,false", "8,,false", "8,,true", "8,2,false"})
    void itVoidsTheClicksThatTookThosePositions(int newClicks, Integer limit, boolean archived) {
        click(loser, WATCHED, 3);
        create(limit);
        winner.log.addAll(loser.log);
        for (int ledger = 0; ledger < loser.ledgers.size(); ledger++) {
            winner.ledgers.get(ledger).batches.addAll(loser.ledgers.get(ledger).batches);
        }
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
        assertThat(outcome().voidedClicks())
                .as("the clicks that the rule voided")
                .isEqualTo(3 + newClicks);
        assertThat(outcome().state()).isEqualTo(Rule.State.WATCHING);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRuleThatIsDoneGetsItsLostVoidsBack(boolean leaderChanges) {
        for (LoneShard shard : List.of(loser, winner)) {
            shard.store(new Attempt("both", WATCHED, 1, START_MS, 5, null));
            shard.advanceTo(START_MS + 3 * DAY_MS);
        }
        create(null);
        long entries = control.entries();
        control.loop().run(8000);
        assertThat(outcome().state()).isEqualTo(Rule.State.DONE);
        assertThat(control.entries()).as("the entries while nothing is lost").isEqualTo(entries);

        serving = winner;
        if (leaderChanges) {
            control.restart();
        }
        control.loop().run(10_000);

        assertThat(winner.netClicks()).as("the clicks whose voids were lost").isZero();
        assertThat(outcome().voidedClicks()).isOne();
        assertThat(outcome().state()).isEqualTo(Rule.State.DONE);
    }

    /** The first rule's mark is at position 3, the second's at 4, and the log was last watched at 5. */
    @ParameterizedTest
    @CsvSource({"3", "5"})
    void soItDoesThoughAnotherMarkCannotBeRead(long unreadable) {
        long laterMs = START_MS + 3 * DAY_MS;
        for (LoneShard shard : List.of(loser, winner)) {
            shard.store(new Attempt("first", OTHER, 1, START_MS, 5, null));
            shard.store(new Attempt("second", WATCHED, 1, START_MS, 5, null));
            shard.advanceTo(laterMs);
        }
        ClickFilter other = new ClickFilter(OTHER, null, null, START_MS, START_MS + DAY_MS);
        control.ask(new RuleRequests.Create("other", new RuleTerms(other, null, null, null), "ann"));
        control.loop().run(5000);
        create(null);
        loser.store(new Attempt("lost", 3, 1, laterMs, 5, null));
        control.loop().run(8000);
        assertThat(loser.call(new Search.ReadEnd()).position()).isEqualTo(5);

        winner.store(IntStream.range(0, 9)
                .mapToObj(n -> new Attempt("later" + n, 3, 1, laterMs, 5, null))
                .toArray(Attempt[]::new));
        isUnreadable = position -> position == unreadable;
        serving = winner;
        control.loop().run(30_000);

        assertThat(winner.call(new Search.SelectVerdicts(
                                null, 0, winner.call(new Search.ReadEnd()).position(), 20))
                        .verdicts())
                .as("the voids that were stored again")
                .anyMatch(row -> row.verdict().clickId().equals("second"));
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aRuleThatIsRetractedWithdrawsItsVoidsAgain(boolean leaderChanges) {
        // The winner's ledgers begin empty, so the shared log must not call any batch delivered.
        loser.ledgers.forEach(ledger -> ledger.away = true);
        click(loser, WATCHED, 3);
        create(null);
        winner.log.addAll(loser.log);
        winner.rebuild();
        control.ask(new RuleRequests.Retract(1, "ann"));
        control.loop().run(5000);
        long entries = control.entries();
        control.loop().run(4000);
        assertThat(outcome().state()).isEqualTo(Rule.State.RETRACTED);
        assertThat(control.entries()).as("the entries while nothing is lost").isEqualTo(entries);
        assertThat(winner.netClicks()).isZero();

        click(winner, OTHER, 5);
        serving = winner;
        if (leaderChanges) {
            control.restart();
        }
        control.loop().run(10_000);

        assertThat(winner.netClicks())
                .as("with the clicks whose withdrawals were lost")
                .isEqualTo(3 + 5);
        assertThat(outcome().state()).isEqualTo(Rule.State.RETRACTED);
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
        winner.store(new FraudVerdict(
                "rule-1-" + START_MS,
                "both",
                FraudVerdict.Action.VOID,
                null,
                START_MS,
                control.ask(new RuleRequests.GetRule(1)).author()));

        control.ask(new RuleRequests.Retract(1, "ann"));
        serving = winner;
        control.loop().run(5000);

        assertThat(winner.netClicks()).as("the clicks after the retraction").isOne();
    }

    @Test
    void withNoForkItGoesOnWhileTheFileOfTheLastRowHangs() {
        click(loser, WATCHED, 3);
        create(null);
        hangFilesOf(loser);
        control.loop().run(5000);

        click(loser, WATCHED, 2);
        control.loop().run(5000);

        assertThat(loser.netClicks())
                .as("the clicks that the rule has not voided")
                .isZero();
        assertThat(outcome().voidedClicks()).isEqualTo(5);
    }

    @Test
    void aFileThatHangsHidesNoFork() {
        click(loser, OTHER, 5);
        create(null);
        winner.advanceTo(START_MS + 1);
        click(winner, WATCHED, 5);
        hangFilesOf(winner);
        serving = winner;
        control.loop().run(5000);

        coldDiskHangs = false;
        control.loop().run(60_000);

        assertThat(winner.netClicks()).as("the clicks that the rule skipped").isZero();
    }

    private void hangFilesOf(LoneShard shard) {
        shard.call(new SaveCheckpoint());
        shard.settle();
        shard.restart();
        coldDiskHangs = true;
    }

    private LoneShard onColdDisk() {
        IdIndex.Factory real = SegmentedIdIndex.factory(64 << 20, 8 << 20);
        IdIndex.Factory ids = (IdIndex.Factory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {IdIndex.Factory.class}, (_, method, arguments) -> {
                    if (method.getName().equals("open")) {
                        arguments[2] = new ColdRows((ArchivedRows) arguments[2], () -> coldDiskHangs);
                    }
                    return method.invoke(real, arguments);
                });
        return new LoneShard(
                LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 1000), ClickShard.DEFAULT_MAX_OUTBOX_BYTES, ids);
    }

    private record ColdRows(ArchivedRows real, BooleanSupplier hangs) implements ArchivedRows {
        @Override
        public boolean holds(long segment) {
            return real.holds(segment);
        }

        @Override
        public boolean holdsListed(long segment) {
            return real.holdsListed(segment);
        }

        @Override
        public void keep(RawSegment segment) {
            real.keep(segment);
        }

        @Override
        public Reader open(long segment) {
            if (hangs.getAsBoolean()) {
                throw new Refusal(Refusal.Code.UNAVAILABLE, "the cold disk gives no answer");
            }
            return real.open(segment);
        }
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
