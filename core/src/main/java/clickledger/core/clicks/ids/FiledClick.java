package clickledger.core.clicks.ids;

import org.jspecify.annotations.Nullable;

/**
 * What a segment's files say of an id that has a valid attempt there. Files never change, so it stays true.
 *
 * @param lastAttemptMs the stamp of the id's latest valid attempt in that segment
 * @param click the one which that attempt is or repeats; null if it is older than every kept segment
 */
public record FiledClick(
        long segment, long lastAttemptMs, @Nullable KnownClick click) {}
