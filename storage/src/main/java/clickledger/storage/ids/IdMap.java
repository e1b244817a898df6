package clickledger.storage.ids;

import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.io.CheckedFile;
import clickledger.core.io.DamagedFileException;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Refusal;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads from a hash to those of some neighbouring segments that may have it. Each <i>stripe</i> of hashes is a {@link MapFile}
 * that is made when a search first needs it. For any thread.
 */
final class IdMap {
    private static final Logger LOG = LoggerFactory.getLogger(IdMap.class);

    /** Where the files go. */
    interface Files {
        CheckedFile.Writer create(String name);

        CheckedFile finish(CheckedFile.Writer file);
    }

    /** A piece has so many ids for each line of a table's part: half a million. */
    private static final int PIECE_IDS_A_LINE = 42;

    /** A stripe has up to two to this power of pieces, and is made in about a fifth of a second. */
    private static final int MAX_PIECE_BITS = 4;

    final class Stripe {
        private final HashRange range;
        private final ReentrantLock making = new ReentrantLock();
        private volatile @Nullable MapFile file;

        private Stripe(HashRange range) {
            this.range = range;
        }

        boolean isWanting() {
            return file == null && !hasFailed;
        }

        boolean isBeingMade() {
            return making.isLocked();
        }

        /** Waits if another thread is at it. */
        void make(Files files) {
            making.lock();
            try {
                if (isWanting()) {
                    write(files);
                }
            } finally {
                making.unlock();
            }
        }

        /** A search that needs a damaged locator meets it again. */
        private void write(Files files) {
            try (CheckedFile.Writer out = files.create(fileName())) {
                List<LocatorFile> locators =
                        segments.stream().map(Segment::locatorFile).toList();
                file = MapFile.write(out, files::finish, locators, range, pieceBits);
            } catch (UncheckedIOException | DamagedFileException | Refusal failure) {
                LOG.warn("Backfills are slow, since a map of old ids can't be made: {}", failure.getMessage());
                hasFailed = true;
            }
        }

        private String fileName() {
            return Formats.mapName(serial, range);
        }
    }

    final long first;
    final long end;

    // Guarded by its owner.
    int users;
    long usedAtMs;

    private final long serial;
    private final List<Segment> segments;
    private final LongSummaryStatistics eventTimesMs = new LongSummaryStatistics();
    private final int stripeBits;
    private final int pieceBits;
    private final List<Stripe> stripes = new ArrayList<>();
    private volatile boolean hasFailed;

    IdMap(long serial, List<Segment> segments, TableShape shape) {
        this.serial = serial;
        this.segments = List.copyOf(segments);
        first = segments.getFirst().info().number();
        end = first + segments.size();
        long ids = 0;
        for (Segment segment : segments) {
            SegmentInfo info = segment.info();
            ids += info.attempts();
            eventTimesMs.accept(info.firstStampMs() - ClickRules.MAX_AGE_MS);
            eventTimesMs.accept(info.lastStampMs() + ClickRules.MAX_AHEAD_MS);
            if (info.backfilled() != null) {
                eventTimesMs.accept(info.backfilled().earliestMs());
                eventTimesMs.accept(info.backfilled().latestMs());
            }
        }
        int depth = Long.SIZE - Long.numberOfLeadingZeros(ids / ((long) PIECE_IDS_A_LINE * shape.maxPartLines()));
        pieceBits = Math.min(depth, MAX_PIECE_BITS);
        stripeBits = depth - pieceBits;
        for (int prefix = 0; prefix < 1 << stripeBits; prefix++) {
            stripes.add(new Stripe(new HashRange(stripeBits, prefix)));
        }
    }

    int size() {
        return segments.size();
    }

    /** Whether a valid attempt of its segments may be within the horizon of this event time. */
    boolean mayBeNear(long timeMs) {
        return timeMs >= eventTimesMs.getMin() - ClickRules.HORIZON_MS
                && timeMs <= eventTimesMs.getMax() + ClickRules.HORIZON_MS;
    }

    /** If so, no more of it is made. */
    boolean hasFailed() {
        return hasFailed;
    }

    Stripe stripeOf(long hash) {
        return stripes.get(HashRange.top(hash, stripeBits));
    }

    /** As {@link MapFile#search}. False if it can't tell. */
    boolean search(long hash, IntConsumer found) {
        Stripe stripe = stripeOf(hash);
        MapFile file = stripe.file;
        if (file == null) {
            return false;
        }
        try {
            file.search(hash, found);
            return true;
        } catch (DamagedFileException | Refusal lost) {
            LOG.warn("A map of old ids is made again: {}", lost.getMessage());
            stripe.file = null;
            return false;
        }
    }

    /** Of all that it may have made. */
    List<String> fileNames() {
        return stripes.stream().map(Stripe::fileName).toList();
    }
}
