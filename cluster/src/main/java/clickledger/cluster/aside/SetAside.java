package clickledger.cluster.aside;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an operator asks a node about the rows that it has set aside. Each request is safe to repeat. */
public final class SetAside {
    private SetAside() {}

    @Format(value = "aside.read", since = 3)
    public record Read() implements Request<Report> {}

    /** Begins to send again all that the node has dropped and its shards lack. */
    @Format(value = "aside.resend", since = 3)
    public record Resend() implements Request<Report> {}

    /** What nodes ask each other about an unconfirmed write. */
    @Format(value = "aside.read-evidence", since = 3)
    record ReadEvidence() implements Request<Evidence> {}

    /** When a node last learned of lost history, and last voted on an operator's word; or 0. */
    @Format(value = "aside.evidence", since = 3)
    record Evidence(long lostAtMs, long wordAtMs) {}

    /** Deletes what was set aside under that id. */
    @Format(value = "aside.discard", since = 3)
    public record Discard(long id) implements Request<Report> {}

    /**
     * What one node has set aside.
     *
     * @param unchecked how many dropped histories it has yet to compare with their shards
     * @param resent what its latest resend since its start has done so far
     */
    @Format(value = "aside.report", since = 3)
    public record Report(List<Item> items, int unchecked, boolean resending, Resent resent) {}

    /**
     * One history whose end its shard lacks.
     *
     * @param id when it was dropped, in milliseconds by the machine's clock
     * @param rows the most attempts and verdicts, or credits and rules, that the shard can lack of it; null until they are counted
     * @param problem why it could not be read or not all of it was stored again, what is to be done by hand, or that it may be no loss
     */
    public record Item(
            long id,
            String shard,
            String folder,
            @Nullable Long rows,
            @Nullable String problem) {}

    /**
     * Numbers of attempts, verdicts and credits.
     *
     * @param stored those that the shard lacked and now has
     * @param known those that it had already, or that a later retraction has undone
     * @param tooOld attempts that are too old even for a backfill, and so are archived but not billed
     * @param leftOut voids that a rule gave, rows whose click is unclear, and verdicts and credits that the shard rejected
     */
    public record Resent(long stored, long known, long tooOld, long leftOut) {
        public static final Resent NONE = new Resent(0, 0, 0, 0);

        public Resent plus(Resent other) {
            return new Resent(
                    stored + other.stored, known + other.known, tooOld + other.tooOld, leftOut + other.leftOut);
        }
    }
}
