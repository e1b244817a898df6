package clickledger.core.ledger.publish;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a publish's deltas into at most four entries for each window and billing period: on time, late, fraud and
 * reinstated. This is also where a hot ad's salted partial counts are merged.
 *
 * <p>A click is never billed later than its void, and a void that follows its reinstatement has a later turn, and so
 * another publish. In that order no total turns negative. Batches of format version 1 tell no turns: where a total
 * would turn negative there, the two kinds of verdict share one entry.
 */
final class DeltaCoalescer {
    private final SortedDeltas deltas;
    private final boolean netsVerdicts;
    private final List<SortedRun> earlierRuns;
    private final IdentityHashMap<SortedRun, RowCursor> earlierEntries = new IdentityHashMap<>();
    private final Consumer<Row> entries;
    private final Row onTime = new Row();
    private final Row late = new Row();
    private final Row voids = new Row();
    private final Row reinstatements = new Row();

    /** What this publish has given the present window so far. */
    private final Sum given = new Sum();

    private @Nullable Amounts windowBefore;
    private long advertiserId;
    private long adId;
    private int minute;
    private int period;

    DeltaCoalescer(SortedDeltas deltas, boolean netsVerdicts, List<SortedRun> earlierRuns, Consumer<Row> entries) {
        this.deltas = deltas;
        this.netsVerdicts = netsVerdicts;
        this.earlierRuns = earlierRuns;
        this.entries = entries;
    }

    void run() {
        while (deltas.next()) {
            if (deltas.adId() != adId || deltas.minute() != minute || deltas.advertiserId() != advertiserId) {
                emitAll();
                given.clear();
                windowBefore = null;
                advertiserId = deltas.advertiserId();
                adId = deltas.adId();
                minute = deltas.minute();
            } else if (deltas.period() != period) {
                emitAll();
            }
            period = deltas.period();
            Row sum = switch (deltas.kind()) {
                case DeltaRows.ON_TIME -> onTime;
                case DeltaRows.LATE -> late;
                case DeltaRows.VOID -> voids;
                default -> reinstatements;
            };
            long sign = deltas.kind() == DeltaRows.VOID ? -1 : 1;
            sum.clicks += sign * deltas.count();
            sum.addCost(sign * deltas.costMicros());
        }
        emitAll();
    }

    private void emitAll() {
        emitIfAny(onTime, Reason.ON_TIME);
        emitIfAny(late, Reason.LATE);
        voids.voided = -voids.clicks;
        reinstatements.voided = -reinstatements.clicks;
        if (voids.hasNoAmounts() || reinstatements.hasNoAmounts() || (!netsVerdicts && windowCoversVoids())) {
            emitIfAny(voids, Reason.FRAUD);
            emitIfAny(reinstatements, Reason.REINSTATED);
            return;
        }
        voids.add(reinstatements);
        reinstatements.clear();
        boolean credits = voids.voided > 0 || (voids.voided == 0 && voids.costHigh < 0);
        // Even an entry that changes no figure leads to its causes.
        if (!(netsVerdicts && voids.hasNoAmounts())) {
            emit(voids, credits ? Reason.FRAUD : Reason.REINSTATED);
        }
    }

    private boolean windowCoversVoids() {
        if (windowBefore == null) {
            windowBefore = readWindow();
        }
        Amounts left = windowBefore.plus(given.amounts()).plus(voids.amounts());
        return left.clicks() >= 0 && left.costMicros().signum() >= 0;
    }

    /**
     * It opens only the runs that may have the window, since others may lie on a cold disk that hangs. Windows come in the order of
     * the runs, so one cursor of each serves them all.
     */
    private Amounts readWindow() {
        int hour = Row.hourOf(minute);
        Sum total = new Sum();
        for (SortedRun run : earlierRuns) {
            if (run.summary().overlaps(minute, minute)) {
                RowCursor earlier = earlierEntries.computeIfAbsent(run, SortedRun::entries);
                for (boolean more = earlier.seek(advertiserId, hour, adId, minute);
                        more && earlier.row().compareKey(advertiserId, hour, adId, minute) == 0;
                        more = earlier.next()) {
                    total.add(earlier.row());
                }
            }
        }
        return total.amounts();
    }

    private void emitIfAny(Row entry, Reason reason) {
        if (!entry.hasNoAmounts()) {
            emit(entry, reason);
        }
    }

    private void emit(Row entry, Reason reason) {
        entry.setWindow(advertiserId, adId, minute);
        entry.period = period;
        entry.reason = reason.code();
        given.add(entry);
        entries.accept(entry);
        entry.clear();
    }
}
