package clickledger.storage.clicks;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.explain.Change;
import clickledger.core.explain.ChangeReads;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Publish;
import clickledger.core.ledger.Reason;
import clickledger.core.model.Attempt;
import clickledger.testkit.CountingModel;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The changes that a shard finds again, compared with the model's and with the batches that it sent. */
record ExplanationChecks(LoneShard shard, CountingModel model, long nowMs) {
    void eachClicksChangesAreTheModels() {
        for (Attempt click : model.changes().stream()
                .map(CountingModel.Change::click)
                .distinct()
                .toList()) {
            if (isInReach(click.eventTimeMs())) {
                assertThat(shard.call(new ChangeReads.ReadChanges(click.clickId(), click.eventTimeMs()))
                                .changes())
                        .extracting(change -> List.of(change.kind().name(), change.stampMs(), change.billingPeriod()))
                        .as("%s", click)
                        .isEqualTo(model.changes().stream()
                                .filter(change -> change.click().equals(click))
                                .map(change -> List.of(change.kind().name(), change.stampMs(), change.billingPeriod()))
                                .toList());
            }
        }
    }

    void eachBatchIsTheSumOfItsCauses(List<DeltaBatch> batches) {
        long fromPosition = 0;
        long fromMs = LoneShard.START_MS;
        for (DeltaBatch batch : batches) {
            Publish.SourceRange range =
                    new Publish.SourceRange(fromPosition, batch.endPosition(), fromMs, batch.throughMs());
            for (DeltaBatch.Turn turn : RecordingLedger.turnsOf(batch)) {
                for (Map.Entry<LedgerEntry, Amounts> sum :
                        entriesOf(batch, turn).entrySet()) {
                    if (fromMs >= nowMs - IdIndex.HISTORY_MS
                            || isInReach(sum.getKey().windowStartMs())) {
                        List<Change> causes = causes(shard, sum.getKey(), range, 2, turn.number());
                        assertThat(causes.stream().map(Change::delta).reduce(Amounts.ZERO, Amounts::plus))
                                .as("%s", sum.getKey())
                                .isEqualTo(sum.getValue());
                        assertThat(causes).extracting(Change::position).isSorted();
                        assertThat(causes)
                                .allMatch(change -> (change.verdict() != null)
                                        == (sum.getKey().reason() == Reason.FRAUD));
                    }
                }
            }
            fromPosition = batch.endPosition();
            fromMs = batch.throughMs();
        }
    }

    /** All causes of an entry that was published alone, so many at a step. */
    static List<Change> causes(LoneShard shard, LedgerEntry entry, Publish.SourceRange range, int limit) {
        return causes(shard, entry, range, limit, 0);
    }

    private static List<Change> causes(
            LoneShard shard, LedgerEntry entry, Publish.SourceRange range, int limit, long turn) {
        List<Change> causes = new ArrayList<>();
        for (long position = range.fromPosition(); position < range.endPosition(); ) {
            ChangeReads.Causes step = shard.call(new ChangeReads.ReadCauses(
                    entry, Change.kindsIn(entry, List.of(entry)), range, position, limit, turn));
            assertThat(step.listed()).hasSize((int) step.count());
            assertThat(step.listed().stream().map(Change::delta).reduce(Amounts.ZERO, Amounts::plus))
                    .isEqualTo(step.total());
            causes.addAll(step.listed());
            position = step.nextPosition();
        }
        return causes;
    }

    private boolean isInReach(long eventTimeMs) {
        return eventTimeMs >= nowMs - CountingModel.REACH_MS;
    }

    /** The entries that a turn of the batch would make if it were published alone, with their figures apart. */
    private static Map<LedgerEntry, Amounts> entriesOf(DeltaBatch batch, DeltaBatch.Turn turn) {
        Map<LedgerEntry, Amounts> sums = new HashMap<>();
        for (DeltaRows row = new DeltaRows(turn.rows()); row.next(); ) {
            boolean verdict = row.kind() == DeltaRows.VOID || row.kind() == DeltaRows.REINSTATE;
            Reason reason = verdict ? Reason.FRAUD : row.kind() == DeltaRows.LATE ? Reason.LATE : Reason.ON_TIME;
            Amounts counted =
                    new Amounts(row.count(), verdict ? -row.count() : 0, BigInteger.valueOf(row.costMicros()));
            LedgerEntry entry = new LedgerEntry(
                    row.advertiserId(),
                    row.adId(),
                    row.minute() * CountingModel.MINUTE_MS,
                    1,
                    reason,
                    Amounts.ZERO,
                    Amounts.ZERO,
                    row.billingPeriod(),
                    1,
                    batch.throughMs(),
                    batch.throughMs());
            sums.merge(entry, row.kind() == DeltaRows.VOID ? Amounts.ZERO.minus(counted) : counted, Amounts::plus);
        }
        return sums;
    }
}
