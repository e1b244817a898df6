package clickledger.core.clicks.ids;

import clickledger.core.model.Attempt;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** All that a shard had stored at one moment, as far back as is kept. It reads files, so use it off the loop. */
public interface IdHistory {
    /** What {@link #sweepStep} gives once the seekers have had all that they want. */
    long SWEPT = Long.MAX_VALUE;

    /** An id and an event time name at most one click. */
    record ClickKey(String clickId, long eventTimeMs) {}

    /** Wants the attempts of one id that were stamped from {@code fromMs} to {@code toMs}, inclusive. */
    interface Seeker {
        String clickId();

        long fromMs();

        long toMs();

        /** Called in the order of the log, and perhaps a few more times after it {@link #isDone is done}. */
        void take(StoredAttempt attempt);

        boolean isDone();
    }

    /** Gives each seeker its attempts, invalid ones too, or only its clicks. The seekers share each segment's reads. */
    void sweep(List<? extends Seeker> seekers, boolean clicksOnly);

    /**
     * A part of a {@link #sweep}: a moment's work, or one segment's lookups if that is more. The rest may be done on a later history.
     *
     * @param fromPosition 0 at first, and then what the step before gave
     */
    long sweepStep(List<? extends Seeker> seekers, boolean clicksOnly, long fromPosition);

    /** The same for tens of thousands of seekers. It takes about ten segments, or each step would spend most of its time sorting them. */
    long wideStep(List<? extends Seeker> seekers, boolean clicksOnly, long fromPosition);

    /** The click that a duplicate repeats, unless that is no longer kept. It goes back a segment at a time. */
    @Nullable
    StoredAttempt clickOf(StoredAttempt duplicate);

    /** Whether this replica took the click at this position for a duplicate until a mend, as far as it can still tell. */
    boolean wasRestored(String clickId, long position);

    /** How many of its segments have mended decisions. It reads nothing. */
    long mendedSegments();

    /** The verdicts at these positions, as far as they are still kept. */
    Map<Long, VerdictRow> verdictsAt(Collection<Long> positions);

    /** The clicks of some event times that have one of these ids, and were stored before a position. */
    List<StoredAttempt> clicksBefore(long position, long fromEventMs, long toEventMs, Set<String> clickIds);

    /** Finds clicks, never duplicates or invalid attempts. A key that names no click has no entry. */
    Map<ClickKey, StoredAttempt> clicks(List<ClickKey> keys);

    /**
     * The id's attempts, invalid and duplicate ones too, that were stamped from {@code fromMs} to {@code toMs}
     * inclusive: the first {@code limit} of them, in order. It costs a few reads for each segment in the range.
     */
    List<StoredAttempt> attempts(String clickId, long fromMs, long toMs, int limit);

    /** As {@link #clicks}, but it finds only backfilled ones, and reads nothing if there was no backfill. */
    Map<ClickKey, StoredAttempt> backfilledClicks(List<ClickKey> keys);

    /** The position that follows its last row. */
    long endPosition();

    /** Whether a backfilled attempt may be stamped at or after this time. It reads nothing. */
    boolean hasBackfillSince(long stampMs);

    /** A {@link #sweepStep} that passes over the segments with no valid backfilled attempt. */
    long backfillsStep(List<? extends Seeker> seekers, long fromPosition);

    /** Writes the files that make {@link #nearStored} quick for these attempts, and tells whether any was missing. That may take seconds. */
    boolean prepareNearStored(List<Attempt> attempts);

    /** The places of the attempts whose id has a valid one, at or after a position, with an event time within the horizon. */
    BitSet nearStored(List<Attempt> attempts, long fromPosition);

    /** What was stored before all that the other methods find. */
    ExpiredRows expired();

    /** Finds rows by their content rather than their id. */
    RowSearch search();
}
