package clickledger.core.backup;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Request;
import org.jspecify.annotations.Nullable;

/**
 * What a restored cluster may lack: whatever the old one confirmed from {@code completeThroughMs} on.
 *
 * @param acceptedBy the name of the operator's token; until there is one, nothing is sealed
 * @param acceptedAtMs by then the old cluster had stopped, so it is the wall clock's time if the cluster's lagged. Null if
 *     it is not accepted, or was by a release that kept no time
 */
@Format("gap")
public record Gap(
        String oldClusterId,
        long completeThroughMs,
        @Nullable String acceptedBy,
        @Since(1) @Nullable Long acceptedAtMs) {
    /** Asks the control shard's leader. {@code NOT_FOUND} if the cluster was not restored. */
    @Format("gap.read")
    public record Read() implements Request<Gap> {}

    /** Fails with {@code CONFLICT} unless it names the gap's time, which shows that the operator has seen it. */
    @Format("gap.accept")
    public record Accept(long completeThroughMs, String by) implements Request<Gap> {}

    /** Whether a period that is sealed after the restore may lack something for it. */
    boolean reaches(int period, BillingCalendar calendar) {
        return period <= calendar.periodOf(acceptedAtMs == null ? completeThroughMs : acceptedAtMs);
    }
}
