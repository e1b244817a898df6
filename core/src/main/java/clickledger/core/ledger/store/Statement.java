package clickledger.core.ledger.store;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Overdelivery;
import java.math.BigInteger;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What one shard bills for one closed period, fixed at the close. Safe for any thread. */
public interface Statement {
    /**
     * One advertiser's standing. An account with no invoice is carried forward, so that the next period needs only
     * this statement.
     *
     * @param invoice the place of its invoice among the shard's, from 1, or 0 if it has none in this period
     * @param priorMicros the sum of its earlier invoices, less their credits and overdelivery
     */
    record Account(
            long advertiserId,
            long invoice,
            Amounts total,
            CreditSum credits,
            CreditSum overdelivery,
            BigInteger priorMicros) {
        /** The sum of all its invoices, this one included. */
        public BigInteger balanceMicros() {
            return priorMicros
                    .add(total.costMicros())
                    .subtract(credits.micros())
                    .subtract(overdelivery.micros());
        }
    }

    /** Takes lines and accounts, each in order. Closing it without {@link #finish} discards the file. */
    interface Writer extends AutoCloseable {
        void add(Line line);

        void add(Overdelivery line);

        void add(Account account);

        Statement finish();

        @Override
        void close();
    }

    FileRef file();

    /** The accounts from this advertiser on. */
    Iterator<Account> accounts(long advertiserId);

    /** The account that the next statement carries on with this sum of earlier invoices, if it has one. It reads half as much. */
    @Nullable
    Account accountBefore(long advertiserId, BigInteger nextPriorMicros);

    /** The lines from this advertiser, ad and service period on. */
    Iterator<Line> lines(long advertiserId, long adId, int servicePeriod);

    /** The overdelivery from this advertiser, campaign and day on. */
    Iterator<Overdelivery> overdelivery(long advertiserId, long campaignId, int day);
}
