package clickledger.core.clicks.ids;

/**
 * Describes a rolled segment, which is never empty. It is a function of the log.
 *
 * @param number counts the shard's segments from 0, with no gaps
 * @param firstPosition attempts and verdicts share one gapless counter
 */
public record SegmentInfo(
        long number, long firstPosition, int attempts, int verdicts, long firstStampMs, long lastStampMs) {

    /** The first position of the next segment. */
    public long endPosition() {
        return firstPosition + attempts + verdicts;
    }
}
