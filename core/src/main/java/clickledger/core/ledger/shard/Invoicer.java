package clickledger.core.ledger.shard;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.CreditPostings;
import clickledger.core.ledger.CreditSum;
import clickledger.core.ledger.InvoiceReads.Line;
import clickledger.core.ledger.Overdelivery;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.budgets.BudgetStatement;
import clickledger.core.ledger.publish.Chain;
import clickledger.core.ledger.store.AdCursor;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.MergedCursor;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes a closed period's statement in one pass over its entries. It sums one advertiser's lines at a time in memory,
 * unless they are too many: then it reads that advertiser's entries again, in order of ad.
 */
final class Invoicer {
    private final BillingCalendar calendar;
    private final Chain chain;
    private final List<SortedRun> runs;
    private final int maxHeldLines;
    private final Statement.Writer writer;
    private final Iterator<Account> earlierAccounts;
    private @Nullable Account earlier;
    private final Iterator<CreditPostings.Posting> postings;
    private CreditPostings.@Nullable Posting posting;
    private CreditPostings.Total credited = CreditPostings.Total.NONE;
    private final @Nullable BudgetStatement budgets;
    private final Iterator<Overdelivery> excesses;
    private @Nullable Overdelivery excess;

    private final Int2ObjectSortedMap<AdTotals> adsByServicePeriod = new Int2ObjectAVLTreeMap<>();
    private AdTotals ads = new AdTotals();
    private int heldLines;

    /** The service period that {@link #ads} is for runs from here to before {@link #adsEndMs}. */
    private long adsFromMs;

    private long adsEndMs;

    /** The present advertiser's lines so far, if it has any. */
    private @Nullable Amounts billed;

    private final Sum total = new Sum();
    private final Sum adjusted = new Sum();
    private Amounts priorPeriod = Amounts.ZERO;
    private long invoices;

    /** {@code runs} are those that may bill the period */
    Invoicer(
            BillingCalendar calendar,
            Chain chain,
            List<SortedRun> runs,
            int maxHeldLines,
            Iterator<Account> earlierAccounts,
            Iterator<CreditPostings.Posting> postings,
            @Nullable BudgetStatement budgets,
            Statement.Writer writer) {
        this.calendar = calendar;
        this.chain = chain;
        this.runs = runs;
        this.maxHeldLines = maxHeldLines;
        this.writer = writer;
        this.earlierAccounts = earlierAccounts;
        this.postings = postings;
        this.budgets = budgets;
        excesses = budgets == null ? Collections.emptyIterator() : budgets.overdelivery();
        nextExcess();
        nextPosting();
        nextEarlier();
    }

    ClosedPeriod write() {
        RowCursor entries = MergedCursor.over(runs);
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
        invoiceCreditsThrough(Long.MAX_VALUE);
        carryThrough(Long.MAX_VALUE);
        return new ClosedPeriod(
                chain.period(),
                chain.head(),
                total.entries,
                adjusted.entries,
                total.amounts(),
                priorPeriod,
                adjusted.amounts(),
                invoices,
                credited.orNull(),
                budgets == null ? null : budgets.close());
    }

    private void add(Row entry) {
        long startMs = entry.windowStartMs();
        if (startMs < adsFromMs || startMs >= adsEndMs) {
            int servicePeriod = calendar.periodOf(startMs);
            adsFromMs = calendar.startMs(servicePeriod);
            adsEndMs = calendar.startMs(servicePeriod + 1);
            ads = adsByServicePeriod.computeIfAbsent(servicePeriod, _ -> new AdTotals());
        }
        if (heldLines <= maxHeldLines) {
            heldLines -= ads.held();
            ads.add(entry);
            heldLines += ads.held();
        }
        total.add(entry);
        if (entry.reason == Reason.RECOUNT.code()) {
            adjusted.add(entry);
        }
    }

    private void writeAdvertiser(long advertiserId) {
        if (heldLines <= maxHeldLines) {
            writeHeldLines(advertiserId);
        } else {
            streamLines(advertiserId);
        }
        adsByServicePeriod.clear();
        adsEndMs = adsFromMs;
        heldLines = 0;
        if (billed != null) {
            invoiceCreditsThrough(advertiserId - 1);
            writeAccount(advertiserId, billed);
            billed = null;
        }
    }

    private void writeHeldLines(long advertiserId) {
        List<Line> lines = new ArrayList<>();
        adsByServicePeriod.forEach((servicePeriod, totals) -> {
            totals.settle();
            for (int ad = 0; ad < totals.size(); ad++) {
                lines.add(new Line(
                        advertiserId,
                        totals.adId(ad),
                        servicePeriod,
                        totals.sum(ad).amounts()));
            }
        });
        lines.sort(Comparator.comparingLong(Line::adId).thenComparingInt(Line::servicePeriod));
        lines.forEach(this::writeLine);
    }

    private void streamLines(long advertiserId) {
        int[] servicePeriods = adsByServicePeriod.keySet().toIntArray();
        List<Selection> days = Arrays.stream(servicePeriods)
                .mapToObj(day -> Selection.of(advertiserId, null, TimeRange.ofPeriod(calendar, day), Long.MAX_VALUE))
                .toList();
        for (AdCursor lines = AdCursor.billedTo(chain.period(), runs, days); lines.next(); ) {
            writeLine(new Line(
                    advertiserId,
                    lines.sum().adId,
                    servicePeriods[lines.part()],
                    lines.sum().amounts()));
        }
    }

    private void writeLine(Line line) {
        if (line.total().equals(Amounts.ZERO)) {
            return;
        }
        writer.add(line);
        billed = billed == null ? line.total() : billed.plus(line.total());
        if (line.servicePeriod() < chain.period()) {
            priorPeriod = priorPeriod.plus(line.total());
        }
    }

    private void writeAccount(long advertiserId, Amounts invoiced) {
        carryThrough(advertiserId - 1);
        BigInteger priorMicros = BigInteger.ZERO;
        if (earlier != null && earlier.advertiserId() == advertiserId) {
            priorMicros = earlier.balanceMicros();
            nextEarlier();
        }
        CreditSum credits = CreditSum.ZERO;
        if (posting != null && posting.advertiserId() == advertiserId) {
            credits = posting.sum();
            credited = credited.plus(advertiserId, credits);
            nextPosting();
        }
        CreditSum overdelivery = CreditSum.ZERO;
        while (excess != null && excess.advertiserId() == advertiserId) {
            writer.add(excess);
            overdelivery = overdelivery.plus(excess.asSum());
            nextExcess();
        }
        writer.add(new Account(advertiserId, ++invoices, invoiced, credits, overdelivery, priorMicros));
    }

    /** These advertisers have credits or overdelivery, and no lines of clicks. */
    private void invoiceCreditsThrough(long advertiserId) {
        while (posting != null || excess != null) {
            long next = Math.min(
                    posting == null ? Long.MAX_VALUE : posting.advertiserId(),
                    excess == null ? Long.MAX_VALUE : excess.advertiserId());
            if (next > advertiserId) {
                return;
            }
            writeAccount(next, Amounts.ZERO);
        }
    }

    private void nextExcess() {
        excess = excesses.hasNext() ? excesses.next() : null;
    }

    private void nextPosting() {
        posting = postings.hasNext() ? postings.next() : null;
    }

    private void carryThrough(long advertiserId) {
        while (earlier != null && earlier.advertiserId() <= advertiserId) {
            writer.add(new Account(
                    earlier.advertiserId(), 0, Amounts.ZERO, CreditSum.ZERO, CreditSum.ZERO, earlier.balanceMicros()));
            nextEarlier();
        }
    }

    private void nextEarlier() {
        earlier = earlierAccounts.hasNext() ? earlierAccounts.next() : null;
    }
}
