package clickledger.core.clicks.archive;

import clickledger.core.io.FileRef;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.ReplicaContext;
import java.util.List;
import java.util.function.LongSupplier;

/** Moves a day's segments from memory to {@link Days}, once they are all listed and this replica holds them. */
final class DayCloser {
    private final ReplicaContext context;
    private final Catalog catalog;
    private final LocalCopies copies;
    private final RecountEvidence carried;
    private final LongSupplier archivedThroughMs;
    private boolean writing;

    DayCloser(
            ReplicaContext context,
            Catalog catalog,
            LocalCopies copies,
            RecountEvidence carried,
            LongSupplier archivedThroughMs) {
        this.context = context;
        this.catalog = catalog;
        this.copies = copies;
        this.carried = carried;
        this.archivedThroughMs = archivedThroughMs;
    }

    /** The day's part is on this disk. */
    void close(ArchiveState.Day day) {
        catalog.close(day);
        copies.forgetClosedDays();
        carried.forgetBefore(day.endSegment());
    }

    void closeIfDue() {
        List<ArchivedSegment> recent = catalog.recent();
        if (writing || recent.isEmpty()) {
            return;
        }
        BillingCalendar calendar = context.spec().calendar();
        int period = calendar.firstUncutPeriod(recent.getFirst().firstStampMs());
        long cutMs = calendar.cutMs(period);
        if (archivedThroughMs.getAsLong() < cutMs) {
            return;
        }
        List<ArchivedSegment> segments = recent.stream()
                .takeWhile(segment -> segment.firstStampMs() < cutMs)
                .toList();
        List<FileRef> carriedFiles = carried.before(segments.getLast().number() + 1);
        if (segments.stream().allMatch(segment -> copies.holdsListed(segment.number()))
                && carried.holds(carriedFiles)) {
            writing = true;
            context.loop()
                    .orStop(context.loop()
                            .background(() -> ArchiveState.Day.write(context.files(), period, segments, carriedFiles))
                            .thenAccept(day -> {
                                close(day);
                                writing = false;
                                closeIfDue();
                            }));
        }
    }
}
