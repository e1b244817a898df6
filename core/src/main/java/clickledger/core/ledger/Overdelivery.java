package clickledger.core.ledger;

import java.math.BigInteger;

/**
 * A line of an invoice: by how much the cost beyond a campaign's limits has grown for one of its days. It lowers the bill, and
 * is negative if it takes some of an earlier line back.
 *
 * @param day in the campaign's zone
 */
public record Overdelivery(long advertiserId, long campaignId, int day, BigInteger micros) {
    public CreditSum asSum() {
        return new CreditSum(1, micros);
    }
}
