package clickledger.core.ledger;

import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dashboard's reads. They are linearizable, and go to the leader of the advertiser's ledger shard. With {@code
 * asOfMs}, a read shows the figures as they last stood while the shard's watermark was at most that time.
 */
public final class CountReads {
    private CountReads() {}

    /** Hours and days begin in the billing zone. */
    public enum Step {
        MINUTE,
        HOUR,
        DAY
    }

    /** The counts of one ad, or without {@code adId} of all the advertiser's ads, oldest first. */
    public record ReadCounts(
            long advertiserId,
            @Nullable Long adId,
            TimeRange range,
            Step step,
            @Nullable Long asOfMs,
            Page page) implements Request<Counts> {}

    public record Counts(
            long watermarkMs,
            List<Window> windows,
            @Nullable String nextCursor) {}

    /**
     * The figures of one minute, hour or day.
     *
     * @param revision how many entries the figures sum; for one ad and one minute, its newest entry's revision
     * @param watermarkMs that of the newest of those entries
     * @param revised whether any of them has another reason than {@code on_time}
     */
    public record Window(long startMs, Amounts total, long revision, long watermarkMs, boolean revised) {}

    /** The advertiser's ads, highest cost first. All pages show the same watermark. */
    public record ReadTopAds(
            long advertiserId, TimeRange range, @Nullable Long asOfMs, Page page) implements Request<TopAds> {}

    public record TopAds(
            long watermarkMs, List<AdTotal> ads, @Nullable String nextCursor) {}

    public record AdTotal(long adId, Amounts total) {}

    /** Asks any ledger shard. */
    public record ReadStatus() implements Request<Status> {}

    /**
     * How far a ledger shard has got, and what it holds.
     *
     * @param sources how far each click shard's batches are applied; the lowest holds the watermark back
     * @param closedThroughPeriod the last closed period, or the one before the first
     * @param pendingBytes the size of the deltas that wait for the next publish
     */
    public record Status(
            long watermarkMs,
            List<SourcePosition> sources,
            int closedThroughPeriod,
            long publishes,
            long entries,
            long pendingBytes,
            long appliedDeltaBytes,
            int runs,
            long storedBytes) {}
}
