package clickledger.core.ledger.read;

import clickledger.core.ledger.InvoiceReads.PriorChange;
import clickledger.core.ledger.InvoiceReads.PriorChangeList;
import clickledger.core.ledger.InvoiceReads.ReadPriorChanges;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.store.AdTotals;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An invoice's prior-period lines, taken apart by reason. They are summed from the entries, which are few. */
public final class PriorChanges {
    private static final LedgerCursors CURSORS = new LedgerCursors("prior-period changes", 1);

    private PriorChanges() {}

    public static PriorChangeList read(View view, BillingCalendar calendar, ReadPriorChanges request) {
        long skip = CURSORS.decode(request.page())[0];
        TimeRange earlier = new TimeRange(0, calendar.startMs(request.period()));
        Selection selection = Selection.of(request.advertiserId(), null, earlier, view.lastPublish());
        Map<Integer, Map<Reason, AdTotals>> byDay = new TreeMap<>();
        RowCursor entries = view.entries(run -> run.mayBill(request.period()) && selection.mayBeIn(run));
        for (; selection.find(entries); entries.next()) {
            Row entry = entries.row();
            if (entry.period == request.period()) {
                byDay.computeIfAbsent(calendar.periodOf(entry.windowStartMs()), _ -> new EnumMap<>(Reason.class))
                        .computeIfAbsent(Reason.ofCode(entry.reason), _ -> new AdTotals())
                        .add(entry);
            }
        }
        List<PriorChange> all = new ArrayList<>();
        byDay.forEach((day, byReason) -> byReason.forEach((reason, totals) -> {
            totals.settle();
            for (int ad = 0; ad < totals.size(); ad++) {
                all.add(new PriorChange(
                        day, totals.adId(ad), reason, totals.sum(ad).amounts()));
            }
        }));
        List<PriorChange> page =
                all.stream().skip(skip).limit(request.page().limit()).toList();
        long given = skip + page.size();
        return new PriorChangeList(page, given < all.size() ? CURSORS.encode(given) : null);
    }
}
