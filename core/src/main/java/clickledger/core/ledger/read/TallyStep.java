package clickledger.core.ledger.read;

import clickledger.core.io.MergeHeap;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.PeriodReads.Bills;
import clickledger.core.ledger.PeriodReads.Progress;
import clickledger.core.ledger.PeriodReads.Tally;
import clickledger.core.ledger.PeriodReads.TallyPeriod;
import clickledger.core.ledger.TallySum;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Statement;
import clickledger.core.ledger.store.Statement.Account;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** One step of a {@link TallyPeriod}. A closed period's sums come from its statement, and an open one's from the runs. */
public final class TallyStep {
    private final MergeHeap<BilledRows> runs =
            new MergeHeap<>(Comparator.comparingLong(BilledRows::advertiserId).thenComparingInt(BilledRows::hour));
    private final Progress from;
    private final TallySum finished;
    private final Side billed;
    private final Side before;
    private int rows;

    /** One of the two periods. */
    private static final class Side {
        final int period;

        /** Of the present advertiser. */
        final Sum sum = new Sum();

        final Iterator<Account> accounts;
        final boolean isOpen;

        @Nullable
        Account account;

        Side(int period, @Nullable Statement statement, long advertiserId, Amounts soFar) {
            this.period = period;
            sum.setAmounts(soFar);
            isOpen = statement == null;
            accounts = statement == null ? Collections.emptyIterator() : statement.accounts(advertiserId);
            nextAccount();
        }

        boolean needs(RunSummary run) {
            return isOpen && run.mayBill(period);
        }

        void add(Row row, int billingPeriod) {
            if (isOpen && billingPeriod == period) {
                sum.add(row);
            }
        }

        Amounts finish(long advertiserId) {
            Amounts total = sum.amounts();
            sum.clear();
            if (account != null && account.advertiserId() == advertiserId) {
                total = account.total();
                nextAccount();
            }
            return total;
        }

        private void nextAccount() {
            account = accounts.hasNext() ? accounts.next() : null;
        }
    }

    /** @param statements of those of the two periods that were closed at the first step */
    public TallyStep(
            View view,
            BillingCalendar calendar,
            TallyPeriod request,
            Progress from,
            Map<Integer, Statement> statements) {
        this.from = from;
        finished = new TallySum(request.top());
        int period = request.period();
        Bills begun = from.begun();
        billed = new Side(period, statements.get(period), begun.advertiserId(), begun.billed());
        before = new Side(period - 1, statements.get(period - 1), begun.advertiserId(), begun.before());
        for (SortedRun run : view.runs(each -> billed.needs(each) || before.needs(each))) {
            BilledRows ofRun = new BilledRows(run, calendar, from.publish());
            if (ofRun.seek(begun.advertiserId(), from.hour())) {
                runs.add(ofRun);
            }
        }
    }

    /** No advertiser has the id 0. */
    public static Progress start(View view, int closedThrough) {
        return new Progress(
                view.lastPublish(), view.watermarkMs(), closedThrough, new Bills(0, Amounts.ZERO, Amounts.ZERO), 0);
    }

    /** It stops at the end of the advertiser's hour in which it has read so many rows. */
    public Tally take(int maxRows) {
        ObjIntConsumer<Row> add = this::add;
        for (long advertiserId = from.begun().advertiserId(); advertiserId >= 0; advertiserId = nextAdvertiser()) {
            if (rows >= maxRows) {
                return stopAt(advertiserId, 0);
            }
            while (isAt(advertiserId)) {
                int hour = runs.first().hour();
                if (rows >= maxRows) {
                    return stopAt(advertiserId, hour);
                }
                while (isAt(advertiserId) && runs.first().hour() == hour) {
                    runs.first().readHour(Selection.ALL_ADS, Integer.MAX_VALUE, add);
                    runs.firstMoved(runs.first().seek(advertiserId, hour + 1));
                }
            }
            finished.add(new Bills(advertiserId, billed.finish(advertiserId), before.finish(advertiserId)));
            rows++;
        }
        return finished.tally(from.watermarkMs(), null);
    }

    private boolean isAt(long advertiserId) {
        return !runs.isEmpty() && runs.first().advertiserId() == advertiserId;
    }

    private void add(Row row, int billingPeriod) {
        rows++;
        billed.add(row, billingPeriod);
        before.add(row, billingPeriod);
    }

    /** Negative if there is none. */
    private long nextAdvertiser() {
        long next = runs.isEmpty() ? -1 : runs.first().advertiserId();
        for (Side side : List.of(billed, before)) {
            if (side.account != null && (next < 0 || side.account.advertiserId() < next)) {
                next = side.account.advertiserId();
            }
        }
        return next;
    }

    private Tally stopAt(long advertiserId, int hour) {
        Bills begun = new Bills(advertiserId, billed.sum.amounts(), before.sum.amounts());
        return finished.tally(
                from.watermarkMs(),
                new Progress(from.publish(), from.watermarkMs(), from.closedThrough(), begun, hour));
    }
}
