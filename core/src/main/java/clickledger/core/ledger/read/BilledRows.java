package clickledger.core.ledger.read;

import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.BillingCalendar;
import java.util.function.ObjIntConsumer;

/** Moves forward over a run, an advertiser's hour at a time, and tells which period bills each row. */
final class BilledRows {
    private static final long HOUR_MS = Row.HOUR_MINUTES * Row.MINUTE_MS;

    private final SortedRun run;
    private final BillingCalendar calendar;
    private final long throughPublish;
    private final RowCursor entries;
    private final RowCursor adHours;

    BilledRows(SortedRun run, BillingCalendar calendar, long throughPublish) {
        this.run = run;
        this.calendar = calendar;
        this.throughPublish = throughPublish;
        entries = run.entries();
        adHours = run.adHours();
    }

    /** Moves to the first hour with an entry from this one on, of this advertiser or a later one, if there is any. */
    boolean seek(long advertiserId, int hour) {
        return entries.seek(advertiserId, hour, 0, 0);
    }

    long advertiserId() {
        return entries.row().advertiserId;
    }

    int hour() {
        return entries.row().hour;
    }

    /**
     * Gives rows that add up to the present hour of one ad or of all, each with its billing period. Seek again afterwards.
     *
     * @param lastSummedPeriod rows of periods up to this one may be roll-ups, which have neither a minute nor a reason
     */
    void readHour(long adId, int lastSummedPeriod, ObjIntConsumer<Row> into) {
        long advertiserId = advertiserId();
        int hour = hour();
        if (!adHours.seek(advertiserId, hour, adId, 0) || !isOf(adHours.row(), advertiserId, hour, adId)) {
            readEntries(advertiserId, hour, adId, into);
            return;
        }
        // No entry is billed before its own day. It is billed later only if it was recorded after a cut.
        int earliest = Math.max(run.summary().firstPeriod(), calendar.periodOf(hour * HOUR_MS));
        long certainBeforeMs = earliest == run.summary().lastPeriod()
                ? Long.MAX_VALUE
                : (hour + 1) * HOUR_MS <= calendar.startMs(earliest + 1) ? calendar.cutMs(earliest) : Long.MIN_VALUE;
        do {
            Row sum = adHours.row();
            if (earliest <= lastSummedPeriod
                    && sum.publish <= throughPublish
                    && run.recordedAtMs(sum.publish) < certainBeforeMs) {
                into.accept(sum, earliest);
            } else {
                readEntries(advertiserId, hour, sum.adId, into);
            }
        } while (adHours.next() && isOf(adHours.row(), advertiserId, hour, adId));
    }

    private void readEntries(long advertiserId, int hour, long adId, ObjIntConsumer<Row> into) {
        for (boolean more = entries.seek(advertiserId, hour, adId, 0);
                more && isOf(entries.row(), advertiserId, hour, adId);
                more = entries.next()) {
            if (entries.row().publish <= throughPublish) {
                into.accept(entries.row(), entries.row().period);
            }
        }
    }

    private static boolean isOf(Row row, long advertiserId, int hour, long adId) {
        return row.advertiserId == advertiserId && row.hour == hour && (adId == Selection.ALL_ADS || row.adId == adId);
    }
}
