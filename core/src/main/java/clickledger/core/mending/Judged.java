package clickledger.core.mending;

import clickledger.core.io.Format;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import org.jspecify.annotations.Nullable;

/**
 * Digests of what the recount decided in one click shard, among all that is billed to one period. Each is a wrapping sum,
 * which a replica can take of its own decisions too. The recount computes the same terms in SQL, so they never change.
 *
 * @param duplicates has {@link #ofDuplicate} for each duplicate
 * @param voids has the {@link WindowDigest} of each click that turns void or is reinstated. It also has {@link #ofVoid}
 *     for each void that takes effect, less that for each that is withdrawn from its click
 */
public record Judged(long duplicates, long voids) {
    /** Asks the control shard's leader. {@code CONFLICT} until the period is sealed. */
    @Format("mending.get-judged")
    public record Get(ShardId shard, int period) implements Request<Sealed> {}

    /** The seals of 0.2.0 have no digests. */
    @Format("mending.sealed")
    public record Sealed(@Nullable Judged judged) {}

    /** Asks a node to recount its replica of the shard, and for the first duplicates from a position on. */
    @Format("mending.list-duplicates")
    public record ListDuplicates(ShardId shard, int period, long fromPosition, int limit)
            implements Request<Duplicates> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** In rising order. */
    @Format("mending.duplicates")
    public record Duplicates(long[] positions) {}

    public static long ofDuplicate(long position) {
        return ofVoid(position, 0);
    }

    public static long ofVoid(long position, long clickEventTimeMs) {
        return WindowDigest.of(position, clickEventTimeMs, 0, 0, 0, 1);
    }
}
