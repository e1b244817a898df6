package clickledger.core.ledger.shard;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2IntFunction;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Reads a statement back and compares it with the entries, which the recount has vouched for, and with the statement
 * before it. It shares no summing with the {@link Invoicer}: both sides are reduced to linear digests.
 */
final class StatementCheck {
    private StatementCheck() {}

    /** What is wrong, if anything. */
    static Optional<String> faultOf(
            Statement statement,
            ClosedPeriod totals,
            BillingCalendar calendar,
            List<SortedRun> runs,
            Iterator<Account> earlierAccounts) {
        long linesByAd = 0;
        long linesByAdvertiser = 0;
        for (Iterator<Line> lines = statement.lines(0, 0, 0); lines.hasNext(); ) {
            Line line = lines.next();
            linesByAd += digest(line.advertiserId(), line.adId(), line.servicePeriod(), line.total());
            linesByAdvertiser += digest(line.advertiserId(), 0, 0, line.total());
        }
        if (linesByAd != entriesByAd(runs, totals.period(), calendar)) {
            return Optional.of("its lines are not the sums of the entries");
        }

        Amounts invoiced = Amounts.ZERO;
        long invoices = 0;
        long invoicesByAdvertiser = 0;
        long carried = 0;
        CreditPostings.Total credited = CreditPostings.Total.NONE;
        CreditPostings.Total overdelivery = CreditPostings.Total.NONE;
        for (Iterator<Account> accounts = statement.accounts(0); accounts.hasNext(); ) {
            Account account = accounts.next();
            if (account.invoice() != 0) {
                if (account.invoice() != ++invoices) {
                    return Optional.of("its invoices are numbered out of turn");
                }
                invoiced = invoiced.plus(account.total());
                credited = credited.plus(account.advertiserId(), account.credits());
                overdelivery = overdelivery.plus(account.advertiserId(), account.overdelivery());
                invoicesByAdvertiser += digest(account.advertiserId(), 0, 0, account.total());
            }
            carried += digest(account.advertiserId(), 0, 0, new Amounts(0, 0, account.priorMicros()));
        }
        if (invoicesByAdvertiser != linesByAdvertiser
                || invoices != totals.invoices()
                || !Objects.equals(credited.orNull(), totals.credits())
                || !invoiced.equals(totals.total())) {
            return Optional.of("its invoices are not the sums of its lines");
        }
        if (!overdelivery.equals(
                totals.budgets() == null
                        ? CreditPostings.Total.NONE
                        : totals.budgets().overdelivery())) {
            return Optional.of("its overdelivery is not that of the campaigns' days");
        }
        while (earlierAccounts.hasNext()) {
            Account account = earlierAccounts.next();
            carried -= digest(account.advertiserId(), 0, 0, new Amounts(0, 0, account.balanceMicros()));
        }
        return carried == 0 ? Optional.empty() : Optional.of("it does not carry over the earlier invoices' totals");
    }

    private static long entriesByAd(List<SortedRun> runs, int period, BillingCalendar calendar) {
        long digest = 0;
        Int2IntMap servicePeriods = new Int2IntOpenHashMap();
        Int2IntFunction servicePeriodOf = minute -> calendar.periodOf(minute * Row.MINUTE_MS);
        for (SortedRun run : runs) {
            for (RowCursor entries = run.entries(); entries.next(); ) {
                Row entry = entries.row();
                if (entry.period == period) {
                    int servicePeriod = servicePeriods.computeIfAbsent(entry.minute, servicePeriodOf);
                    digest += WindowDigest.of(
                            entry.advertiserId,
                            entry.adId,
                            servicePeriod * Row.MINUTE_MS,
                            entry.clicks,
                            entry.voided,
                            entry.costLow);
                }
            }
        }
        return digest;
    }

    /** The day takes the place of a window's minute. */
    private static long digest(long advertiserId, long adId, int servicePeriod, Amounts total) {
        return WindowDigest.of(
                advertiserId,
                adId,
                servicePeriod * Row.MINUTE_MS,
                total.clicks(),
                total.voided(),
                total.costMicros().longValue());
    }
}
