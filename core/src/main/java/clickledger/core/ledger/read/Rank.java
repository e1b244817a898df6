package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.store.Sum;

/** A place in the order of ads: by cost, highest first, and then by id. */
public record Rank(long costHigh, long costLow, long adId) {
    /** It is ahead of every ad. */
    static final Rank TOP = new Rank(Long.MAX_VALUE, -1, 0);

    static Rank of(AdTotal ad) {
        Sum sum = new Sum();
        sum.setAmounts(ad.total());
        return new Rank(sum.costHigh, sum.costLow, ad.adId());
    }

    boolean isAheadOf(long otherCostHigh, long otherCostLow, long otherAdId) {
        int byCost = Sum.compareCosts(costHigh, costLow, otherCostHigh, otherCostLow);
        return byCost != 0 ? byCost > 0 : adId < otherAdId;
    }

    boolean isAheadOf(Rank other) {
        return isAheadOf(other.costHigh, other.costLow, other.adId);
    }
}
