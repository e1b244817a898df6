package clickledger.core.clicks.archive;

import clickledger.core.clicks.ids.ArchivedRows;
import clickledger.core.clicks.ids.RawSegment;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.MemoryFileStore;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The listed segments that a stopped replica has on its disk, less those with a file that is known to be lost. It reads a
 * day's manifest only when it is asked about that day.
 */
public final class SoundCopies implements ArchivedRows {
    private final FileStore store;
    private final ArchiveFormat format;
    private final BillingCalendar calendar;
    private final Days days;
    private final List<ArchivedSegment> recent;
    private final Set<FileRef> lost;
    private final Map<Long, ArchivedSegment> kept = new HashMap<>();
    private final FileStore keptFiles = new MemoryFileStore();

    public SoundCopies(
            FileStore store, ArchiveFormat format, BillingCalendar calendar, ArchiveState state, List<FileRef> lost) {
        this.store = store;
        this.format = format;
        this.calendar = calendar;
        this.lost = Set.copyOf(lost);
        days = new Days(store, calendar, state.days());
        recent = state.listed();
    }

    /** The last segment that ends before the stamp, sound or not, among those whose lines are not lost too. */
    public Optional<ArchivedSegment> lastBefore(long stampMs) {
        Stream<List<ArchivedSegment>> earlier = days.all().reversed().stream()
                .filter(day -> calendar.cutMs(day.period() - 1) < stampMs)
                .map(this::linesOf);
        return Stream.concat(Stream.of(recent), earlier)
                .flatMap(lines -> lines.reversed().stream())
                .filter(segment -> segment.lastStampMs() < stampMs)
                .findFirst();
    }

    @Override
    public boolean holds(long segment) {
        return kept.containsKey(segment) || held(segment) != null;
    }

    /** In memory, and under any shard's name, since no manifest will list these files. */
    @Override
    public void keep(RawSegment segment) {
        kept.put(segment.info().number(), format.write(keptFiles, ShardId.click(0), segment, null));
    }

    @Override
    public Reader open(long number) {
        return format.open(kept.containsKey(number) ? keptFiles : store, get(number));
    }

    public long firstStampMs(long segment) {
        return get(segment).firstStampMs();
    }

    private ArchivedSegment get(long number) {
        ArchivedSegment segment = kept.containsKey(number) ? kept.get(number) : held(number);
        if (segment == null) {
            throw new DamagedFileException("archive segment " + number, "it is not on this replica");
        }
        return segment;
    }

    private @Nullable ArchivedSegment held(long number) {
        List<ArchivedSegment> lines = number < days.endSegment() ? linesOf(days.dayOf(number)) : recent;
        return lines.stream()
                .filter(segment -> segment.number() == number
                        && segment.files().stream().map(ArchiveFile::ref).allMatch(this::isSound))
                .findFirst()
                .orElse(null);
    }

    private List<ArchivedSegment> linesOf(ArchiveState.Day day) {
        return isSound(day.part()) ? days.segments(day) : List.of();
    }

    private boolean isSound(FileRef file) {
        return !lost.contains(file) && store.exists(file.name());
    }
}
