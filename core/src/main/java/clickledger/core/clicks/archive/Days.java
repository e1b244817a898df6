package clickledger.core.clicks.archive;

import clickledger.core.clicks.archive.ArchiveState.Day;
import clickledger.core.io.FileStore;
import clickledger.core.model.BillingCalendar;
import java.util.List;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * The manifest of the days that are over, one file a day, so that neither memory nor checkpoints grow by segment. This
 * replica holds every file of these days. Any thread may read.
 */
final class Days {
    /** As far back as verdicts and recounts reach. */
    private static final int CACHED_DAYS = 64;

    private final FileStore store;
    private final BillingCalendar calendar;
    private final ConcurrentSkipListMap<Integer, List<ArchivedSegment>> cache = new ConcurrentSkipListMap<>();
    private volatile List<Day> days;

    Days(FileStore store, BillingCalendar calendar, List<Day> saved) {
        this.store = store;
        this.calendar = calendar;
        days = List.copyOf(saved);
    }

    List<Day> all() {
        return days;
    }

    long endSegment() {
        List<Day> known = days;
        return known.isEmpty() ? 0 : known.getLast().endSegment();
    }

    /** On the loop only. */
    synchronized void add(Day next) {
        days = Stream.concat(days.stream(), Stream.of(next)).toList();
    }

    /** On the loop only. See {@link DropInherited}. */
    synchronized void dropThrough(int period) {
        days = ArchiveState.after(period, days);
    }

    /** A segment before {@link #endSegment}. It may read a file. */
    ArchivedSegment segment(long number) {
        List<ArchivedSegment> segments = segments(dayOf(number));
        return segments.get((int) (number - segments.getFirst().number()));
    }

    /** Of a segment before {@link #endSegment}. The search begins at the end, where nearly all that are asked for lie. */
    Day dayOf(long number) {
        List<Day> known = days;
        int day = known.size() - 1;
        while (day > 0 && known.get(day - 1).endSegment() > number) {
            day--;
        }
        return known.get(day);
    }

    /** The segments of those of the given days that may overlap the range. It reads files as the stream reaches them. */
    Stream<ArchivedSegment> near(ReadManifest range, List<Day> among) {
        return among.stream()
                .filter(day -> day.endSegment() > range.fromSegment()
                        && calendar.cutMs(day.period()) > range.fromMs()
                        && calendar.cutMs(day.period() - 1) < range.toMs())
                .flatMap(day -> segments(day).stream());
    }

    List<ArchivedSegment> segments(Day day) {
        List<ArchivedSegment> segments = cache.computeIfAbsent(day.period(), _ -> day.read(store));
        if (cache.size() > CACHED_DAYS) {
            // The day that was just read stays, since a reader of old days asks for each many times.
            cache.keySet().stream()
                    .filter(period -> period != day.period())
                    .findFirst()
                    .ifPresent(cache::remove);
        }
        return segments;
    }
}
