package clickledger.core.clicks;

import clickledger.core.clicks.salting.Batches;
import clickledger.core.clicks.verdicts.Charge;
import clickledger.core.clicks.verdicts.VoidChanges;
import clickledger.core.ledger.DeltaRows;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import java.util.function.IntPredicate;

/** Gives each change its window, kind and billing period at the shard's present stamp, and adds it to the batch. */
final class Changes implements VoidChanges {
    private final BillingCalendar calendar;
    private final Batches batches;
    private final Tally tally;
    private long stampMs;

    /** The first period that is not cut yet, and the borders that matter until it is. */
    private int period;

    private long periodEndMs;
    private long nextPeriodEndMs;

    /** Changes before this position of the log all have turn 0. It is 0 itself until the log has set it. */
    private long turnsFrom;

    Changes(BillingCalendar calendar, Batches batches, Tally tally, long stampMs, long turnsFrom) {
        this.turnsFrom = turnsFrom;
        this.calendar = calendar;
        this.batches = batches;
        this.tally = tally;
        this.stampMs = stampMs;
        findBorders();
    }

    long stampMs() {
        return stampMs;
    }

    long turnsFrom() {
        return turnsFrom;
    }

    /** Takes the next row's position. A shard's first row follows no other, so nothing is lost by starting after it. */
    void beginTurns(long position) {
        if (turnsFrom == 0) {
            turnsFrom = Math.max(1, position);
        }
    }

    /** Moves the stamp, never back, and tells whether it reached a cut. */
    boolean advanceTo(long clockMs) {
        stampMs = Math.max(stampMs, clockMs);
        boolean cut = isCutBy(stampMs);
        if (cut) {
            findBorders();
        }
        return cut;
    }

    /** Whether that stamp reaches the next cut. */
    boolean isCutBy(long laterMs) {
        return laterMs >= periodEndMs + calendar.graceMs();
    }

    void clicked(AttemptColumns rows, IntPredicate isClick) {
        for (int row = 0; row < rows.size(); row++) {
            if (isClick.test(row)) {
                boolean late = ClickRules.isLate(rows.eventTimeMs(row), stampMs);
                tally.clicks++;
                tally.late += late ? 1 : 0;
                int kind = late ? DeltaRows.LATE : DeltaRows.ON_TIME;
                add(rows.advertiserId(row), rows.adId(row), rows.eventTimeMs(row), kind, rows.costMicros(row));
            }
        }
    }

    @Override
    public void voided(Charge click, long turn) {
        tally.voided++;
        flip(click, DeltaRows.VOID, turn);
    }

    @Override
    public void reinstated(Charge click, long turn) {
        tally.reinstated++;
        flip(click, DeltaRows.REINSTATE, turn);
    }

    private void flip(Charge click, int kind, long turn) {
        batches.add(
                turnsFrom == 0 ? 0 : turn,
                click.advertiserId(),
                click.adId(),
                minuteOf(click.eventTimeMs()),
                billingPeriod(click.eventTimeMs()),
                kind,
                click.costMicros());
    }

    private void add(long advertiserId, long adId, long eventTimeMs, int kind, long costMicros) {
        batches.add(advertiserId, adId, minuteOf(eventTimeMs), billingPeriod(eventTimeMs), kind, costMicros);
    }

    private static int minuteOf(long eventTimeMs) {
        return (int) Math.floorDiv(eventTimeMs, ClickRules.WINDOW_MS);
    }

    private int billingPeriod(long eventTimeMs) {
        if (eventTimeMs < periodEndMs) {
            return period;
        }
        return eventTimeMs < nextPeriodEndMs ? period + 1 : calendar.periodOf(eventTimeMs);
    }

    private void findBorders() {
        period = calendar.firstUncutPeriod(stampMs);
        periodEndMs = calendar.startMs(period + 1);
        nextPeriodEndMs = calendar.startMs(period + 2);
    }
}
