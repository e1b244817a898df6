package clickledger.core.ledger;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.ByShard;
import java.util.List;

/**
 * A group of entries that became visible together. A ledger shard numbers them 1, 2, 3; moving the watermark alone
 * takes no number.
 *
 * @param sources for each click shard, what the entries were summed from
 * @param links one for each billing period that has entries here, in order
 * @param round the recount's round, if this publish holds adjustments
 * @param turn of its changes. Those of other {@link DeltaBatch.Turn turns} in the same {@code sources} are in the
 *     publishes beside it, in order
 */
@Format("ledger.publish")
public record Publish(
        long number,
        long watermarkMs,
        long recordedAtMs,
        ByShard<SourceRange> sources,
        List<Link> links,
        int round,
        List<Adjustment> adjustments,
        @Since(2) long turn) {

    /**
     * The attempts and verdicts of one click shard from {@code fromPosition} up to, but without, {@code endPosition}.
     * Their stamps lie between {@code fromMs} and {@code throughMs}, both included.
     */
    public record SourceRange(long fromPosition, long endPosition, long fromMs, long throughMs) {}

    /**
     * Each billing period has a hash chain of its own, so that it can be verified without any other period's entries.
     *
     * @param hash the chain's head with this publish, in hex
     */
    public record Link(int period, long entries, String hash) {}
}
