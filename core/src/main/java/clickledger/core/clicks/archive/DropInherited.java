package clickledger.core.clicks.archive;

import clickledger.core.io.Format;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/**
 * Has a child's leader log that its replicas let go of the inherited days which nothing needs any more. Their storer keeps them for ever.
 *
 * @param firstUnsealed the cluster's first period that is not sealed
 */
@Format(value = "click.log.drop-inherited", since = 3)
public record DropInherited(int firstUnsealed) implements Request<Done> {
    /** A recount looks 190 days back. A verdict run is up to 70 days old, and is rebuilt from the 186 days before it. */
    private static final int KEPT_DAYS = 260;

    /**
     * The last period whose day may go. An export has whole files from two days before its period, so a child keeps those of its own
     * first period for ever.
     */
    public int throughPeriod(BillingCalendar calendar, long bornMs) {
        long exportedFromMs = calendar.startMs(calendar.firstUncutPeriod(bornMs) - 2);
        return Math.min(firstUnsealed - KEPT_DAYS, calendar.firstUncutPeriod(exportedFromMs)) - 1;
    }
}
