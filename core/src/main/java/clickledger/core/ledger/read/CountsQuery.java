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
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Counts by minute, hour or day. It reads the range a piece at a time, and stops once the page is full. */
public final class CountsQuery {
    private static final LedgerCursors CURSORS = new LedgerCursors("counts", 1);
    private static final long HOUR_MS = Row.HOUR_MINUTES * Row.MINUTE_MS;
    private static final int DAY_MINUTES = 24 * Row.HOUR_MINUTES;

    /** Pieces double up to this, so that a sparse advertiser's years are few of them. */
    private static final int MAX_PIECE_MINUTES = 32 * DAY_MINUTES;

    private static final class Bar {
        final long startMs;
        final Sum sum = new Sum();
        int firstMinute = Integer.MAX_VALUE;

        Bar(long startMs) {
            this.startMs = startMs;
        }
    }

    private CountsQuery() {}

    public static Counts read(View view, BillingCalendar calendar, ReadCounts request) {
        int resumeMinute = (int) CURSORS.decode(request.page())[0];
        int limit = request.page().limit();
        View.Moment moment = view.moment(request.asOfMs());
        Selection selection = Selection.of(request.advertiserId(), request.adId(), request.range(), moment.publish())
                .from(resumeMinute);
        List<Run> runs = view.runs(selection::mayBeIn);
        int from = Math.max(
                selection.fromMinute(),
                runs.stream().mapToInt(run -> run.summary().firstMinute()).min().orElse(0));
        int end = Math.min(
                selection.endMinute(),
                runs.stream()
                        .mapToInt(run -> run.summary().lastMinute() + 1)
                        .max()
                        .orElse(0));

        Bars found = new Bars(minute -> stepStartMs(calendar, request.step(), minute));
        for (int minutes = DAY_MINUTES;
                from < end && found.byStart.size() <= limit;
                minutes = Math.min(2 * minutes, MAX_PIECE_MINUTES)) {
            int pieceEnd = Math.min(end, from + minutes);
            Selection piece = selection.between(from, pieceEnd);
            for (Run run : runs) {
                if (piece.mayBeIn(run.summary())) {
                    run.sum(piece, Run.Grouping.BY_MINUTE, found::add);
                }
            }
            from = pieceEnd;
        }
        List<Bar> bars = List.copyOf(found.byStart.values());
        return new Counts(
                moment.watermarkMs(),
                bars.stream().limit(limit).map(bar -> windowOf(view, bar)).toList(),
                bars.size() > limit ? CURSORS.encode(bars.get(limit).firstMinute) : null);
    }

    /** Sums rows into their steps as they come, since a step of a day has up to 1,440 of them in each run. */
    private static final class Bars {
        private final IntToLongFunction startMsOf;
        private final SortedMap<Long, Bar> byStart = new TreeMap<>();
        private @Nullable Bar latest;

        /** The minutes that are known to belong to {@link #latest}. */
        private int fromMinute;

        private int endMinute;

        Bars(IntToLongFunction startMsOf) {
            this.startMsOf = startMsOf;
        }

        void add(Row row) {
            Bar bar = latest;
            if (bar == null || row.minute < fromMinute || row.minute >= endMinute) {
                long startMs = startMsOf.applyAsLong(row.minute);
                bar = byStart.computeIfAbsent(startMs, Bar::new);
                latest = bar;
                int hourEnd = (row.hour + 1) * Row.HOUR_MINUTES;
                fromMinute = row.minute;
                endMinute = startMsOf.applyAsLong(hourEnd - 1) == startMs ? hourEnd : row.minute + 1;
                bar.firstMinute = Math.min(bar.firstMinute, row.minute);
            }
            bar.sum.add(row);
        }
    }

    private static Window windowOf(View view, Bar bar) {
        Sum sum = bar.sum;
        long watermarkMs = view.runOf(sum.publish).watermarkMs(sum.publish);
        return new Window(bar.startMs, sum.amounts(), sum.entries, watermarkMs, sum.reason != Reason.ON_TIME.code());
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
