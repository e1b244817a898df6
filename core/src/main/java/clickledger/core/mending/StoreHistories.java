package clickledger.core.mending;

import clickledger.core.clicks.verdicts.Moment;
import clickledger.core.clicks.verdicts.Rejudged;
import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/** Asks a click shard's leader to have every replica replace these histories, which were right at {@code asOf}. */
@Format("mending.store-histories")
public record StoreHistories(Moment asOf, List<Rejudged> histories) implements Request<StoreHistories.Logged> {
    /** The {@code outdated} ids were left as they are, since they have gained rows. */
    @Format("mending.histories-logged")
    public record Logged(long index, List<String> outdated) {}
}
