package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.Sum;
import java.util.ArrayList;
import java.util.List;

/**
 * Sums a run's entries as they are written, an hour at a time. Only an advertiser's or an ad's hour of many entries is
 * rolled up: the long tail would double the file, and is as quick to read from the entries.
 */
final class RollUps {
    static final int MIN_ENTRIES = 256;

    private final Minutes advertiserMinutes;
    private final Minutes adMinutes;
    private final TableWriter adHours;
    /** The ad and hour that entries are being added to. */
    private final Row ad = new Row();
    /** The hour's earlier ads, held until it is known to be large. The rows are reused. */
    private final List<Row> heldAds = new ArrayList<>();

    private int heldCount;

    RollUps(CheckedFile.Writer file) {
        advertiserMinutes = new Minutes(new TableWriter(file));
        adMinutes = new Minutes(new TableWriter(file));
        adHours = new TableWriter(file);
    }

    void add(Row entry) {
        boolean sameHour = entry.advertiserId == ad.advertiserId && entry.hour == ad.hour;
        if (!sameHour || entry.adId != ad.adId) {
            endAd();
            if (!sameHour) {
                endHour();
            }
            ad.setKey(entry.advertiserId, entry.hour, entry.adId, entry.hour * Row.HOUR_MINUTES);
        }
        ad.add(entry);
        adMinutes.add(entry);
        advertiserMinutes.add(entry);
    }

    /** The page indexes of the advertisers' minutes, the ads' minutes and the ads' hours. */
    List<byte[]> finish() {
        endAd();
        endHour();
        return List.of(advertiserMinutes.table.finish(), adMinutes.table.finish(), adHours.finish());
    }

    private void endAd() {
        adMinutes.end(ad.advertiserId, ad.hour, ad.adId);
        if (advertiserMinutes.entries >= MIN_ENTRIES) {
            heldAds.subList(0, heldCount).forEach(adHours::add);
            heldCount = 0;
            adHours.add(ad);
        } else {
            if (heldCount == heldAds.size()) {
                heldAds.add(new Row());
            }
            Row held = heldAds.get(heldCount++);
            held.setKey(ad.advertiserId, ad.hour, ad.adId, ad.minute);
            held.clear();
            held.add(ad);
        }
        ad.clear();
    }

    private void endHour() {
        advertiserMinutes.end(ad.advertiserId, ad.hour, Selection.ALL_ADS);
        heldCount = 0;
    }

    /** The sixty sums of one hour. */
    private static final class Minutes {
        private final TableWriter table;
        private final Row[] sums = new Row[Row.HOUR_MINUTES];
        /** A bit for each minute that has a sum. */
        private long used;

        private long entries;

        Minutes(TableWriter table) {
            this.table = table;
        }

        void add(Row entry) {
            int minute = entry.minute - entry.hour * Row.HOUR_MINUTES;
            if (sums[minute] == null) {
                sums[minute] = new Row();
            }
            Sum sum = sums[minute];
            if ((used & 1L << minute) == 0) {
                used |= 1L << minute;
                sum.clear();
            }
            sum.add(entry);
            entries++;
        }

        void end(long advertiserId, int hour, long adId) {
            for (long left = entries >= MIN_ENTRIES ? used : 0; left != 0; left &= left - 1) {
                int minute = Long.numberOfTrailingZeros(left);
                sums[minute].setKey(advertiserId, hour, adId, hour * Row.HOUR_MINUTES + minute);
                table.add(sums[minute]);
            }
            used = 0;
            entries = 0;
        }
    }
}
