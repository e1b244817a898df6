package clickledger.core.ledger.budgets;

import clickledger.blocks.ByteReader;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.model.BillingCalendar;
import java.math.BigInteger;

/**
 * What one day of a campaign costs and bills, in all periods so far.
 *
 * @param dailyMicros the highest limit that stood on the day, as is {@code lifetimeMicros}
 * @param earlierMicros what the campaign's earlier days bill
 * @param costBeforeMicros as of the period before, as is {@code billedBeforeMicros}
 */
public record CampaignDay(
        long advertiserId,
        long campaignId,
        int day,
        long startMs,
        long endMs,
        long dailyMicros,
        long lifetimeMicros,
        BigInteger earlierMicros,
        BigInteger costMicros,
        BigInteger billedMicros,
        BigInteger costBeforeMicros,
        BigInteger billedBeforeMicros) {
    /** The period's line for it, which may be of zero. */
    Overdelivery overdelivery() {
        return new Overdelivery(
                advertiserId,
                campaignId,
                day,
                costMicros.subtract(billedMicros).subtract(costBeforeMicros.subtract(billedBeforeMicros)));
    }

    void writeLine(TableLine line) {
        line.add(advertiserId)
                .add(campaignId)
                .addDay(day)
                .add(startMs)
                .add(endMs)
                .addLimit(dailyMicros)
                .addLimit(lifetimeMicros)
                .add(earlierMicros)
                .add(costMicros)
                .add(billedMicros)
                .add(costBeforeMicros)
                .add(billedBeforeMicros)
                .add(overdelivery().micros());
    }

    void addTo(KeyedFile.TableWriter table) {
        table.add(advertiserId, campaignId, day, into -> {
            into.writeMoney(costMicros);
            into.writeMoney(billedMicros);
            into.writeMoney(costBeforeMicros);
            into.writeMoney(billedBeforeMicros);
            into.writeMoney(earlierMicros);
            into.writeSigned(startMs - day * BillingCalendar.DAY_MS);
            into.writeSigned(endMs - startMs - BillingCalendar.DAY_MS);
            BudgetChange.writeLimit(into, dailyMicros);
            BudgetChange.writeLimit(into, lifetimeMicros);
        });
    }

    static CampaignDay at(KeyedCursor row) {
        ByteReader from = row.value();
        BigInteger cost = from.readMoney();
        BigInteger billed = from.readMoney();
        BigInteger costBefore = from.readMoney();
        BigInteger billedBefore = from.readMoney();
        BigInteger earlier = from.readMoney();
        long startMs = row.order() * BillingCalendar.DAY_MS + from.readSigned();
        return new CampaignDay(
                row.advertiserId(),
                row.id(),
                (int) row.order(),
                startMs,
                startMs + BillingCalendar.DAY_MS + from.readSigned(),
                BudgetChange.readLimit(from),
                BudgetChange.readLimit(from),
                earlier,
                cost,
                billed,
                costBefore,
                billedBefore);
    }
}
