package clickledger.core.ledger.read;

import clickledger.core.ledger.CountReads.Counts;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.ledger.CountReads.Window;
import clickledger.core.ledger.Reason;
import clickledger.core.ledger.store.Row;
import clickledger.core.ledger.store.Selection;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.ledger.store.Sum;
import clickledger.core.model.BillingCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Counts by minute, hour, day or month. It reads the range a piece at a time, and stops once the page is full. A piece
 * of many runs is left to the caller as {@link #shares}, to run side by side. Otherwise it is for one thread at a time.
 */
public final class CountsQuery {
    private static final LedgerCursors CURSORS = new LedgerCursors("counts", 1);
    private static final int DAY_MINUTES = 24 * Row.HOUR_MINUTES;

    /** Pieces double up to this, so that a sparse advertiser's years are few of them. */
    private static final int MAX_PIECE_MINUTES = 32 * DAY_MINUTES;

    /** Fewer are summed sooner than other threads could take them over. */
    private static final int MAX_UNSHARED_RUNS = 128;

    /** As many reads as one caller may run at a time. */
    private static final int SHARES = 4;

    private final View view;
    private final CalendarSteps steps;
    private final int limit;
    private final View.Moment moment;
    private final Selection selection;
    private final List<SortedRun> runs;
    private final int endMinute;
    private final SortedMap<Long, Bar> found = new TreeMap<>();
    private int fromMinute;
    private int pieceMinutes = DAY_MINUTES;
    private List<Share> shares = List.of();
    private @Nullable Counts page;

    private static final class Bar {
        final long startMs;
        final Sum sum = new Sum();

        Bar(long startMs) {
            this.startMs = startMs;
        }
    }

    public CountsQuery(View view, BillingCalendar calendar, ReadCounts request) {
        this.view = view;
        int resumeMinute = (int) CURSORS.decode(request.page())[0];
        steps = new CalendarSteps(request.step(), Objects.requireNonNullElse(request.zone(), calendar));
        limit = request.page().limit();
        moment = view.moment(request.asOfMs());
        selection = Selection.of(request.advertiserId(), request.adId(), request.range(), moment.publish())
                .from(resumeMinute);
        runs = view.runs(selection::mayBeIn);
        fromMinute = Math.max(
                selection.fromMinute(),
                runs.stream().mapToInt(run -> run.summary().firstMinute()).min().orElse(0));
        endMinute = Math.min(
                selection.endMinute(),
                runs.stream()
                        .mapToInt(run -> run.summary().lastMinute() + 1)
                        .max()
                        .orElse(0));
    }

    /** Reads on until it has the {@link #page}, or else new {@link #shares}. The earlier shares must have run. */
    public CountsQuery advance() {
        shares.forEach(this::take);
        shares = List.of();
        while (fromMinute < endMinute && found.size() <= limit) {
            Selection piece = nextPiece();
            List<SortedRun> within =
                    runs.stream().filter(run -> piece.mayBeIn(run.summary())).toList();
            if (within.size() > MAX_UNSHARED_RUNS) {
                shares = within.stream()
                        .gather(Gatherers.windowFixed(Math.ceilDiv(within.size(), SHARES)))
                        .map(some -> new Share(piece, some))
                        .toList();
                return this;
            }
            take(new Share(piece, within).call());
        }
        List<Bar> bars = List.copyOf(found.values());
        // By the next page, late clicks may have come for any minute after the last bar shown.
        page = new Counts(
                moment.watermarkMs(),
                bars.stream().limit(limit).map(this::windowOf).toList(),
                bars.size() > limit ? CURSORS.encode(steps.endMinute(bars.get(limit - 1).startMs)) : null);
        return this;
    }

    public List<Callable<?>> shares() {
        return List.copyOf(shares);
    }

    public @Nullable Counts page() {
        return page;
    }

    /** No piece is too short to fill the page, so a run is seldom sought twice. */
    private Selection nextPiece() {
        int stepMinutes = switch (steps.step()) {
            case MINUTE -> 1;
            case HOUR -> Row.HOUR_MINUTES;
            case DAY -> DAY_MINUTES;
            case MONTH -> 31 * DAY_MINUTES;
        };
        long minutes = Math.max(pieceMinutes, (limit + 1L - found.size()) * stepMinutes);
        Selection piece = selection.between(fromMinute, (int) Math.min(endMinute, fromMinute + minutes));
        fromMinute = piece.endMinute();
        pieceMinutes = Math.min(2 * pieceMinutes, MAX_PIECE_MINUTES);
        return piece;
    }

    private void take(Share summed) {
        for (Bar part : summed.byStart.values()) {
            Bar bar = found.putIfAbsent(part.startMs, part);
            if (bar != null) {
                bar.sum.add(part.sum);
            }
        }
    }

    /** Sums some runs' rows into their steps as they come, since a step of a day has up to 1,440 of them in each run. */
    private final class Share implements Callable<Share> {
        private final Selection piece;
        private final List<SortedRun> own;
        private final Map<Long, Bar> byStart = new HashMap<>();
        private @Nullable Bar latest;

        /** The minutes that are known to belong to {@link #latest}. */
        private int latestFrom;

        private int latestEnd;

        Share(Selection piece, List<SortedRun> own) {
            this.piece = piece;
            this.own = own;
        }

        @Override
        public Share call() {
            own.forEach(run -> run.sum(piece, SortedRun.Grouping.BY_MINUTE, this::add));
            return this;
        }

        private void add(Row row) {
            Bar bar = latest;
            if (bar == null || row.minute < latestFrom || row.minute >= latestEnd) {
                long startMs = steps.startMs(row.minute);
                if (bar == null || bar.startMs != startMs) {
                    bar = byStart.computeIfAbsent(startMs, Bar::new);
                }
                latest = bar;
                int hourEnd = (row.hour + 1) * Row.HOUR_MINUTES;
                latestFrom = row.minute;
                latestEnd = steps.startMs(hourEnd - 1) == startMs ? hourEnd : row.minute + 1;
            }
            bar.sum.add(row);
        }
    }

    private Window windowOf(Bar bar) {
        Sum sum = bar.sum;
        long watermarkMs = view.runOf(sum.publish).watermarkMs(sum.publish);
        return new Window(bar.startMs, sum.amounts(), sum.entries, watermarkMs, sum.reason != Reason.ON_TIME.code());
    }
}
