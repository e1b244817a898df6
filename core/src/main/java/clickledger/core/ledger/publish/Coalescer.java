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
final class Coalescer {
    private final Row onTime = new Row();
    private final Row late = new Row();
    private final Row verdicts = new Row();
    private final SortedDeltas deltas;
    private final Consumer<Row> entries;

    Coalescer(SortedDeltas deltas, Consumer<Row> entries) {
        this.deltas = deltas;
        this.entries = entries;
    }

    void run() {
        for (int place = 0; place < deltas.size(); place++) {
            int row = deltas.row(place);
            add(row);
            if (place + 1 == deltas.size() || !deltas.sameWindowAndPeriod(row, deltas.row(place + 1))) {
                boolean credits = verdicts.voided > 0 || (verdicts.voided == 0 && verdicts.costHigh < 0);
                emit(onTime, Reason.ON_TIME, row);
                emit(late, Reason.LATE, row);
                emit(verdicts, credits ? Reason.FRAUD : Reason.REINSTATED, row);
            }
        }
    }

    private void add(int row) {
        int kind = deltas.kind(row);
        long sign = kind == DeltaRows.VOID ? -1 : 1;
        Row sum = kind == DeltaRows.ON_TIME ? onTime : kind == DeltaRows.LATE ? late : verdicts;
        sum.clicks += sign * deltas.count(row);
        sum.addCost(sign * deltas.costMicros(row));
        verdicts.voided = -verdicts.clicks;
    }

    private void emit(Row entry, Reason reason, int row) {
        if (entry.hasNoAmounts()) {
            return;
        }
        entry.setWindow(deltas.advertiserId(row), deltas.adId(row), deltas.minute(row));
        entry.period = deltas.period(row);
        entry.reason = reason.code();
        entries.accept(entry);
        entry.clear();
    }
}
