package clickledger.core.clicks.ids;

import org.jspecify.annotations.Nullable;

/**
 * What the live segments before {@code endSegment} say of an id. Rolled segments never change, so it stays true.
 *
 * @param lastAttemptMs the stamp of the id's latest valid attempt there
 * @param click the one which that attempt is or repeats; null if there is no attempt, or the click is older than every kept segment
 */
public record FiledClick(
        long endSegment, long lastAttemptMs, @Nullable KnownClick click) {}
