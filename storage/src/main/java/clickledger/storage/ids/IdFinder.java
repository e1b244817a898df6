package clickledger.storage.ids;

import clickledger.core.clicks.ClickRules;
import clickledger.core.ids.KnownClick;
import clickledger.core.model.AttemptColumns;
import clickledger.core.model.ClickIds;
import org.jspecify.annotations.Nullable;

/**
 * Finds stored ids, a batch at a time. It asks the open segment, the rolled ones that the {@link FingerprintTable}
 * hasn't taken in yet, and those that the table names: newest first, since only an id's latest valid attempt counts.
 * On the loop only.
 */
final class IdFinder {
    /** An id's latest valid attempt. */
    record Latest(long segment, int row, boolean withinHorizon) {}

    private final Segments segments;
    private final FingerprintTable table;
    private final Candidates candidates = new Candidates(AttemptColumns.CAPACITY);
    private long[] hashes = {};
    private long firstUntabled;

    IdFinder(Segments segments, FingerprintTable table) {
        this.segments = segments;
        this.table = table;
    }

    /** Starts a batch. Its cache misses are taken together here, where they overlap. */
    void prepare(long[] batch, int count) {
        hashes = batch;
        firstUntabled = Math.max(table.end(), segments.firstLive());
        table.search(hashes, count, candidates);
        for (long number = firstUntabled; number <= segments.open().number(); number++) {
            SegmentBuffer inMemory = segments.buffer(number);
            if (inMemory != null) {
                inMemory.touch(hashes, count);
            }
        }
    }

    /** For the packed id whose hash has that place in the batch. Null if no live segment has a valid attempt of it. */
    @Nullable
    Latest latest(int place, byte[] id, int idOffset, long stampMs) {
        SegmentBuffer open = segments.open();
        int row = open.latestRow(hashes[place], id, idOffset);
        if (row != RowTable.NO_ROW) {
            return new Latest(open.number(), row, isWithinHorizon(open.view().stampAt(row), stampMs));
        }
        Latest found = null;
        for (long number = open.number() - 1; number >= firstUntabled && found == null; number--) {
            found = latestIn(number, hashes[place], id, idOffset, stampMs);
        }
        for (int i = 0; i < candidates.count(place) && found == null; i++) {
            long number = candidates.segment(place, i);
            if (number >= segments.firstLive() && number < firstUntabled) {
                found = latestIn(number, hashes[place], id, idOffset, stampMs);
            }
        }
        return found;
    }

    /** The click that the attempt is or repeats. Null if that is older than every kept segment. */
    @Nullable
    KnownClick clickOf(Latest attempt, long hash, byte[] id) {
        long number = attempt.segment();
        while (number >= segments.firstKept()) {
            SegmentBuffer inMemory = segments.buffer(number);
            if (inMemory == null) {
                return segments.clickOf(number, hash, ClickIds.unpack(id, 0));
            }
            int origin = inMemory.originOf(inMemory.latestRow(hash, id, 0));
            if (origin >= 0) {
                BufferedRows rows = inMemory.view();
                return KnownClick.of(rows.attemptAt(origin), rows.stampAt(origin));
            }
            number += origin;
        }
        return null;
    }

    private @Nullable Latest latestIn(long number, long hash, byte[] id, int idOffset, long stampMs) {
        Segment segment = segments.get(number);
        int row = segment.latestRow(hash, id, idOffset);
        if (row == RowTable.NO_ROW) {
            return null;
        }
        // Only the oldest live segment lies across the horizon, so a row's own stamp is seldom read.
        boolean within = isWithinHorizon(segment.info().firstStampMs(), stampMs)
                || isWithinHorizon(segment.stampAt(row), stampMs);
        return new Latest(number, row, within);
    }

    private static boolean isWithinHorizon(long attemptMs, long stampMs) {
        return stampMs - attemptMs <= ClickRules.HORIZON_MS;
    }
}
