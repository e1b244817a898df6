package clickledger.cluster.health;

import clickledger.core.replica.ShardId;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * How far a replica whose log is open has got, at one look.
 *
 * @param unsyncedForMs for how long its oldest write has waited for the disk
 * @param acknowledgedIndex the last entry that a leader knows it to have stored
 * @param work null unless it runs
 */
public record Vitals(
        ShardId shard,
        long unsyncedForMs,
        long lastIndex,
        long commitIndex,
        long acknowledgedIndex,
        @Nullable Work work) {

    /** The {@code oldestRead} is the number of the oldest read of its files that is under way. */
    public record Work(
            boolean leads,
            boolean hasCaughtUp,
            long appliedIndex,
            long tasksEnded,
            long tasksBegun,
            OptionalLong oldestRead) {}
}
