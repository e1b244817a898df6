package clickledger.core.sealing;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the control shard's leader for the periods up to today's, oldest first.
 *
 * @param fromPeriod anything before the first period means the first
 */
@Format("periods.list-periods")
public record ListPeriods(int fromPeriod, int limit) implements Request<ListPeriods.Page> {
    /** One page, with no {@code nextPeriod} if it is the last. */
    @Format("periods.page")
    public record Page(List<PeriodStatus> periods, @Nullable Integer nextPeriod) {}
}
