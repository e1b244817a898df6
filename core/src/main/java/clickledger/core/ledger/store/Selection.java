package clickledger.core.ledger.store;

import clickledger.core.ledger.TimeRange;
import org.jspecify.annotations.Nullable;

/** Some of one advertiser's entries: those from {@code fromMinute} to before {@code endMinute}, in a range of publishes. */
public record Selection(
        long advertiserId, long adId, int fromMinute, int endMinute, long afterPublish, long throughPublish) {
    /** No ad has this id. */
    public static final long ALL_ADS = 0;

    private static final int LAST_MINUTE = Integer.MAX_VALUE / 2;

    public static Selection of(long advertiserId, @Nullable Long adId, TimeRange range, long throughPublish) {
        return new Selection(
                advertiserId,
                adId == null ? ALL_ADS : adId,
                firstMinuteFrom(range.fromMs()),
                firstMinuteFrom(range.toMs()),
                0,
                throughPublish);
    }

    private static int firstMinuteFrom(long timeMs) {
        return Math.clamp(Math.ceilDiv(timeMs, Row.MINUTE_MS), 0, LAST_MINUTE);
    }

    public Selection from(int minute) {
        return new Selection(advertiserId, adId, Math.max(fromMinute, minute), endMinute, afterPublish, throughPublish);
    }

    public Selection after(long publish) {
        return new Selection(advertiserId, adId, fromMinute, endMinute, publish, throughPublish);
    }

    public Selection through(long publish) {
        return new Selection(advertiserId, adId, fromMinute, endMinute, afterPublish, publish);
    }

    /** The minutes from the lower of the two to before the higher, in place of this one's. */
    public Selection between(int minute, int otherMinute) {
        return new Selection(
                advertiserId,
                adId,
                Math.min(minute, otherMinute),
                Math.max(minute, otherMinute),
                afterPublish,
                throughPublish);
    }

    public boolean hasPublish(long publish) {
        return publish > afterPublish && publish <= throughPublish;
    }

    public boolean hasAllPublishes(RunSummary run) {
        return hasPublish(run.firstPublish()) && hasPublish(run.lastPublish());
    }

    public int firstHour() {
        return Row.hourOf(fromMinute);
    }

    public int lastHour() {
        return Row.hourOf(endMinute - 1);
    }

    public boolean hasMinute(int minute) {
        return minute >= fromMinute && minute < endMinute;
    }

    /** Whether it has every entry that the run may have in this hour. */
    public boolean hasWholeHour(RunSummary run, int hour) {
        return hasMinute(Math.max(hour * Row.HOUR_MINUTES, run.firstMinute()))
                && hasMinute(Math.min((hour + 1) * Row.HOUR_MINUTES - 1, run.lastMinute()));
    }

    public boolean hasAd(long otherAdId) {
        return adId == ALL_ADS || adId == otherAdId;
    }

    public boolean mayBeIn(RunSummary run) {
        return run.firstPublish() <= throughPublish
                && run.lastPublish() > afterPublish
                && run.overlaps(fromMinute, endMinute - 1);
    }

    /** Moves the cursor to the first selected window at or after its place, if there is one. */
    public boolean find(RowCursor cursor) {
        boolean more = cursor.seek(advertiserId, firstHour(), adId, 0);
        while (more) {
            Row row = cursor.row();
            if (row.advertiserId != advertiserId || row.hour > lastHour()) {
                return false;
            } else if (!hasAd(row.adId)) {
                more = cursor.seek(advertiserId, row.adId < adId ? row.hour : row.hour + 1, adId, 0);
            } else if (!hasMinute(row.minute)) {
                more = cursor.next();
            } else {
                return true;
            }
        }
        return false;
    }
}
