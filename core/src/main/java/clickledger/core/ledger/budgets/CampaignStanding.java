package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where a campaign stands against its newest limits.
 *
 * @param costMicros of the day that ends at {@code dayEndsAtMs}
 * @param billedMicros on all days, that one included
 */
public record CampaignStanding(
        long advertiserId,
        long campaignId,
        long version,
        long dayEndsAtMs,
        long dailyMicros,
        long lifetimeMicros,
        BigInteger costMicros,
        BigInteger billedMicros) {
    /** Null if there is no such limit, and never negative. */
    public @Nullable Long dailyLeftMicros() {
        return left(dailyMicros, costMicros);
    }

    /** Likewise. */
    public @Nullable Long lifetimeLeftMicros() {
        return left(lifetimeMicros, billedMicros);
    }

    private static @Nullable Long left(long limitMicros, BigInteger spentMicros) {
        return limitMicros == BudgetChange.NO_LIMIT
                ? null
                : BigInteger.valueOf(limitMicros)
                        .subtract(spentMicros.max(BigInteger.ZERO))
                        .max(BigInteger.ZERO)
                        .longValueExact();
    }

    void write(ByteWriter into) {
        into.writeUnsigned(advertiserId);
        into.writeUnsigned(campaignId);
        into.writeUnsigned(version);
        into.writeUnsigned(dayEndsAtMs);
        BudgetChange.writeLimit(into, dailyMicros);
        BudgetChange.writeLimit(into, lifetimeMicros);
        into.writeMoney(costMicros);
        into.writeMoney(billedMicros);
    }

    static List<CampaignStanding> unpack(byte[] rows) {
        List<CampaignStanding> all = new ArrayList<>();
        for (ByteReader from = new ByteReader(rows); from.hasMore(); ) {
            all.add(new CampaignStanding(
                    from.readUnsigned(),
                    from.readUnsigned(),
                    from.readUnsigned(),
                    from.readUnsigned(),
                    BudgetChange.readLimit(from),
                    BudgetChange.readLimit(from),
                    from.readMoney(),
                    from.readMoney()));
        }
        return all;
    }
}
