package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.Repeats;
import clickledger.core.model.AttemptRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some ids, and their latest valid attempts in the segments before {@link #endSegment}. Rolled segments never change, so
 * that stays true however long the ids wait for their entry. {@link IdFinder} fills it.
 */
final class IdProbe implements IdIndex.Probe {
    /**
     * A valid attempt in a rolled segment.
     *
     * @param hash by which it was found
     * @param stampMs {@link #UNREAD_STAMP} unless the segment was about to leave the horizon
     */
    record Found(long hash, long segment, int row, long stampMs) {}

    static final long UNREAD_STAMP = Long.MIN_VALUE;

    final IdBatch ids;
    final long[] eventTimesMs;

    // Where the attempts lie in the ids' array.
    final int packedOffset;
    final int packedBytes;

    /** What is still to be read before {@link #latest} holds. */
    final List<FileSearch> searches = new ArrayList<>();

    long endSegment;

    /** The places of the backfilled attempts, and their search if there are any. */
    final BitSet backfilled = new BitSet(0);

    @Nullable
    BackfillProbe backfill;

    private final @Nullable Found[] latest;

    IdProbe(IdBatch ids, long[] eventTimesMs, int packedOffset, int packedBytes) {
        this.packedOffset = packedOffset;
        this.ids = ids;
        this.eventTimesMs = eventTimesMs;
        this.packedBytes = packedBytes;
        latest = new Found[ids.count()];
    }

    static IdProbe of(AttemptRows attempts, IdHash hash) {
        int count = attempts.count();
        int[] offsets = new int[count];
        long[] eventTimesMs = new long[count];
        BitSet backfilled = new BitSet(0);
        for (int place = 0, run; place < count; place += run) {
            run = attempts.nextRun(count);
            attempts.readStarts(offsets, place);
            if (attempts.backfill() != null) {
                backfilled.set(place, place + run);
            }
            attempts.read(AttemptRows.Field.EVENT_TIME_MS, eventTimesMs, place);
        }
        long[] hashes = new long[count];
        for (int place = 0; place < count; place++) {
            hashes[place] = hash.of(attempts.array(), offsets[place]);
        }
        IdProbe probe = new IdProbe(
                new IdBatch(attempts.array(), offsets, hashes, count),
                eventTimesMs,
                attempts.offset(),
                attempts.sizeBytes());
        probe.backfilled.or(backfilled);
        return probe;
    }

    @Override
    public List<Runnable> reads() {
        return backfill == null
                ? List.copyOf(searches)
                : Stream.<Runnable>concat(Stream.of(backfill), searches.stream())
                        .toList();
    }

    @Override
    public boolean needsFewReads() {
        return backfill == null && searches.size() <= 1;
    }

    @Override
    public boolean hasPrepared() {
        return backfill != null && backfill.hasPrepared();
    }

    @Override
    public void believe(Repeats found) {
        if (backfill != null) {
            backfill.believe(found.duplicates());
        }
    }

    @Nullable
    Found latest(int place) {
        return latest[place];
    }

    void found(int place, Found attempt) {
        Found known = latest[place];
        if (known == null || known.segment() < attempt.segment()) {
            latest[place] = attempt;
        }
    }

    List<@Nullable Found> allLatest() {
        return Arrays.asList(latest);
    }
}
