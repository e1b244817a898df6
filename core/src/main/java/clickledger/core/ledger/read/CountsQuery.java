package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.Step;
import clickledger.core.ledger.CountReads.Window;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Run;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Counts by minute, hour or day. */
public final class CountsQuery {
    private static final LedgerCursors CURSORS = new LedgerCursors("counts", 1);
    private static final long HOUR_MS = Row.HOUR_MINUTES * Row.MINUTE_MS;

    private CountsQuery() {}

    public static Counts read(View view, BillingCalendar calendar, ReadCounts request) {
        int resumeMinute = (int) CURSORS.decode(request.page())[0];
        View.Moment moment = view.moment(request.asOfMs());
        Selection selection = Selection.of(request.advertiserId(), request.adId(), request.range(), moment.publish())
                .from(resumeMinute);
        Int2ObjectMap<Sum> byMinute = new Int2ObjectOpenHashMap<>();
        for (Run run : view.runs(selection::mayBeIn)) {
            run.sum(
                    selection,
                    Run.Grouping.BY_MINUTE,
                    row -> byMinute.computeIfAbsent(row.minute, _ -> new Sum()).add(row));
        }
        int[] minutes = byMinute.keySet().toIntArray();
        Arrays.sort(minutes);

        List<Window> windows = new ArrayList<>();
        int next = 0;
        while (next < minutes.length && windows.size() < request.page().limit()) {
            long startMs = stepStartMs(calendar, request.step(), minutes[next]);
            Sum sum = byMinute.get(minutes[next++]);
            while (next < minutes.length && stepStartMs(calendar, request.step(), minutes[next]) == startMs) {
                sum.add(byMinute.get(minutes[next++]));
            }
            long watermarkMs = view.runOf(sum.publish).watermarkMs(sum.publish);
            windows.add(
                    new Window(startMs, sum.amounts(), sum.entries, watermarkMs, sum.reason != Reason.ON_TIME.code()));
        }
        return new Counts(moment.watermarkMs(), windows, next < minutes.length ? CURSORS.encode(minutes[next]) : null);
    }

    private static long stepStartMs(BillingCalendar calendar, Step step, int minute) {
        long timeMs = minute * Row.MINUTE_MS;
        return switch (step) {
            case MINUTE -> timeMs;
            case HOUR -> timeMs - Math.floorMod(timeMs + calendar.offsetMs(timeMs), HOUR_MS);
            case DAY -> calendar.startMs(calendar.periodOf(timeMs));
        };
    }
}
