package clickledger.core.explain;

import clickledger.core.io.Format;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What explaining a figure asks of a click shard's leader. It reaches as far back as the shard's locators. */
public final class ChangeReads {
    private ChangeReads() {}

    /**
     * This shard's changes that were summed into a ledger entry.
     *
     * @param fromPosition with {@code endPosition}, the range that the entry's publish took from this shard
     * @param listFrom the position from which to list changes; the total is of them all
     */
    @Format("explain.read-causes")
    public record ReadCauses(
            LedgerEntry entry, Set<Change.Kind> kinds, long fromPosition, long endPosition, long listFrom, int limit)
            implements Request<Causes> {}

    @Format("explain.causes")
    public record Causes(long count, Amounts total, List<Change> listed) {}

    /** The changes of one click, in order. It is found like {@link ReadStory}'s, or is {@code NOT_FOUND}. */
    @Format("explain.read-changes")
    public record ReadChanges(String clickId, @Nullable Long eventTimeMs) implements Request<ClickChanges> {}

    @Format("explain.click-changes")
    public record ClickChanges(List<Change> changes) {}
}
