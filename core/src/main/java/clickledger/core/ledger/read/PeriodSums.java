package clickledger.core.ledger.read;

import clickledger.core.ledger.Sealing.Ad;
import clickledger.core.ledger.Sealing.AdSum;
import clickledger.core.ledger.Sealing.PartitionSum;
import clickledger.core.ledger.Sealing.WindowSum;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.WindowDigest;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Run;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
        for (Run run : view.runs(summary -> summary.mayBill(period))) {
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

    public static List<AdSum> ads(View view, int period, int partition) {
        List<AdSum> ads = new ArrayList<>();
        RowCursor entries = view.entries(run -> run.mayBill(period));
        boolean more = entries.next();
        while (more) {
            long advertiserId = entries.row().advertiserId;
            if (Partitions.ofAdvertiser(advertiserId) != partition) {
                more = entries.seek(advertiserId, Integer.MAX_VALUE, 0, 0);
                continue;
            }
            Map<Long, DigestedSum> sums = new TreeMap<>();
            for (; more && entries.row().advertiserId == advertiserId; more = entries.next()) {
                if (entries.row().period == period) {
                    sums.computeIfAbsent(entries.row().adId, _ -> new DigestedSum())
                            .addEntry(entries.row());
                }
            }
            sums.values().removeIf(sum -> sum.hasNoAmounts() && sum.digest == 0);
            sums.forEach((adId, sum) -> ads.add(new AdSum(advertiserId, adId, sum.amounts(), sum.digest)));
        }
        return ads;
    }

    public static List<WindowSum> windows(View view, int period, List<Ad> ads) {
        List<WindowSum> windows = new ArrayList<>();
        for (Ad ad : ads) {
            Selection selection = Selection.of(ad.advertiserId(), ad.adId(), TimeRange.ALL, view.lastPublish());
            RowCursor entries = view.entries(run -> run.mayBill(period));
            Map<Integer, Sum> sums = new TreeMap<>();
            for (; selection.find(entries); entries.next()) {
                if (entries.row().period == period) {
                    sums.computeIfAbsent(entries.row().minute, _ -> new Sum()).add(entries.row());
                }
            }
            sums.values().removeIf(Sum::hasNoAmounts);
            sums.forEach(
                    (minute, sum) -> windows.add(new WindowSum(ad.advertiserId(), ad.adId(), minute, sum.amounts())));
        }
        return windows;
    }
}
