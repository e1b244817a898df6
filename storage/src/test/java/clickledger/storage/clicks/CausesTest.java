package clickledger.storage.clicks;

import static clickledger.core.model.BillingCalendar.DAY_MS;
import static clickledger.storage.clicks.LoneShard.START_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.explain.Search;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.model.Attempt;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.model.FraudVerdict;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An entry's causes are found in steps of a bounded size, for 62 days from when it was recorded. */
class CausesTest {
    private final LoneShard shard = new LoneShard(LoneShard.spec(true, "UTC", ClusterSpec.Salting.HOT, 20_000));

    @Test
    void aCreditForAnOldClickKeepsItsCausesFor62DaysAndThenNamesTheExport() {
        Attempt click = new Attempt("old", 17, 4211, START_MS, 250_000, "farm");
        shard.store(SampleRows.click("other", START_MS));
        passDays(0, 0);
        shard.advanceTo(START_MS + DAY_MS / 2);
        shard.store(click, click);
        passDays(1, 59);
        long voidedMs = START_MS + 59 * DAY_MS;
        long position = end();
        shard.store(SampleRows.voidOf("v", "old", START_MS));
        Publish.SourceRange range = new Publish.SourceRange(position, end(), voidedMs, voidedMs);
        LedgerEntry credit = entry(Reason.FRAUD, voidedMs);

        passDays(60, 59 + 62);
        assertThat(ExplanationChecks.causes(shard, credit, range, 10))
                .singleElement()
                .satisfies(cause -> {
                    assertThat(cause.click()).isEqualTo(click);
                    assertThat(cause.clickStampMs()).isEqualTo(START_MS + DAY_MS / 2);
                    assertThat(cause.verdict().verdict().verdictId()).isEqualTo("v");
                });

        shard.advanceTo(voidedMs + 62 * DAY_MS + 1);
        assertThatThrownBy(() -> ExplanationChecks.causes(shard, credit, range, 10))
                .hasMessageContaining("clickledger export --period " + BillingCalendar.name(credit.billingPeriod()));
    }

    @Test
    void aViralAdsEntriesAreSummedInStepsOffTheBackgroundThreads() {
        int clicks = 50_000;
        for (int first = 0; first < clicks; first += 10_000) {
            shard.store(IntStream.range(first, first + 10_000)
                    .mapToObj(id -> SampleRows.click("c" + id, START_MS))
                    .toArray(Attempt[]::new));
        }
        for (int first = 0; first < clicks; first += 10_000) {
            shard.store(IntStream.range(first, first + 10_000)
                    .mapToObj(id -> SampleRows.voidOf("v", "c" + id, START_MS))
                    .toArray(FraudVerdict[]::new));
        }
        Publish.SourceRange range = new Publish.SourceRange(0, end(), START_MS, START_MS);
        shard.settle();
        shard.loop().holdBackground(true);

        for (Reason reason : List.of(Reason.ON_TIME, Reason.FRAUD)) {
            LedgerEntry entry = entry(reason, START_MS);
            long count = 0;
            for (long position = 0; position < range.endPosition(); ) {
                ChangeReads.Causes step = shard.call(new ChangeReads.ReadCauses(
                        entry, Change.kindsIn(entry, List.of(entry)), range, position, 0, 0));
                assertThat(step.count()).isLessThan(clicks / 2);
                count += step.count();
                position = step.nextPosition();
            }
            assertThat(count).isEqualTo(clicks);
        }
    }

    @Test
    void aStepListsFewCausesIfTheirReasonsAreLong() {
        String reason = "不".repeat(1000);
        shard.store(IntStream.range(0, 2000)
                .mapToObj(id -> SampleRows.click("c" + id, START_MS))
                .toArray(Attempt[]::new));
        for (int id = 0; id < 2000; id += 500) {
            shard.store(IntStream.range(id, id + 500)
                    .mapToObj(each ->
                            new FraudVerdict("v", "c" + each, FraudVerdict.Action.VOID, reason, START_MS, "ann"))
                    .toArray(FraudVerdict[]::new));
        }
        Publish.SourceRange range = new Publish.SourceRange(0, end(), START_MS, START_MS);
        LedgerEntry entry = entry(Reason.FRAUD, START_MS);

        ChangeReads.Causes step = shard.call(
                new ChangeReads.ReadCauses(entry, Change.kindsIn(entry, List.of(entry)), range, 0, 10_000, 0));

        assertThat(step.listed()).hasSize(500);
        assertThat(ExplanationChecks.causes(shard, entry, range, 10_000))
                .hasSize(2000)
                .doesNotHaveDuplicates();
    }

    @Test
    void pastTheToldVerdictsEachTurnNamesItsOwnOfTwoClicksInOneWindow() {
        long sentMs = START_MS + DAY_MS - 5 * 60_000 + 20_000;
        long windowMs = START_MS + DAY_MS;
        Attempt first = new Attempt("twice", 17, 4211, windowMs, 5, null);
        Attempt second = new Attempt("twice", 17, 4211, windowMs + 30_000, 7, null);
        shard.advanceTo(sentMs);
        shard.store(first, new Attempt("twice", 17, 4211, windowMs + 20_000, 5, null));
        for (int n = 0; n < 100; n++) {
            shard.store(SampleRows.voidOf("v" + n, "twice", null), retraction("v" + n));
        }
        assertThat(turnedBy(SampleRows.voidOf("before", "twice", null))).isEqualTo(first);
        shard.advanceTo(second.eventTimeMs() + DAY_MS);
        shard.store(SampleRows.voidOf("waits", "twice", null));
        shard.store(second);

        assertThat(turnedAt(end() - 1, Reason.FRAUD)).isEqualTo(second);
        assertThat(turnedBy(retraction("before"))).isEqualTo(first);
        assertThat(turnedBy(retraction("waits"))).isEqualTo(second);
        assertThat(turnedBy(SampleRows.voidOf("latest", "twice", null))).isEqualTo(second);
        assertThat(turnedBy(SampleRows.voidOf("by its duplicate", "twice", windowMs + 24_000)))
                .isEqualTo(first);
        assertThat(turnedBy(retraction("latest"))).isEqualTo(second);
        assertThat(turnedBy(SampleRows.voidOf("exact", "twice", second.eventTimeMs())))
                .isEqualTo(second);
        assertThat(turnedBy(retraction("by its duplicate"))).isEqualTo(first);
        assertThat(turnedBy(retraction("exact"))).isEqualTo(second);
    }

    private static FraudVerdict retraction(String verdictId) {
        return new FraudVerdict(verdictId, "twice", FraudVerdict.Action.RETRACT, null, null, "ann");
    }

    private Attempt turnedBy(FraudVerdict verdict) {
        shard.store(verdict);
        return turnedAt(end() - 1, verdict.action() == FraudVerdict.Action.VOID ? Reason.FRAUD : Reason.REINSTATED);
    }

    private Attempt turnedAt(long position, Reason reason) {
        long nowMs = shard.call(new Search.ReadEnd()).stampMs();
        int period = shard.spec().calendar().firstUncutPeriod(nowMs);
        LedgerEntry entry = new LedgerEntry(
                17, 4211, START_MS + DAY_MS, 1, reason, Amounts.ZERO, Amounts.ZERO, period, 1, nowMs, nowMs);
        Publish.SourceRange range = new Publish.SourceRange(position, position + 1, nowMs, nowMs);
        List<Change> causes = shard.call(new ChangeReads.ReadCauses(
                        entry, Change.kindsIn(entry, List.of(entry)), range, position, 10, position))
                .listed();
        assertThat(causes).hasSize(1);
        return causes.getFirst().click();
    }

    /** With a click each day, so that segments roll and expire. */
    private void passDays(int first, int last) {
        for (int day = first; day <= last; day++) {
            shard.advanceTo(START_MS + day * DAY_MS);
            shard.store(new Attempt("day" + day, 1, 1, START_MS + day * DAY_MS, 1, null));
            shard.settle();
        }
    }

    private long end() {
        return shard.call(new Search.ReadEnd()).position();
    }

    private LedgerEntry entry(Reason reason, long recordedAtMs) {
        int period = shard.spec().calendar().firstUncutPeriod(recordedAtMs);
        return new LedgerEntry(
                17, 4211, START_MS, 1, reason, Amounts.ZERO, Amounts.ZERO, period, 1, recordedAtMs, recordedAtMs);
    }
}
