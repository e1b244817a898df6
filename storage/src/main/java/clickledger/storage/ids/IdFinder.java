package clickledger.storage.ids;

import clickledger.core.clicks.ids.FiledClick;
import clickledger.core.clicks.ids.KnownClick;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickIds;
import clickledger.core.model.ClickRules;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds stored ids, a batch at a time. It asks the open segment, the rolled ones that the {@link FingerprintTable}
 * hasn't taken in yet, and those that the table names: newest first, since only an id's latest valid attempt counts.
 * On the loop only.
 */
final class IdFinder {
    /** An id's latest valid attempt. */
    record Latest(long segment, int row, boolean withinHorizon) {}

    private static final int UNREAD = RowTable.NO_ROW - 1;

    /** Fewer reads than this are not worth waking other threads. */
    private static final int MIN_SHARED_READS = 16;

    private final Segments segments;
    private final FingerprintTable table;
    private final Executor readers;
    private final Candidates candidates = new Candidates(AttemptColumns.CAPACITY);

    /** For each place that {@link #readFiles} read: its row in its newest candidate. */
    private final int[] filedRows = new int[AttemptColumns.CAPACITY];

    private long[] hashes = {};
    private long firstUntabled;

    IdFinder(Segments segments, FingerprintTable table, Executor readers) {
        this.readers = readers;
        this.segments = segments;
        this.table = table;
    }

    /** Starts a batch. Its cache misses are taken together here, where they overlap. */
    void prepare(long[] batch, int count) {
        hashes = batch;
        firstUntabled = Math.max(table.end(), segments.firstLive());
        table.search(hashes, count, candidates);
        Arrays.fill(filedRows, 0, count, UNREAD);
        for (long number = firstUntabled; number <= segments.open().number(); number++) {
            SegmentBuffer inMemory = segments.buffer(number);
            if (inMemory != null) {
                inMemory.touch(hashes, count);
            }
        }
    }

    /** If many of the prepared attempts need files, as when a sender replays old clicks, has the readers share them. */
    void readFiles(AttemptColumns rows) {
        if (candidates.total() < MIN_SHARED_READS) {
            return;
        }
        int[] places = IntStream.range(0, rows.size())
                .filter(place -> candidates.count(place) > 0 && isFiled(candidates.segment(place, 0)))
                .filter(place ->
                        segments.open().latestRow(hashes[place], rows.array(), rows.start(place)) == RowTable.NO_ROW)
                .toArray();
        if (places.length < MIN_SHARED_READS) {
            return;
        }
        CompletableFuture<?>[] reads = Arrays.stream(places)
                .mapToObj(place -> CompletableFuture.runAsync(() -> readFile(rows, place), readers))
                .toArray(CompletableFuture<?>[]::new);
        try {
            CompletableFuture.allOf(reads).join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    /** For the packed id whose hash has that place in the batch. Null if no live segment has a valid attempt of it. */
    @Nullable
    Latest latest(int place, byte[] id, int idOffset, long stampMs) {
        return latestAfter(-1, place, id, idOffset, stampMs);
    }

    /** The id's click, if it has a valid attempt within the horizon and the click's segment is still kept. */
    @Nullable
    KnownClick clickOf(long hash, byte[] id, long stampMs, @Nullable FiledClick filed) {
        prepare(new long[] {hash}, 1);
        Latest latest = latestAfter(filed == null ? -1 : filed.segment(), 0, id, 0, stampMs);
        if (latest == null) {
            return filed != null && isWithinHorizon(filed.lastAttemptMs(), stampMs) ? filed.click() : null;
        }
        for (long number = latest.segment(); latest.withinHorizon() && number >= segments.firstKept(); ) {
            SegmentBuffer inMemory = segments.buffer(number);
            if (inMemory == null) {
                return Segments.clickOf(segments.rolled(), number, hash, ClickIds.unpack(id, 0));
            }
            int row = inMemory.latestRow(hash, id, 0);
            if (row == RowTable.NO_ROW) {
                // A false duplicate has led here.
                return null;
            }
            int origin = inMemory.originOf(row);
            if (origin >= 0) {
                BufferedRows rows = inMemory.view();
                return KnownClick.of(rows.attemptAt(origin), rows.stampAt(origin));
            }
            number += origin;
        }
        return null;
    }

    /** Gives the live segments that the table names for the hash and that are no longer in memory, newest first. */
    void forEachFiledCandidate(long hash, Consumer<Segment> action) {
        table.search(new long[] {hash}, 1, candidates);
        for (int i = 0; i < candidates.count(0); i++) {
            long number = candidates.segment(0, i);
            if (isFiled(number)) {
                action.accept(segments.get(number));
            }
        }
    }

    private @Nullable Latest latestAfter(long afterSegment, int place, byte[] id, int idOffset, long stampMs) {
        SegmentBuffer open = segments.open();
        int row = open.latestRow(hashes[place], id, idOffset);
        if (row != RowTable.NO_ROW) {
            return new Latest(open.number(), row, isWithinHorizon(open.view().stampAt(row), stampMs));
        }
        Latest found = null;
        for (long number = open.number() - 1; number >= firstUntabled && found == null; number--) {
            found = latestIn(number, segments.get(number).latestRow(hashes[place], id, idOffset), stampMs);
        }
        for (int i = 0; i < candidates.count(place) && found == null; i++) {
            long number = candidates.segment(place, i);
            if (number > afterSegment && number >= segments.firstLive() && number < firstUntabled) {
                boolean read = i == 0 && filedRows[place] != UNREAD;
                row = read ? filedRows[place] : segments.get(number).latestRow(hashes[place], id, idOffset);
                found = latestIn(number, row, stampMs);
            }
        }
        return found;
    }

    private @Nullable Latest latestIn(long number, int row, long stampMs) {
        if (row == RowTable.NO_ROW) {
            return null;
        }
        Segment segment = segments.get(number);
        // Only the oldest live segment lies across the horizon, so a row's own stamp is seldom read.
        boolean within = isWithinHorizon(segment.info().firstStampMs(), stampMs)
                || isWithinHorizon(segment.stampAt(row), stampMs);
        return new Latest(number, row, within);
    }

    private void readFile(AttemptColumns rows, int place) {
        Segment newest = segments.get(candidates.segment(place, 0));
        filedRows[place] = newest.latestRow(hashes[place], rows.array(), rows.start(place));
    }

    private boolean isFiled(long number) {
        return number >= segments.firstLive() && segments.buffer(number) == null;
    }

    private static boolean isWithinHorizon(long attemptMs, long stampMs) {
        return stampMs - attemptMs <= ClickRules.HORIZON_MS;
    }
}
