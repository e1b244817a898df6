package clickledger.storage.runs;

import clickledger.core.io.CheckedFile;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.Sum;
import java.util.Arrays;
import java.util.List;

/**
 * Sums a run's entries as they are written, an hour at a time. Only an advertiser's or an ad's hour of many entries is
 * rolled up: the long tail would double the file, and is as quick to read from the entries.
 */
class RollUps {
    static final int MIN_ENTRIES = 256;

    private final Minutes advertiserMinutes;
    private final Minutes adMinutes;
    private final TableWriter adHours;
    /** The ad and hour that entries are being added to. */
    private final Row ad = new Row();
    /** The first entries of the advertiser's hour. Few hours get large, so they are only summed if it does. */
    private final Row[] held = new Row[MIN_ENTRIES];

    private int heldCount;

    RollUps(CheckedFile.Writer file) {
        advertiserMinutes = new Minutes(new TableWriter(file));
        adMinutes = new Minutes(new TableWriter(file));
        adHours = new TableWriter(file);
        Arrays.setAll(held, _ -> new Row());
    }

    void add(Row entry) {
        if (entry.advertiserId != held[0].advertiserId || entry.hour != held[0].hour) {
            endHour();
        }
        if (heldCount == MIN_ENTRIES) {
            sum(entry);
            return;
        }
        held[heldCount++].set(entry);
        if (heldCount == MIN_ENTRIES) {
            startAd(held[0]);
            for (Row each : held) {
                sum(each);
            }
        }
    }

    /** The page indexes of the advertisers' minutes, the ads' minutes and the ads' hours. */
    List<byte[]> finish() {
        endHour();
        return List.of(advertiserMinutes.table.finish(), adMinutes.table.finish(), adHours.finish());
    }

    private void sum(Row entry) {
        if (entry.adId != ad.adId) {
            endAd();
            startAd(entry);
        }
        ad.add(entry);
        adMinutes.add(entry);
        advertiserMinutes.add(entry);
    }

    private void startAd(Row entry) {
        ad.setKey(entry.advertiserId, entry.hour, entry.adId, entry.hour * Row.HOUR_MINUTES);
        ad.clear();
    }

    private void endAd() {
        adMinutes.end(ad.advertiserId, ad.hour, ad.adId);
        adHours.add(ad);
    }

    private void endHour() {
        if (heldCount == MIN_ENTRIES) {
            endAd();
            advertiserMinutes.end(ad.advertiserId, ad.hour, Selection.ALL_ADS);
        }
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

    /** Rolls up nothing, so that reads use the entries. */
    static RollUps none(CheckedFile.Writer file) {
        return new RollUps(file) {
            @Override
            void add(Row entry) {}
        };
    }
}
