package clickledger.core.ledger.read;

import clickledger.core.ledger.InvoiceReads;
import clickledger.core.ledger.Sealing.BucketSum;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.Scope;
import clickledger.core.ledger.Sealing.SumBuckets;
import clickledger.core.ledger.Sealing.SumWindows;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.WindowKey;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.Partitions;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * What is billed to a period, for comparison with the recount. It reads the stored entries themselves and no roll-up
 * or running total, since those entries are what the invoices will be made of.
 */
public final class PeriodSums {
    private PeriodSums() {}

    private static final class DigestedSum extends Sum {
        long digest;

        void addEntry(Row entry) {
            add(entry);
            digest += WindowDigest.of(
                    entry.advertiserId, entry.adId, entry.windowStartMs(), entry.clicks, entry.voided, entry.costLow);
        }
    }

    public static List<PartitionSum> partitions(View view, int period) {
        Map<Integer, DigestedSum> sums = new TreeMap<>();
        for (SortedRun run : view.runs(summary -> summary.mayBill(period))) {
            long advertiserId = -1;
            DigestedSum sum = new DigestedSum();
            for (RowCursor entries = run.entries(); entries.next(); ) {
                Row entry = entries.row();
                if (entry.period != period) {
                    continue;
                }
                if (entry.advertiserId != advertiserId) {
                    advertiserId = entry.advertiserId;
                    sum = sums.computeIfAbsent(Partitions.ofAdvertiser(advertiserId), _ -> new DigestedSum());
                }
                sum.addEntry(entry);
            }
        }
        List<PartitionSum> partitions = new ArrayList<>();
        sums.forEach((partition, sum) -> partitions.add(new PartitionSum(partition, sum.amounts(), sum.digest)));
        return partitions;
    }

    public static List<BucketSum> buckets(View view, SumBuckets request) {
        Int2ObjectMap<DigestedSum> sums = new Int2ObjectOpenHashMap<>();
        for (SortedRun run : view.runs(summary -> summary.mayBill(request.period()))) {
            RowCursor entries = run.entries();
            for (boolean more = entries.next();
                    more && find(entries, request.period(), request.scope());
                    more = entries.next()) {
                Row entry = entries.row();
                sums.computeIfAbsent(
                                WindowDigest.bucket(entry.advertiserId, entry.adId, entry.minute, request.bits()),
                                _ -> new DigestedSum())
                        .addEntry(entry);
            }
        }
        List<BucketSum> buckets = new ArrayList<>();
        sums.forEach((bucket, sum) -> buckets.add(new BucketSum(bucket, sum.amounts(), sum.digest, sum.entries)));
        return buckets;
    }

    public static List<WindowSum> windows(View view, SumWindows request) {
        WindowKey after = request.after();
        RowCursor entries = view.entries(run -> run.mayBill(request.period()));
        SequencedMap<WindowKey, Sum> sums = new LinkedHashMap<>();
        for (boolean more = entries.seek(
                        after.advertiserId(), Row.hourOf(after.minute()), after.adId(), after.minute() + 1);
                more && find(entries, request.period(), request.scope());
                more = entries.next()) {
            WindowKey window = windowOf(entries.row());
            if (sums.size() == request.limit() && !sums.containsKey(window)) {
                break;
            }
            sums.computeIfAbsent(window, _ -> new Sum()).add(entries.row());
        }
        return listOf(sums);
    }

    /** The windows behind an invoice line, without those that bill nothing. */
    public static InvoiceReads.LineWindows ofLine(
            View view, BillingCalendar calendar, InvoiceReads.ReadLineWindows line) {
        TimeRange day = TimeRange.ofPeriod(calendar, line.servicePeriod());
        Selection selection = Selection.of(line.advertiserId(), line.adId(), day, view.lastPublish());
        SequencedMap<WindowKey, Sum> sums = new LinkedHashMap<>();
        for (RowCursor entries = view.entries(run -> run.mayBill(line.period()) && selection.mayBeIn(run));
                selection.find(entries);
                entries.next()) {
            if (entries.row().period == line.period()) {
                sums.computeIfAbsent(windowOf(entries.row()), _ -> new Sum()).add(entries.row());
            }
        }
        sums.values().removeIf(Sum::hasNoAmounts);
        return new InvoiceReads.LineWindows(listOf(sums));
    }

    /** Moves a cursor that is on a row to the period's first entry in the scope from there on, if there is one. */
    private static boolean find(RowCursor entries, int period, Scope scope) {
        long wantedAdvertiserId = 0;
        for (boolean more = true; more; ) {
            Row entry = entries.row();
            if (entry.advertiserId != wantedAdvertiserId && !scope.hasAdvertiser(entry.advertiserId)) {
                more = entries.seek(entry.advertiserId, Integer.MAX_VALUE, 0, 0);
            } else if (entry.period == period && scope.hasBucketOf(entry.advertiserId, entry.adId, entry.minute)) {
                return true;
            } else {
                wantedAdvertiserId = entry.advertiserId;
                more = entries.next();
            }
        }
        return false;
    }

    private static WindowKey windowOf(Row entry) {
        return new WindowKey(entry.advertiserId, entry.adId, entry.minute);
    }

    private static List<WindowSum> listOf(SequencedMap<WindowKey, Sum> sums) {
        return sums.entrySet().stream()
                .map(window -> new WindowSum(window.getKey(), window.getValue().amounts()))
                .toList();
    }
}
