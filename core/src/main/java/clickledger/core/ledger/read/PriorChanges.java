package clickledger.core.ledger.read;

import clickledger.core.ledger.InvoiceReads.PriorChange;
import clickledger.core.ledger.InvoiceReads.PriorChangeList;
import clickledger.core.ledger.InvoiceReads.ReadPriorChanges;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An invoice's prior-period lines, taken apart by reason. A page reads only about as many ads as it shows from each hour. */
public final class PriorChanges {
    private static final LedgerCursors CURSORS = new LedgerCursors("prior-period changes", 3);
    private static final Comparator<Key> ORDER =
            Comparator.comparingInt(Key::day).thenComparingLong(Key::adId).thenComparingInt(Key::reason);

    private record Key(int day, long adId, int reason) {}

    private PriorChanges() {}

    public static PriorChangeList read(View view, BillingCalendar calendar, ReadPriorChanges request) {
        long[] cursor = CURSORS.decode(request.page());
        Key first = new Key((int) cursor[0], cursor[1], (int) cursor[2]);
        int limit = request.page().limit();
        List<SortedRun> runs = view.runs(run -> run.mayBill(request.period()));
        int oldestDay = runs.stream()
                .mapToInt(run -> calendar.periodOf(run.summary().firstMinute() * Row.MINUTE_MS))
                .min()
                .orElse(request.period());
        NavigableMap<Key, Sum> sums = new TreeMap<>(ORDER);
        for (int day = Math.max(oldestDay, first.day()); day < request.period() && sums.size() <= limit; day++) {
            Selection selection =
                    Selection.of(request.advertiserId(), null, TimeRange.ofPeriod(calendar, day), view.lastPublish());
            Key from = day == first.day() ? first : new Key(day, 0, 0);
            runs.stream()
                    .filter(run -> selection.mayBeIn(run.summary()))
                    .forEach(run -> addLowest(run.entries(), selection, request, from, sums));
        }
        Key next = sums.size() > limit ? sums.pollLastEntry().getKey() : null;
        List<PriorChange> changes = new ArrayList<>();
        sums.forEach((key, sum) ->
                changes.add(new PriorChange(key.day(), key.adId(), Reason.ofCode(key.reason()), sum.amounts())));
        return new PriorChangeList(
                changes, next == null ? null : CURSORS.encode(next.day(), next.adId(), next.reason()));
    }

    /** Adds one day of one run from a key on, and keeps one key more than the page takes. */
    private static void addLowest(
            RowCursor entries, Selection day, ReadPriorChanges request, Key from, NavigableMap<Key, Sum> sums) {
        int kept = request.page().limit() + 1;
        while (day.find(entries)) {
            Row entry = entries.row();
            Key key = new Key(from.day(), entry.adId, entry.reason);
            if (entry.adId < from.adId()) {
                entries.seek(entry.advertiserId, entry.hour, from.adId(), 0);
            } else if (sums.size() == kept
                    && sums.lastKey().day() == from.day()
                    && entry.adId > sums.lastKey().adId()) {
                entries.seek(entry.advertiserId, entry.hour + 1, from.adId(), 0);
            } else {
                if (entry.period == request.period() && ORDER.compare(key, from) >= 0) {
                    sums.computeIfAbsent(key, _ -> new Sum()).add(entry);
                }
                if (sums.size() > kept) {
                    sums.pollLastEntry();
                }
                entries.next();
            }
        }
    }
}
