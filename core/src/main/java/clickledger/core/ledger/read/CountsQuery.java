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
import java.util.function.IntToLongFunction;

/** Counts by minute, hour or day. It reads the range a piece at a time, and stops once the page is full. */
public final class CountsQuery {
    private static final LedgerCursors CURSORS = new LedgerCursors("counts", 1);
    private static final long HOUR_MS = Row.HOUR_MINUTES * Row.MINUTE_MS;
    private static final int DAY_MINUTES = 24 * Row.HOUR_MINUTES;

    /** Pieces double up to this, so that a sparse advertiser's years are few of them. */
    private static final int MAX_PIECE_MINUTES = 32 * DAY_MINUTES;

    private record Bar(long startMs, int firstMinute, Sum sum) {}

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

        List<Bar> bars = new ArrayList<>();
        for (int minutes = DAY_MINUTES;
                from < end && bars.size() <= limit;
                minutes = Math.min(2 * minutes, MAX_PIECE_MINUTES)) {
            int pieceEnd = Math.min(end, from + minutes);
            addPiece(
                    runs,
                    selection.between(from, pieceEnd),
                    minute -> stepStartMs(calendar, request.step(), minute),
                    bars);
            from = pieceEnd;
        }
        return new Counts(
                moment.watermarkMs(),
                bars.stream().limit(limit).map(bar -> windowOf(view, bar)).toList(),
                bars.size() > limit ? CURSORS.encode(bars.get(limit).firstMinute()) : null);
    }

    private static void addPiece(List<Run> runs, Selection piece, IntToLongFunction startMsOf, List<Bar> bars) {
        Int2ObjectMap<Sum> byMinute = new Int2ObjectOpenHashMap<>();
        for (Run run : runs) {
            if (piece.mayBeIn(run.summary())) {
                run.sum(
                        piece,
                        Run.Grouping.BY_MINUTE,
                        row -> byMinute.computeIfAbsent(row.minute, _ -> new Sum())
                                .add(row));
            }
        }
        int[] minutes = byMinute.keySet().toIntArray();
        Arrays.sort(minutes);
        for (int minute : minutes) {
            long startMs = startMsOf.applyAsLong(minute);
            if (bars.isEmpty() || bars.getLast().startMs() != startMs) {
                bars.add(new Bar(startMs, minute, byMinute.get(minute)));
            } else {
                bars.getLast().sum().add(byMinute.get(minute));
            }
        }
    }

    private static Window windowOf(View view, Bar bar) {
        Sum sum = bar.sum();
        long watermarkMs = view.runOf(sum.publish).watermarkMs(sum.publish);
        return new Window(bar.startMs(), sum.amounts(), sum.entries, watermarkMs, sum.reason != Reason.ON_TIME.code());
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
