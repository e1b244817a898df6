package clickledger.core.ledger;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads of what the ledger bills to which period, open ones too. They are linearizable, and go to a ledger shard's leader. */
public final class PeriodReads {
    private PeriodReads() {}

    /**
     * Takes one short step through the advertisers, and sums what a period and the one before it bill them.
     *
     * @param top how many rises to keep, and how many falls
     * @param from null at first, and then the last answer's {@code next}
     */
    @Format(value = "ledger.tally-period", since = 3)
    public record TallyPeriod(int period, int top, @Nullable Progress from) implements Request<Tally> {}

    /**
     * Where a tally goes on. It holds all of its state, so any leader can take the next step.
     *
     * @param closedThrough the last period that was closed at the first step
     * @param begun the advertiser that is next, with the sums of its entries before {@code hour}
     */
    public record Progress(long publish, long watermarkMs, int closedThrough, Bills begun, int hour) {}

    /** What a period bills one advertiser, and what the one before did. */
    public record Bills(long advertiserId, Amounts billed, Amounts before) {
        public BigInteger changeMicros() {
            return billed.costMicros().subtract(before.costMicros());
        }
    }

    /** The sums of some advertisers, and those of them whose cost has changed most. */
    @Format(value = "ledger.tally", since = 3)
    public record Tally(
            long watermarkMs,
            Amounts billed,
            Amounts before,
            List<Bills> rises,
            List<Bills> falls,
            @Nullable Progress next) {}

    /** Sums one day's windows of an advertiser, or of one ad. */
    @Format(value = "ledger.read-later-changes", since = 3)
    public record ReadLaterChanges(
            long advertiserId, @Nullable Long adId, int day) implements Request<LaterChanges> {}

    /** {@code billed} is what the day's own period bills of them. The changes are the rest, in order of period and reason. */
    @Format(value = "ledger.later-changes", since = 3)
    public record LaterChanges(long watermarkMs, Amounts billed, List<LaterChange> changes) {}

    public record LaterChange(int billingPeriod, Reason reason, Amounts delta) {}
}
