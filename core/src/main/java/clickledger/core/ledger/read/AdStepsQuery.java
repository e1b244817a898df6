package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.AdStep;
import clickledger.core.ledger.CountReads.AdSteps;
import clickledger.core.ledger.CountReads.AdTotal;
import clickledger.core.ledger.CountReads.ReadAdSteps;
import clickledger.core.ledger.store.AdCursor;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.RowCursor;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.model.BillingCalendar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/** One page of an advertiser's ads by step. It reads about as many ads as it shows from each hour, and passes over empty steps. */
public final class AdStepsQuery {
    /** The publish and its watermark, and then the minute and ad of the page's first row. */
    private static final LedgerCursors CURSORS = new LedgerCursors("ads by step", 4);

    /** A run has nothing more to give before this minute. */
    private record Unread(SortedRun run, int minute) {}

    private AdStepsQuery() {}

    public static AdSteps read(View view, BillingCalendar calendar, ReadAdSteps request) {
        long[] cursor = CURSORS.decode(request.page(), 1);
        LedgerCursors.Fixed fixed = CURSORS.fix(
                view,
                request.page(),
                request.asOfMs(),
                publish -> Selection.of(request.advertiserId(), null, request.range(), publish));
        CalendarSteps steps = new CalendarSteps(request.step(), Objects.requireNonNullElse(request.zone(), calendar));
        Selection rest = fixed.selection().from((int) cursor[2]);
        Queue<Unread> unread = new PriorityQueue<>(Comparator.comparingInt(Unread::minute));
        for (SortedRun run : view.runs(rest::mayBeIn)) {
            unread.add(new Unread(run, Math.max(rest.fromMinute(), run.summary().firstMinute())));
        }
        int limit = request.page().limit();
        List<AdStep> found = new ArrayList<>();
        while (!unread.isEmpty() && unread.element().minute() < rest.endMinute()) {
            int minute = unread.element().minute();
            long startMs = steps.startMs(minute);
            Selection step = rest.between(minute, Math.min(rest.endMinute(), steps.endMinute(startMs)));
            long fromAdId = startMs <= cursor[2] * Row.MINUTE_MS ? cursor[3] : 0;
            for (AdCursor ads = AdCursor.over(take(unread, step), step, fromAdId, limit + 1 - found.size());
                    ads.next(); ) {
                Row ad = ads.sum();
                if (found.size() == limit) {
                    String next = CURSORS.encodeMarked(
                            fixed.digest(), rest.throughPublish(), fixed.watermarkMs(), minute, ad.adId);
                    return new AdSteps(fixed.watermarkMs(), found, next);
                }
                found.add(new AdStep(startMs, new AdTotal(ad.adId, ad.amounts())));
            }
        }
        return new AdSteps(fixed.watermarkMs(), found, null);
    }

    /** The runs that may hold some of the step. Each then waits for the next hour in which it has the advertiser. */
    private static List<SortedRun> take(Queue<Unread> unread, Selection step) {
        List<SortedRun> runs = new ArrayList<>();
        int end = step.endMinute();
        while (!unread.isEmpty() && unread.element().minute() < end) {
            SortedRun run = unread.remove().run();
            runs.add(run);
            RowCursor entries = run.entries();
            if (run.summary().lastMinute() >= end
                    && entries.seek(step.advertiserId(), Row.hourOf(end), 0, 0)
                    && entries.row().advertiserId == step.advertiserId()) {
                unread.add(new Unread(run, Math.max(end, entries.row().hour * Row.HOUR_MINUTES)));
            }
        }
        return runs;
    }
}
