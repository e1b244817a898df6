package clickledger.core.ledger.spend;

import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.RunSummary;

/**
 * Sums one day's entries into a {@link SpendList}, in short steps. Like the feed, it goes through slices of publishes, each in
 * key order. A slice ends where a run ended when it was begun, and may go on in a view from before or after any merge.
 */
final class DaySpend {
    private final TimeRange day;
    private final SpendList list = new SpendList();

    /** The window at which the slice goes on, and what its ad's rows have summed to since the list last got them. */
    private final Row at = new Row();

    /** Where the list last reached a view's end. */
    private PublishMark through = PublishMark.NONE;

    private long sliceEnd;
    private long watermarkMs;
    private int rowsLeft;

    DaySpend(TimeRange day) {
        this.day = day;
    }

    int ads() {
        return list.ads();
    }

    /** Reads about so many rows more, but stops once it has more than {@code mostAds}. Says whether a {@link #page} may be read. */
    boolean advance(View view, int rows, int mostAds) {
        if (view.lastPublish() < sliceEnd) {
            // A read with a newer view has overtaken this one.
            return sliceEnd == through.publish();
        }
        rowsLeft = rows;
        while (list.throughPublish() < view.lastPublish()) {
            if (sliceEnd == list.throughPublish()) {
                sliceEnd = view.runOf(sliceEnd + 1).summary().lastPublish();
                at.setKey(0, 0, 0, 0);
            }
            if (!sumSlice(view.entries(this::mayAddToSlice), mostAds)) {
                return false;
            }
            list.order(sliceEnd);
        }
        if (through.publish() < sliceEnd) {
            through = view.markOf(sliceEnd);
        }
        watermarkMs = Math.max(watermarkMs, view.watermarkMs());
        return true;
    }

    Spend page(Place after, int limit) {
        return new Spend(watermarkMs, list.after(after, limit + 1), true, through).cutTo(limit);
    }

    private boolean mayAddToSlice(RunSummary run) {
        return run.lastPublish() > list.throughPublish()
                && run.firstPublish() <= sliceEnd
                && run.firstMinute() * Row.MINUTE_MS < day.toMs()
                && run.lastMinute() * Row.MINUTE_MS >= day.fromMs();
    }

    /** Says whether it got to the slice's end. It stops only between two windows, since a cursor can seek no finer. */
    private boolean sumSlice(RowCursor rows, int mostAds) {
        long done = list.throughPublish();
        for (boolean more = rows.seek(at.advertiserId, at.hour, at.adId, at.minute); more; more = rows.next()) {
            Row row = rows.row();
            boolean isNextAd = row.adId != at.adId || row.advertiserId != at.advertiserId;
            if (isNextAd) {
                endAd();
            }
            if (isNextAd || row.minute != at.minute) {
                at.setKey(row.advertiserId, row.hour, row.adId, row.minute);
                if (rowsLeft <= 0 || list.ads() > mostAds) {
                    return false;
                }
            }
            rowsLeft--;
            long startMs = row.windowStartMs();
            if (row.publish > done && row.publish <= sliceEnd && startMs >= day.fromMs() && startMs < day.toMs()) {
                at.add(row);
            }
        }
        endAd();
        return true;
    }

    private void endAd() {
        if (at.entries > 0) {
            list.add(at.advertiserId, at.adId, at);
            at.clear();
        }
    }
}
