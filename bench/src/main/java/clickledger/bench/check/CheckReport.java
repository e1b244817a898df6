package clickledger.bench.check;

import clickledger.client.ClickLedgerClient;
import java.time.LocalDate;
import java.util.List;

/**
 * How the cluster's figures compare with the generator's.
 *
 * @param expected the sum over the advertisers that were checked
 * @param counted the same from the cluster's dashboards
 * @param periods the sealed periods, on the manual clock
 * @param examples the first of the differences
 */
public record CheckReport(
        ClickTotals expected,
        ClickTotals counted,
        int advertisers,
        int windows,
        List<Period> periods,
        long differences,
        List<String> examples) {

    public record Period(
            LocalDate period,
            ClickTotals expected,
            ClickTotals ledger,
            ClickTotals recount,
            long adjustments,
            long invoices) {}

    /** Compares up to {@code maxAdvertisers} advertisers' totals, the sampled windows and these sealed periods. */
    public static CheckReport compare(
            ClickLedgerClient client, Expected expected, int maxAdvertisers, List<LocalDate> sealed) {
        Mismatches differences = new Mismatches();
        CountCheck counts = new CountCheck(client, expected, differences);
        CountCheck.Sums sums = counts.advertisers(maxAdvertisers);
        int windows = counts.windows();
        BillCheck invoices = new BillCheck(client, expected, differences);
        List<Period> periods = sealed.stream().map(invoices::next).toList();
        return new CheckReport(
                sums.expected(),
                sums.counted(),
                sums.advertisers(),
                windows,
                periods,
                differences.count(),
                differences.examples());
    }

    public boolean exact() {
        return differences == 0;
    }
}
