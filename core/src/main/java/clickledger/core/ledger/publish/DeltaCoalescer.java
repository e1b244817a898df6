package clickledger.core.ledger.publish;

import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import java.util.function.Consumer;

/**
 * Turns a publish's deltas into at most three entries for each window and billing period: on time, late, and the
 * verdicts netted. A click is never billed later than its void, so in this order no total passes through a negative
 * value. This is also where a hot ad's salted partial counts are merged.
 */
final class DeltaCoalescer {
    private final Row onTime = new Row();
    private final Row late = new Row();
    private final Row verdicts = new Row();
    private final Consumer<Row> entries;
    private long advertiserId;
    private long adId;
    private int minute;
    private int period;

    DeltaCoalescer(Consumer<Row> entries) {
        this.entries = entries;
    }

    void run(SortedDeltas deltas) {
        while (deltas.next()) {
            if (deltas.adId() != adId
                    || deltas.minute() != minute
                    || deltas.period() != period
                    || deltas.advertiserId() != advertiserId) {
                emitAll();
                advertiserId = deltas.advertiserId();
                adId = deltas.adId();
                minute = deltas.minute();
                period = deltas.period();
            }
            int kind = deltas.kind();
            long sign = kind == DeltaRows.VOID ? -1 : 1;
            Row sum = kind == DeltaRows.ON_TIME ? onTime : kind == DeltaRows.LATE ? late : verdicts;
            sum.clicks += sign * deltas.count();
            sum.addCost(sign * deltas.costMicros());
        }
        emitAll();
    }

    private void emitAll() {
        verdicts.voided = -verdicts.clicks;
        boolean credits = verdicts.voided > 0 || (verdicts.voided == 0 && verdicts.costHigh < 0);
        emit(onTime, Reason.ON_TIME);
        emit(late, Reason.LATE);
        emit(verdicts, credits ? Reason.FRAUD : Reason.REINSTATED);
    }

    private void emit(Row entry, Reason reason) {
        if (entry.hasNoAmounts()) {
            return;
        }
        entry.setWindow(advertiserId, adId, minute);
        entry.period = period;
        entry.reason = reason.code();
        entries.accept(entry);
        entry.clear();
    }
}
