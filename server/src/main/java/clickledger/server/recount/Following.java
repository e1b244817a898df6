package clickledger.server.recount;

import static java.util.concurrent.TimeUnit.SECONDS;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.model.BillingCalendar;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.sealing.Recounting;
import clickledger.core.sealing.Recounting.Prepare;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides when a quick recount takes its next slice. Large slices cost less, and small ones leave less for the cut. So it waits for a
 * full one, or until the stamps that wait span as much time as is left. While the cores are busy a full one waits too, so that a peak of
 * clicks need not share them with its own recount. Safe for any thread.
 */
final class Following {
    /** @param isQuick or else it has had to go on by the SQL alone */
    record Reached(int period, long throughMs, boolean isQuick) {}

    /** Fewer take no time at the cut. */
    private static final long LEAST_ROWS = 100_000;

    /** The void of an old click costs as much as so many attempts. */
    private static final int ROWS_A_VERDICT = 50;

    /** A slice by the SQL costs a third of the whole, so it takes two or three in all. */
    private static final int SQL_PATIENCE = 16;

    /** On busy cores it falls behind by at most this part of the time that is left, so it needs only that much more speed than the clicks have. */
    private static final int BUSY_PATIENCE = 8;

    private static final long MANIFEST_TIMEOUT_S = 60;

    /** The next try begins from nothing, and a damaged file takes time to repair. */
    private static final long PAUSE_AFTER_FAILURE_S = 60;

    private final BillingCalendar calendar;
    private final LocalArchives archives;
    private final long rowsASlice;
    private final BooleanSupplier coresAreQuiet;
    private final Function<Prepare, CompletableFuture<Reached>> slice;
    private final Map<ShardId, Reached> reached = new ConcurrentHashMap<>();
    private final Set<ShardId> busy = ConcurrentHashMap.newKeySet();

    Following(
            BillingCalendar calendar,
            LocalArchives archives,
            long rowsASlice,
            BooleanSupplier coresAreQuiet,
            Function<Prepare, CompletableFuture<Reached>> slice) {
        this.calendar = calendar;
        this.archives = archives;
        this.rowsASlice = rowsASlice;
        this.coresAreQuiet = coresAreQuiet;
        this.slice = slice;
    }

    /** Does nothing while the shard's last slice runs. */
    void goOn(Prepare request) {
        ShardId shard = request.shard();
        if (!busy.add(shard)) {
            return;
        }
        Reached last = reached.get(shard);
        Reached from = last != null && last.period() == request.period()
                ? last
                : new Reached(request.period(), calendar.startMs(request.period()), true);
        CompletableFuture<Reached> step = CompletableFuture.completedFuture(
                        new ReadManifest(from.throughMs(), calendar.cutMs(from.period())))
                .thenCompose(read -> read.allPages(page -> archives.manifest(shard, page)))
                .orTimeout(MANIFEST_TIMEOUT_S, SECONDS)
                .thenCompose(manifest ->
                        isDue(from, manifest) ? slice.apply(request) : CompletableFuture.completedFuture(from));
        Futures.whenDone(step, (now, failure) -> {
            if (failure == null) {
                reached.put(shard, now);
            } else if (String.valueOf(Refusal.of(failure).getMessage()).startsWith(Recounting.FAILED)) {
                CompletableFuture.delayedExecutor(PAUSE_AFTER_FAILURE_S, SECONDS, Runnable::run)
                        .execute(() -> busy.remove(shard));
                return;
            }
            busy.remove(shard);
        });
    }

    /** The shard's quick recount has been thrown away. */
    void startOver(ShardId shard) {
        reached.remove(shard);
    }

    private boolean isDue(Reached from, ArchiveManifest manifest) {
        long cutMs = calendar.cutMs(from.period());
        long heldThroughMs = Math.min(cutMs, ManifestWindow.heldThroughMs(manifest));
        List<ArchivedSegment> waiting = manifest.segments().stream()
                .filter(segment -> segment.firstStampMs() < heldThroughMs)
                .toList();
        long rows = waiting.stream()
                .mapToLong(segment -> segment.endPosition() - segment.firstPosition())
                .sum();
        long verdicts = waiting.stream()
                .flatMap(segment -> Stream.ofNullable(segment.verdicts()))
                .mapToLong(ArchiveFile::rows)
                .sum();
        if (heldThroughMs <= from.throughMs() || rows + ROWS_A_VERDICT * verdicts < Math.min(LEAST_ROWS, rowsASlice)) {
            return false;
        }
        long spanMs =
                heldThroughMs - Math.max(from.throughMs(), waiting.getFirst().firstStampMs());
        long leftMs = cutMs - heldThroughMs;
        if (!from.isQuick()) {
            return spanMs >= SQL_PATIENCE * leftMs;
        }
        return spanMs >= leftMs
                || (rows >= rowsASlice && (coresAreQuiet.getAsBoolean() || BUSY_PATIENCE * spanMs >= leftMs));
    }
}
