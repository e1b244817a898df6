package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.math.BigInteger;

/** So many credits and charges, which together lower a bill by {@code micros}. */
public record CreditSum(long count, BigInteger micros) {
    public static final CreditSum ZERO = new CreditSum(0, BigInteger.ZERO);

    public static CreditSum of(long amountMicros) {
        return new CreditSum(1, BigInteger.valueOf(amountMicros));
    }

    public CreditSum plus(CreditSum other) {
        return new CreditSum(count + other.count, micros.add(other.micros));
    }

    void write(ByteWriter rows) {
        rows.writeUnsigned(count);
        rows.writeMoney(micros);
    }

    static CreditSum read(ByteReader rows) {
        return new CreditSum(rows.readUnsigned(), rows.readMoney());
    }
}
