package clickledger.core.sealing;

import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClusterSpec;
import clickledger.core.sealing.Recounting.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts a seal together from the recounts, the ledger shards' closes and the seal before it. */
final class Seals {
    private static final String NO_PREVIOUS_HASH = "0".repeat(64);

    private Seals() {}

    static Seal of(
            ClusterSpec spec, int period, List<Result> recounts, List<ClosedPeriod> closes, @Nullable Seal previous) {
        Reconciliation reconciliation = reconcile(recounts, closes);
        BillingCalendar calendar = spec.calendar();
        Function<String, Seal> withHash = hash -> new Seal(
                spec.clusterId(),
                period,
                spec.currency(),
                calendar.startMs(period),
                calendar.startMs(period + 1),
                calendar.cutMs(period),
                reconciliation.clicks(),
                reconciliation.costMicros(),
                reconciliation,
                recounts.stream().map(Result::archive).toList(),
                number(closes, previous),
                previous == null ? NO_PREVIOUS_HASH : previous.hash(),
                hash);
        return withHash.apply(SealDocument.hash(spec, withHash.apply("")));
    }

    private static List<Seal.LedgerClose> number(List<ClosedPeriod> closes, @Nullable Seal previous) {
        long next = previous == null
                ? 1
                : previous.ledgers().getLast().firstInvoiceNumber()
                        + previous.ledgers().getLast().invoices();
        List<Seal.LedgerClose> ledgers = new ArrayList<>();
        for (ClosedPeriod close : closes) {
            ledgers.add(new Seal.LedgerClose(
                    close.chainHead(), close.total().clicks(), close.total().costMicros(), close.invoices(), next));
            next += close.invoices();
        }
        return ledgers;
    }

    private static Reconciliation reconcile(List<Result> recounts, List<ClosedPeriod> closes) {
        Amounts total = sum(recounts, result -> sum(result.partitions(), PartitionSum::total));
        Amounts prior = sum(recounts, Result::priorPeriods);
        Amounts closed = sum(closes, ClosedPeriod::total);
        requireEqual("all lines", closed, total);
        requireEqual("prior-period lines", sum(closes, ClosedPeriod::priorPeriod), prior);
        Amounts own = total.minus(prior);
        Amounts adjusted = sum(closes, ClosedPeriod::adjusted);
        Amounts fastPath = closed.minus(adjusted);
        long invalid = recounts.stream().mapToLong(Result::invalid).sum();
        long duplicates = recounts.stream().mapToLong(Result::duplicates).sum();
        return new Reconciliation(
                own.clicks() + own.voided() + invalid + duplicates,
                invalid,
                duplicates,
                recounts.stream().mapToLong(Result::conflicts).sum(),
                own.voided(),
                prior.clicks(),
                prior.costMicros(),
                total.clicks(),
                total.costMicros(),
                recounts.stream().mapToLong(Result::unmatchedVerdicts).sum(),
                fastPath.clicks(),
                fastPath.costMicros(),
                closes.stream().mapToLong(ClosedPeriod::adjustments).sum(),
                adjusted.clicks(),
                adjusted.costMicros());
    }

    private static void requireEqual(String what, Amounts invoiced, Amounts recounted) {
        if (!invoiced.equals(recounted)) {
            throw new IllegalStateException(what + " are invoiced as " + invoiced + ", but recounted as " + recounted);
        }
    }

    private static <T> Amounts sum(List<T> items, Function<T, Amounts> part) {
        return items.stream().map(part).reduce(Amounts.ZERO, Amounts::plus);
    }
}
