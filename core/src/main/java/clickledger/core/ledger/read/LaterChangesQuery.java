package clickledger.core.ledger.read;

import clickledger.core.ledger.PeriodReads.LaterChange;
import clickledger.core.ledger.PeriodReads.LaterChanges;
import clickledger.core.ledger.PeriodReads.ReadLaterChanges;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.TimeRange;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Takes an advertiser's day apart into what its own period bills, and what later ones do. */
public final class LaterChangesQuery {
    private record Key(int period, int reason) {}

    private final Sum billed = new Sum();
    private final Map<Key, Sum> later =
            new TreeMap<>(Comparator.comparingInt(Key::period).thenComparingInt(Key::reason));
    private final int day;
    private final Selection windows;

    private LaterChangesQuery(int day, Selection windows) {
        this.day = day;
        this.windows = windows;
    }

    public static LaterChanges read(View view, BillingCalendar calendar, ReadLaterChanges request) {
        Selection windows = Selection.of(
                request.advertiserId(),
                request.adId(),
                TimeRange.ofPeriod(calendar, request.day()),
                view.lastPublish());
        LaterChangesQuery query = new LaterChangesQuery(request.day(), windows);
        for (SortedRun run : view.runs(windows::mayBeIn)) {
            query.addRun(run.summary(), new BilledRows(run, calendar, view.lastPublish()));
        }
        List<LaterChange> changes = new ArrayList<>();
        query.later.forEach(
                (key, sum) -> changes.add(new LaterChange(key.period(), Reason.ofCode(key.reason()), sum.amounts())));
        return new LaterChanges(view.watermarkMs(), query.billed.amounts(), changes);
    }

    private void addRun(RunSummary run, BilledRows rows) {
        for (int hour = windows.firstHour(); rows.seek(windows.advertiserId(), hour); hour++) {
            hour = rows.hour();
            if (rows.advertiserId() != windows.advertiserId() || hour > windows.lastHour()) {
                return;
            }
            boolean isWhole = windows.hasWholeHour(run, hour);
            rows.readHour(windows.adId(), isWhole ? day : Integer.MIN_VALUE, (row, period) -> {
                if (isWhole || windows.hasMinute(row.minute)) {
                    sumOf(period, row.reason).add(row);
                }
            });
        }
    }

    private Sum sumOf(int period, int reason) {
        return period <= day ? billed : later.computeIfAbsent(new Key(period, reason), _ -> new Sum());
    }
}
