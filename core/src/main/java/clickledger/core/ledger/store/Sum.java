package clickledger.core.ledger.store;

import clickledger.core.ledger.Amounts;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A running sum of ledger entries, with the cost in 128 bits. It is mutable so that scans allocate nothing. */
public class Sum {
    public long clicks;
    public long voided;
    public long costHigh;
    public long costLow;
    /** How many entries are summed. */
    public long entries;
    /** The newest publish among them. */
    public long publish;
    /** The highest reason code among them. */
    public int reason;

    public final void add(Sum other) {
        clicks += other.clicks;
        voided += other.voided;
        addCost(other.costHigh, other.costLow);
        entries += other.entries;
        publish = Math.max(publish, other.publish);
        reason = Math.max(reason, other.reason);
    }

    public final void addCost(long micros) {
        addCost(micros >> 63, micros);
    }

    private void addCost(long high, long low) {
        long sum = costLow + low;
        costHigh += high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
        costLow = sum;
    }

    public static int compareCosts(long high, long low, long otherHigh, long otherLow) {
        return high != otherHigh ? Long.compare(high, otherHigh) : Long.compareUnsigned(low, otherLow);
    }

    public final void clear() {
        clicks = voided = costHigh = costLow = entries = publish = 0;
        reason = 0;
    }

    public final boolean hasNoAmounts() {
        return (clicks | voided | costHigh | costLow) == 0;
    }

    public final boolean costFitsLong() {
        return costHigh == costLow >> 63;
    }

    public final BigInteger costMicros() {
        return costFitsLong()
                ? BigInteger.valueOf(costLow)
                : new BigInteger(ByteBuffer.allocate(16)
                        .putLong(costHigh)
                        .putLong(costLow)
                        .array());
    }

    public final Amounts amounts() {
        return new Amounts(clicks, voided, costMicros());
    }

    public final void setAmounts(Amounts amounts) {
        clicks = amounts.clicks();
        voided = amounts.voided();
        costHigh = amounts.costMicros().shiftRight(Long.SIZE).longValue();
        costLow = amounts.costMicros().longValue();
    }
}
