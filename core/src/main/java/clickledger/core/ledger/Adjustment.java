package clickledger.core.ledger;

/**
 * A correction of what one window bills to a period.
 *
 * @param minute the window, in minutes since 1970
 * @param delta the recount's figures less the ledger's
 * @param evidence what each side found, and where; kept for good with the entry's {@link Publish}
 */
public record Adjustment(long advertiserId, long adId, int minute, Amounts delta, String evidence) {}
