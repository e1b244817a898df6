package clickledger.bench.check;

/** Amounts for each advertiser, by number. */
final class AdvertiserTotals {
    private final long[] cells;

    AdvertiserTotals(int advertisers) {
        cells = new long[3 * advertisers];
    }

    void add(int advertiser, ClickTotals change) {
        cells[3 * advertiser] += change.clicks();
        cells[3 * advertiser + 1] += change.voided();
        cells[3 * advertiser + 2] += change.costMicros();
    }

    AdvertiserTotals addAll(AdvertiserTotals other) {
        for (int i = 0; i < cells.length; i++) {
            cells[i] += other.cells[i];
        }
        return this;
    }

    int size() {
        return cells.length / 3;
    }

    ClickTotals get(int advertiser) {
        return new ClickTotals(cells[3 * advertiser], cells[3 * advertiser + 1], cells[3 * advertiser + 2]);
    }

    ClickTotals sum() {
        ClickTotals sum = ClickTotals.ZERO;
        for (int advertiser = 0; advertiser < size(); advertiser++) {
            sum = sum.plus(get(advertiser));
        }
        return sum;
    }
}
