package clickledger.core.explain;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.Attempt;
import clickledger.core.replica.Request;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Searches of the rows that a click shard stored in the last 62 days, archived or not, which its leader answers. Each
 * does a bounded part of the work: ask again from {@code nextPosition} until that is {@code endPosition}. A filter that reaches further back is refused as {@code INVALID}.
 */
public final class Search {
    /** The most heap that one request takes with the longest texts: its rows, its answer and their encoded copies. */
    public static final int STEP_BYTES = 32 << 20;

    /** The most that an attempt takes of that. */
    public static final int ATTEMPT_BYTES = 2 << 10;

    private Search() {}

    /** Asks where the log ends. */
    @Format("search.read-end")
    public record ReadEnd() implements Request<End> {}

    /** Every row from {@code position} on will be stamped {@code stampMs} or later. */
    @Format("search.end")
    public record End(long position, long stampMs) {}

    /** Asks for the {@link RowSearch#markBefore mark} of the log at each position. */
    @Format(value = "search.read-marks", since = 2)
    public record ReadMarks(List<Long> positions) implements Request<Marks> {}

    @Format(value = "search.marks", since = 2)
    public record Marks(List<Long> marks) {}

    /** Asks what senders have withdrawn of the voids of the rules with these salts. */
    @Format(value = "search.read-withdrawals", since = 3)
    public record ReadWithdrawals(List<String> salts) implements Request<Withdrawals> {}

    @Format(value = "search.withdrawals", since = 3)
    public record Withdrawals(List<Withdrawn> rules) {}

    /** The voids of one rule that senders have retracted singly. */
    public record Withdrawn(String salt, long clicks, BigInteger costMicros) {
        public static Withdrawn none(String salt) {
            return new Withdrawn(salt, 0, BigInteger.ZERO);
        }

        public Withdrawn plus(Withdrawn other) {
            return new Withdrawn(salt, clicks + other.clicks, costMicros.add(other.costMicros));
        }
    }

    /** Clicks and duplicates, in the order of the log. {@code markVoid} asks which of the clicks are void now. */
    @Format("search.select-attempts")
    public record SelectAttempts(
            ClickFilter filter,
            long fromPosition,
            long endPosition,
            int limit,
            @Since(3) boolean markVoid) implements Request<Attempts> {
        /** The same for as many rows as fit so much heap, and one at least. */
        public SelectAttempts within(long bytes) {
            int fitting = Math.clamp(bytes / ATTEMPT_BYTES, 1, Integer.MAX_VALUE);
            return new SelectAttempts(filter, fromPosition, endPosition, Math.min(limit, fitting), markVoid);
        }

        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** {@code voidPositions} is null unless it was asked for. */
    @Format("search.attempts")
    public record Attempts(
            List<StoredAttempt> attempts,
            long nextPosition,
            @Since(3) @Nullable List<Long> voidPositions) {
        public Attempts(List<StoredAttempt> attempts, long nextPosition) {
            this(attempts, nextPosition, null);
        }
    }

    /** Verdicts, duplicates too, in the order of the log and without their reasons; all, or those of one author. */
    @Format("search.select-verdicts")
    public record SelectVerdicts(@Nullable String author, long fromPosition, long endPosition, int limit)
            implements Request<VerdictRows> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("search.verdict-rows")
    public record VerdictRows(List<VerdictRow> verdicts, long nextPosition) {}

    /** The {@link Burst#bucket} of each click, and perhaps of other attempts: duplicates, invalid ones, and those of another shard. */
    @Format("search.select-buckets")
    public record SelectBuckets(ClickFilter filter, long fromPosition, long endPosition) implements Request<Buckets> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("search.buckets")
    public record Buckets(int[] buckets, long nextPosition) {}

    /**
     * Sums clicks: by burst those in the sorted {@code buckets}, or without buckets all by minute.
     *
     * @param voidApart whether clicks that are void now are counted apart, or like any other
     * @param bySource whether it sums by burst even without buckets
     */
    @Format("search.sum-clicks")
    public record SumClicks(
            ClickFilter filter,
            int @Nullable [] buckets,
            boolean voidApart,
            long fromPosition,
            long endPosition,
            @Since(3) boolean bySource,
            @Since(5) boolean withVoidCost)
            implements Request<ClickSums> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("search.click-sums")
    public record ClickSums(List<ClickSum> sums, long nextPosition) {}

    /** Its clicks are billed {@code periodsLate} periods after their own. Only sums with the void ones apart tell that. */
    public record ClickSum(
            Burst burst,
            int clicks,
            long costMicros,
            int voidClicks,
            @Since(4) int periodsLate,
            @Since(5) long voidCostMicros) {
        ClickSum plus(ClickSum other) {
            return new ClickSum(
                    burst,
                    clicks + other.clicks,
                    costMicros + other.costMicros,
                    voidClicks + other.voidClicks,
                    periodsLate,
                    voidCostMicros + other.voidCostMicros);
        }
    }

    /**
     * The clicks of one source on one ad in one minute of event time.
     *
     * @param minute since 1970
     */
    public record Burst(@Nullable String source, long advertiserId, long adId, int minute) {
        public static final long MINUTE_MS = 60_000;
        public static final int BUCKETS = 1 << 24;

        private static final long SPREAD = 0x9E3779B97F4A7C15L;

        public static Burst of(Attempt click) {
            return new Burst(click.source(), click.advertiserId(), click.adId(), minuteOf(click));
        }

        static Burst ofMinute(Attempt click) {
            return new Burst(null, 0, 0, minuteOf(click));
        }

        /** A hash below {@link #BUCKETS}, the same on every node. */
        public int bucket() {
            return bucketOf(source, advertiserId, adId, startMs());
        }

        static int bucketOf(@Nullable String source, long advertiserId, long adId, long eventTimeMs) {
            int minute = (int) (eventTimeMs / MINUTE_MS);
            long hash = ((Objects.hashCode(source) * SPREAD + advertiserId) * SPREAD + adId) * SPREAD + minute;
            return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(hash), BUCKETS);
        }

        public long startMs() {
            return minute * MINUTE_MS;
        }

        private static int minuteOf(Attempt click) {
            return (int) (click.eventTimeMs() / MINUTE_MS);
        }
    }

    /**
     * The clicks that a filter matches.
     *
     * @param buckets if given, only clicks whose {@link Burst#bucket} is among these, which are sorted
     */
    @Format("search.select-clicks")
    public record SelectClicks(
            ClickFilter filter, int @Nullable [] buckets, long fromPosition, long endPosition, int limit)
            implements Request<Attempts> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    /** The clicks that have these ids and event times. */
    @Format("search.find-clicks")
    public record FindClicks(List<IdHistory.ClickKey> keys) implements Request<Clicks> {
        @Override
        public Lane lane() {
            return Lane.BULK;
        }
    }

    @Format("search.clicks")
    public record Clicks(List<Attempt> clicks) {}
}
