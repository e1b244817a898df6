package clickledger.core.ledger.store;

import clickledger.core.io.MergeHeap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One advertiser's sums in order of ad, however many ads it has. A run is in that order within each hour only, so this
 * merges all those stretches. They share a buffer of a fixed size, and hold no file's cursor between two fillings.
 */
public final class AdCursor {
    /** About 8 MB. */
    private static final int BUFFERED_ADS = 100_000;

    private final List<Stretch> stretches = new ArrayList<>();
    private final MergeHeap<Stretch> next = new MergeHeap<>(Stretch::compareTo);
    private final Row sum = new Row();
    private int part;

    /** One hour of one run, within one part. */
    private static final class Stretch implements Comparable<Stretch> {
        final int part;
        final int hour;
        final long advertiserId;
        final Supplier<RowCursor> table;
        final Predicate<Row> wanted;
        Row[] buffer = {};
        int size;
        int at;
        long nextAdId;
        boolean ended;

        Stretch(int part, int hour, long advertiserId, Supplier<RowCursor> table, Predicate<Row> wanted) {
            this.part = part;
            this.hour = hour;
            this.advertiserId = advertiserId;
            this.table = table;
            this.wanted = wanted;
        }

        Row ad() {
            return buffer[at];
        }

        boolean advance() {
            if (++at >= size) {
                fill();
            }
            return at < size;
        }

        private void fill() {
            at = 0;
            size = 0;
            if (ended) {
                return;
            }
            RowCursor rows = table.get();
            for (boolean more = rows.seek(advertiserId, hour, nextAdId, 0);
                    more && isOnHour(rows, advertiserId, hour);
                    more = rows.next()) {
                Row row = rows.row();
                if (!wanted.test(row)) {
                    continue;
                }
                if (size > 0 && buffer[size - 1].adId == row.adId) {
                    buffer[size - 1].add(row);
                } else if (size < buffer.length) {
                    buffer[size] = buffer[size] == null ? new Row() : buffer[size];
                    buffer[size++].set(row);
                } else {
                    nextAdId = row.adId;
                    return;
                }
            }
            ended = true;
        }

        @Override
        public int compareTo(Stretch other) {
            int byAd = Long.compare(ad().adId, other.ad().adId);
            return byAd != 0 ? byAd : Integer.compare(part, other.part);
        }
    }

    private AdCursor() {}

    /** The selected figures, from roll-ups where they serve. */
    public static AdCursor over(List<SortedRun> runs, Selection selection) {
        return over(runs, selection, 0, BUFFERED_ADS);
    }

    /** The same from an ad on, for a reader that wants about so many. */
    public static AdCursor over(List<SortedRun> runs, Selection selection, long fromAdId, int wantedAds) {
        AdCursor ads = new AdCursor();
        runs.forEach(run -> ads.addStretches(run, selection, 0, null));
        return ads.start(fromAdId, wantedAds);
    }

    /** The entries that are billed to a period, with each ad's sums kept apart by the part that selects them. */
    public static AdCursor billedTo(int period, List<SortedRun> runs, List<Selection> parts) {
        AdCursor ads = new AdCursor();
        for (int part = 0; part < parts.size(); part++) {
            for (SortedRun run : runs) {
                ads.addStretches(run, parts.get(part), part, period);
            }
        }
        return ads.start(0, BUFFERED_ADS);
    }

    /** Moves to the next ad and part, if there is one. */
    public boolean next() {
        if (next.isEmpty()) {
            return false;
        }
        sum.clear();
        sum.adId = next.first().ad().adId;
        part = next.first().part;
        while (!next.isEmpty() && next.first().ad().adId == sum.adId && next.first().part == part) {
            sum.add(next.first().ad());
            next.firstMoved(next.first().advance());
        }
        return true;
    }

    /** The ad's id and figures, valid until the cursor moves. */
    public Row sum() {
        return sum;
    }

    public int part() {
        return part;
    }

    private void addStretches(SortedRun run, Selection selection, int ofPart, @Nullable Integer period) {
        if (!selection.mayBeIn(run.summary())) {
            return;
        }
        long advertiserId = selection.advertiserId();
        boolean mayRollUp = period == null && selection.hasAllPublishes(run.summary());
        Predicate<Row> selected = row -> selection.hasMinute(row.minute)
                && selection.hasPublish(row.publish)
                && (period == null || row.period == period);
        RowCursor entries = run.entries();
        RowCursor adHours = run.adHours();
        for (int hour = selection.firstHour(); entries.seek(advertiserId, hour, 0, 0); hour++) {
            hour = entries.row().hour;
            if (entries.row().advertiserId != advertiserId || hour > selection.lastHour()) {
                return;
            }
            boolean rolledUp = mayRollUp
                    && selection.hasWholeHour(run.summary(), hour)
                    && adHours.seek(advertiserId, hour, 0, 0)
                    && isOnHour(adHours, advertiserId, hour);
            stretches.add(
                    rolledUp
                            ? new Stretch(ofPart, hour, advertiserId, run::adHours, _ -> true)
                            : new Stretch(ofPart, hour, advertiserId, run::entries, selected));
        }
    }

    private AdCursor start(long fromAdId, int wantedAds) {
        for (Stretch stretch : stretches) {
            stretch.buffer = new Row[Math.min(wantedAds, Math.ceilDiv(BUFFERED_ADS, stretches.size()))];
            stretch.nextAdId = fromAdId;
            if (stretch.advance()) {
                next.add(stretch);
            }
        }
        return this;
    }

    private static boolean isOnHour(RowCursor rows, long advertiserId, int hour) {
        return rows.row().advertiserId == advertiserId && rows.row().hour == hour;
    }
}
