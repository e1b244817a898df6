package clickledger.core.sealing;

import clickledger.core.backup.Gap;
import clickledger.core.ledger.Amounts;
import clickledger.core.ledger.Sealing.ClosedPeriod;
import clickledger.core.ledger.Sealing.HashedPeriod;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.model.ClickRules;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts a seal together from the recounts, the ledger shards' closes and the seal before it. */
public final class Seals {
    private static final String NO_PREVIOUS_HASH = "0".repeat(64);

    private Seals() {}

    public static Seal of(
            ClusterSpec spec,
            int period,
            ByShard<Result> recounts,
            ByShard<HashedPeriod> hashed,
            List<Gap> gaps,
            Seal.@Nullable Credits credits,
            @Nullable Seal previous) {
        ByShard<ClosedPeriod> closes = hashed.map(HashedPeriod::closed);
        ByShard<Long> firstNumbers = firstInvoiceNumbers(closes, previous);
        Reconciliation reconciliation = reconcile(recounts.values(), closes.values());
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
                recounts.map(Result::archive),
                ByShard.of(
                        hashed.shards(ShardId.Kind.LEDGER), shard -> close(hashed.get(shard), firstNumbers.get(shard))),
                previous == null ? NO_PREVIOUS_HASH : previous.hash(),
                hash,
                ClickRules.VERSION,
                gaps,
                true,
                credits);
        return withHash.apply(SealDocument.hash(spec, withHash.apply("")));
    }

    /** Invoices are numbered through the ledger shards in the order of their ids. */
    public static ByShard<Long> firstInvoiceNumbers(ByShard<ClosedPeriod> closes, @Nullable Seal previous) {
        long next = previous == null
                ? 1
                : previous.ledgers().values().getLast().firstInvoiceNumber()
                        + previous.ledgers().values().getLast().invoices();
        List<Long> numbers = new ArrayList<>();
        for (ClosedPeriod close : closes.values()) {
            numbers.add(next);
            next += close.invoices();
        }
        return ByShard.inIdOrder(numbers);
    }

    private static Seal.LedgerClose close(HashedPeriod hashed, long firstNumber) {
        ClosedPeriod closed = hashed.closed();
        return new Seal.LedgerClose(
                closed.chainHead(),
                closed.total().clicks(),
                closed.total().costMicros(),
                closed.invoices(),
                firstNumber,
                hashed.invoicesRoot(),
                hashed.evidenceHash(),
                closed.budgets());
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
        Amounts tooOld = recounts.stream().anyMatch(result -> result.tooOld() == null)
                ? null
                : sum(recounts, result -> Objects.requireNonNull(result.tooOld()));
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
                adjusted.costMicros(),
                tooOld == null ? null : tooOld.clicks(),
                tooOld == null ? null : tooOld.costMicros());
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
