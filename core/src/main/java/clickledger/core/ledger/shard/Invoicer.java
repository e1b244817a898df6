package clickledger.core.ledger.shard;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a closed period's statement in one pass over its entries, holding one advertiser's lines at a time. */
final class Invoicer {
    private final BillingCalendar calendar;
    private final Chain chain;
    private final Statement.Writer writer;
    private final Iterator<Account> earlierAccounts;
    private @Nullable Account earlier;

    private final Int2ObjectSortedMap<AdTotals> adsByServicePeriod = new Int2ObjectAVLTreeMap<>();
    private AdTotals ads = new AdTotals();
    /** The service period that {@link #ads} is for runs from here to before {@link #adsEndMs}. */
    private long adsFromMs;

    private long adsEndMs;

    private final Sum total = new Sum();
    private final Sum adjusted = new Sum();
    private Amounts priorPeriod = Amounts.ZERO;
    private long invoices;

    Invoicer(BillingCalendar calendar, Chain chain, Iterator<Account> earlierAccounts, Statement.Writer writer) {
        this.calendar = calendar;
        this.chain = chain;
        this.writer = writer;
        this.earlierAccounts = earlierAccounts;
        nextEarlier();
    }

    ClosedPeriod write(RowCursor entries) {
        boolean more = entries.next();
        while (more) {
            long advertiserId = entries.row().advertiserId;
            for (; more && entries.row().advertiserId == advertiserId; more = entries.next()) {
                if (entries.row().period == chain.period()) {
                    add(entries.row());
                }
            }
            writeAdvertiser(advertiserId);
        }
        carryThrough(Long.MAX_VALUE);
        if (total.entries != chain.entries()) {
            throw new IllegalStateException(BillingCalendar.name(chain.period()) + " has " + total.entries
                    + " stored entries, but " + chain.entries() + " in its chain");
        }
        return new ClosedPeriod(
                chain.period(),
                chain.head(),
                total.entries,
                adjusted.entries,
                total.amounts(),
                priorPeriod,
                adjusted.amounts(),
                invoices);
    }

    private void add(Row entry) {
        long startMs = entry.windowStartMs();
        if (startMs < adsFromMs || startMs >= adsEndMs) {
            int servicePeriod = calendar.periodOf(startMs);
            adsFromMs = calendar.startMs(servicePeriod);
            adsEndMs = calendar.startMs(servicePeriod + 1);
            ads = adsByServicePeriod.computeIfAbsent(servicePeriod, _ -> new AdTotals());
        }
        ads.add(entry);
        total.add(entry);
        if (entry.reason == Reason.RECOUNT.code()) {
            adjusted.add(entry);
        }
    }

    private void writeAdvertiser(long advertiserId) {
        List<Line> lines = takeLines(advertiserId);
        if (lines.isEmpty()) {
            return;
        }
        Amounts billed = Amounts.ZERO;
        for (Line line : lines) {
            writer.add(line);
            billed = billed.plus(line.total());
            if (line.servicePeriod() < chain.period()) {
                priorPeriod = priorPeriod.plus(line.total());
            }
        }
        carryThrough(advertiserId - 1);
        BigInteger priorMicros = BigInteger.ZERO;
        if (earlier != null && earlier.advertiserId() == advertiserId) {
            priorMicros = balance(earlier);
            nextEarlier();
        }
        writer.add(new Account(advertiserId, ++invoices, billed, priorMicros));
    }

    private List<Line> takeLines(long advertiserId) {
        List<Line> lines = new ArrayList<>();
        adsByServicePeriod.forEach((servicePeriod, totals) -> {
            totals.settle();
            for (int ad = 0; ad < totals.size(); ad++) {
                Sum sum = totals.sum(ad);
                if (!sum.hasNoAmounts()) {
                    lines.add(new Line(advertiserId, totals.adId(ad), servicePeriod, sum.amounts()));
                }
            }
        });
        adsByServicePeriod.clear();
        adsEndMs = adsFromMs;
        lines.sort(Comparator.comparingLong(Line::adId).thenComparingInt(Line::servicePeriod));
        return lines;
    }

    private void carryThrough(long advertiserId) {
        while (earlier != null && earlier.advertiserId() <= advertiserId) {
            writer.add(new Account(earlier.advertiserId(), 0, Amounts.ZERO, balance(earlier)));
            nextEarlier();
        }
    }

    private void nextEarlier() {
        earlier = earlierAccounts.hasNext() ? earlierAccounts.next() : null;
    }

    private static BigInteger balance(Account account) {
        return account.priorMicros().add(account.total().costMicros());
    }
}
