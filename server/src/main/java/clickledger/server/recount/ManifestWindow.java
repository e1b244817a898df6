package clickledger.server.recount;

import static clickledger.core.model.BillingCalendar.DAY_MS;

import clickledger.core.clicks.archive.ArchiveFile;
import clickledger.core.clicks.archive.ArchiveManifest;
import clickledger.core.clicks.archive.ArchivedSegment;
import clickledger.core.clicks.archive.ReadManifest;
import clickledger.core.clicks.archive.RowsDigest;
import clickledger.core.model.Ancestry;
import clickledger.core.model.ClusterSpec;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.recount.SegmentFiles;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The end of a shard's manifest, up to one period's cut. It reaches back only as far as the recount asks, so its size
 * doesn't follow the cluster's age. Its calls block.
 */
final class ManifestWindow {
    /** Duplicates and waiting verdicts reach back this far on any day. */
    private static final long USUAL_REACH_MS = 3 * DAY_MS;

    private static final long READ_TIMEOUT_S = 60;
    private static final long PAUSE_NS = 200_000_000;
    private static final int MAX_TRIES = 100;

    private final LocalArchives archives;
    private final ShardId shard;
    private final long clusterStartMs;
    private final long cutMs;
    private long fromMs;
    private Ancestry ancestry;
    private List<SegmentFiles> segments = List.of();

    ManifestWindow(LocalArchives archives, ShardId shard, ClusterSpec spec, int period) {
        this.archives = archives;
        this.shard = shard;
        ancestry = new Ancestry(shard, List.of());
        clusterStartMs = spec.createdAtMs();
        cutMs = spec.calendar().cutMs(period);
        fromMs = spec.calendar().startMs(period) - USUAL_REACH_MS;
    }

    /** Reads the window again, and returns the stamp up to which this replica holds the archive without a gap. */
    long refresh() {
        return heldThroughMs(read());
    }

    static long heldThroughMs(ArchiveManifest manifest) {
        return manifest.segments().stream()
                .filter(segment -> manifest.missing().contains(segment.number()))
                .mapToLong(ArchivedSegment::firstStampMs)
                .min()
                .orElse(manifest.archivedThroughMs());
    }

    /** As of the last read. */
    Ancestry ancestry() {
        return ancestry;
    }

    /** All that was read, which ends with the last segment before the cut. */
    List<SegmentFiles> segments() {
        return since(cutMs);
    }

    /** It starts with an earlier segment or with the log, which shows that none is left out. */
    List<SegmentFiles> since(long stampMs) {
        while (segments.isEmpty()
                || (segments.getFirst().firstPosition() > 0
                        && segments.getFirst().firstStampMs() >= stampMs)) {
            if (fromMs < clusterStartMs) {
                if (segments.isEmpty()) {
                    break;
                }
                throw segments.getFirst().broken("is the first file of the manifest, but not of the log");
            }
            // It at least doubles, since a chain of retries asks for one more day at a time.
            fromMs = Math.min(stampMs - DAY_MS, fromMs - (cutMs - fromMs));
            readPatiently();
        }
        return segments;
    }

    /** A failure in the middle of a slice loses all the work, and a replica that begins to warm is soon back. */
    private void readPatiently() {
        for (int tries = 1; ; tries++) {
            try {
                read();
                return;
            } catch (CompletionException failure) {
                if (!(failure.getCause() instanceof Refusal)
                        || tries == MAX_TRIES
                        || Thread.currentThread().isInterrupted()) {
                    throw new IllegalStateException("can't read the manifest: " + failure.getMessage(), failure);
                }
                LockSupport.parkNanos(PAUSE_NS);
            }
        }
    }

    private ArchiveManifest read() {
        ArchiveManifest manifest = new ReadManifest(fromMs, cutMs)
                .allPages(page -> archives.manifest(shard, page))
                .orTimeout(READ_TIMEOUT_S, TimeUnit.SECONDS)
                .join();
        segments = manifest.segments().stream().map(ManifestWindow::segment).toList();
        SegmentFiles.requireConsecutive(segments);
        ancestry = manifest.ancestryOf(shard);
        return manifest;
    }

    private static SegmentFiles segment(ArchivedSegment listed) {
        RowsDigest digest = listed.digest();
        return new SegmentFiles(
                listed.number(),
                listed.firstPosition(),
                listed.endPosition(),
                listed.firstStampMs(),
                listed.lastStampMs(),
                file(listed.attempts(), digest == null ? null : digest.attempts()),
                file(listed.verdicts(), digest == null ? null : digest.verdicts()));
    }

    private static SegmentFiles.@Nullable File file(@Nullable ArchiveFile listed, @Nullable Long rowsDigest) {
        return listed == null ? null : new SegmentFiles.File(listed.ref().name(), listed.sha256(), rowsDigest);
    }
}
