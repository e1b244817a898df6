package clickledger.recount;

import java.math.BigInteger;
import java.sql.ResultSet;
import java.sql.SQLException;

/**
 * What a period bills to a set of windows. Clicks and cost are net of voids.
 *
 * @param digest a wrapping sum that depends on which window has which figures
 */
public record Totals(long clicks, long voided, BigInteger costMicros, long digest) {
    public static final Totals ZERO = new Totals(0, 0, BigInteger.ZERO, 0);

    private static final long CLICK_FACTOR = 0x9E3779B97F4A7C15L;
    private static final long VOID_FACTOR = 0xC2B2AE3D27D4EB4FL;
    private static final int LOW_COST_BITS = 20;

    /** Of clicks that stay, from the sums of their weights and of their weights times their costs. */
    static Totals ofClicks(long clicks, long costMicros, long weights, long weightedCosts) {
        return new Totals(clicks, 0, BigInteger.valueOf(costMicros), weights * CLICK_FACTOR + weightedCosts);
    }

    public Totals plus(Totals other) {
        return new Totals(
                clicks + other.clicks, voided + other.voided, costMicros.add(other.costMicros), digest + other.digest);
    }

    /** Reads the sums of {@code totals.sql}, which start at the given column. */
    static Totals read(ResultSet row, int column) throws SQLException {
        long digest = sum(row, column + 3).longValue() * CLICK_FACTOR
                + sum(row, column + 4).longValue() * VOID_FACTOR
                + sum(row, column + 5).longValue()
                + (sum(row, column + 6).longValue() << LOW_COST_BITS);
        return new Totals(
                sum(row, column).longValueExact(), sum(row, column + 1).longValueExact(), sum(row, column + 2), digest);
    }

    private static BigInteger sum(ResultSet row, int column) throws SQLException {
        return (BigInteger) row.getObject(column);
    }
}
