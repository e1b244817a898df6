package clickledger.core.ledger;

import clickledger.core.ledger.PeriodReads.Bills;
import clickledger.core.ledger.PeriodReads.Progress;
import clickledger.core.ledger.PeriodReads.Tally;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Adds up advertisers' bills, or tallies of distinct advertisers, and keeps the largest changes. For one thread at a time. */
public final class TallySum {
    private static final Comparator<Bills> LARGEST_FIRST = Comparator.comparing(
                    (Bills bills) -> bills.changeMicros().abs(), Comparator.reverseOrder())
            .thenComparingLong(Bills::advertiserId);

    private final int top;
    private final NavigableSet<Bills> rises = new TreeSet<>(LARGEST_FIRST);
    private final NavigableSet<Bills> falls = new TreeSet<>(LARGEST_FIRST);
    private Amounts billed = Amounts.ZERO;
    private Amounts before = Amounts.ZERO;

    public TallySum(int top) {
        this.top = top;
    }

    public void add(Bills bills) {
        billed = billed.plus(bills.billed());
        before = before.plus(bills.before());
        rank(bills);
    }

    public void add(Tally tally) {
        billed = billed.plus(tally.billed());
        before = before.plus(tally.before());
        tally.rises().forEach(this::rank);
        tally.falls().forEach(this::rank);
    }

    public Tally tally(long watermarkMs, @Nullable Progress next) {
        return new Tally(watermarkMs, billed, before, List.copyOf(rises), List.copyOf(falls), next);
    }

    private void rank(Bills bills) {
        int sign = bills.changeMicros().signum();
        NavigableSet<Bills> largest = sign > 0 ? rises : falls;
        if (sign != 0 && largest.add(bills) && largest.size() > top) {
            largest.removeLast();
        }
    }
}
