package clickledger.core.explain;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.LedgerEntry;
import clickledger.core.ledger.Publish;
import clickledger.core.replica.Request;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What explaining a figure asks of a click shard's leader. */
public final class ChangeReads {
    private ChangeReads() {}

    /**
     * One bounded step through this shard's changes that were summed into a ledger entry.
     *
     * @param range what the entry's publish took from this shard
     * @param turn that publish's
     * @param fromPosition where in that range the step starts
     * @param limit the step ends once it has listed so many changes, or sooner if their reasons are long; with 0 it only sums
     */
    @Format("explain.read-causes")
    public record ReadCauses(
            LedgerEntry entry,
            Set<Change.Kind> kinds,
            Publish.SourceRange range,
            long fromPosition,
            int limit,
            @Since(2) long turn)
            implements Request<Causes> {
        @Override
        public Lane lane() {
            return limit == 0 ? Lane.DATA : Lane.BULK;
        }
    }

    /** The changes before {@code nextPosition}, from which the next step starts unless that is the range's end. */
    @Format("explain.causes")
    public record Causes(long count, Amounts total, List<Change> listed, long nextPosition) {}

    /** The changes of one click, in order. It is found like {@link ReadStory}'s, or is {@code NOT_FOUND}. */
    @Format("explain.read-changes")
    public record ReadChanges(String clickId, @Nullable Long eventTimeMs) implements Request<ClickChanges> {}

    /** The click is {@code restored} if the replica took it for a duplicate, until a recount told it otherwise. */
    @Format("explain.click-changes")
    public record ClickChanges(
            List<Change> changes, @Since(2) boolean restored) {}
}
