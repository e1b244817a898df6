package clickledger.core.ledger;

import java.math.BigInteger;

/** A total or a signed change. {@code clicks} and {@code costMicros} are net of voids. */
public record Amounts(long clicks, long voided, BigInteger costMicros) {
    public static final Amounts ZERO = new Amounts(0, 0, BigInteger.ZERO);

    public Amounts plus(Amounts other) {
        return new Amounts(clicks + other.clicks, voided + other.voided, costMicros.add(other.costMicros));
    }

    public Amounts minus(Amounts other) {
        return new Amounts(clicks - other.clicks, voided - other.voided, costMicros.subtract(other.costMicros));
    }
}
