package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Request;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The dashboard's reads. They are linearizable, and go to the leader of the advertiser's ledger shard. With {@code
 * asOfMs}, a read shows the figures as they last stood while the shard's watermark was at most that time.
 */
public final class CountReads {
    private CountReads() {}

    /** Steps begin in the billing zone, unless a read brings the calendar of another {@code zone}. */
    public enum Step {
        MINUTE,
        HOUR,
        DAY,
        @Since(3)
        MONTH
    }

    /** The counts of one ad, or without {@code adId} of all the advertiser's ads, oldest first. */
    @Format("ledger.read-counts")
    public record ReadCounts(
            long advertiserId,
            @Nullable Long adId,
            TimeRange range,
            Step step,
            @Nullable Long asOfMs,
            Page page,
            @Since(3) @Nullable BillingCalendar zone)
            implements Request<Counts> {
        public ReadCounts(
                long advertiserId, @Nullable Long adId, TimeRange range, Step step, @Nullable Long asOfMs, Page page) {
            this(advertiserId, adId, range, step, asOfMs, page, null);
        }

        @Override
        public boolean mayBeWitnessed() {
            return true;
        }
    }

    @Format("ledger.counts")
    public record Counts(
            long watermarkMs,
            List<Window> windows,
            @Nullable String nextCursor) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(watermarkMs, PackedPage.pack(windows, Window::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Counts of(PackedPage page) {
            return new Counts(page.watermarkMs(), page.unpack(Window::read), page.nextCursor());
        }
    }

    /**
     * The figures of one step.
     *
     * @param revision how many entries the figures sum; for one ad and one minute, its newest entry's revision
     * @param watermarkMs that of the newest of those entries
     * @param revised whether any of them has another reason than {@code on_time}
     */
    public record Window(long startMs, Amounts total, long revision, long watermarkMs, boolean revised) {
        void write(ByteWriter rows) {
            rows.writeSigned(startMs);
            PackedPage.writeAmounts(rows, total);
            rows.writeSigned(revision);
            rows.writeSigned(watermarkMs);
            rows.writeByte(revised ? 1 : 0);
        }

        static Window read(ByteReader rows) {
            return new Window(
                    rows.readSigned(),
                    PackedPage.readAmounts(rows),
                    rows.readSigned(),
                    rows.readSigned(),
                    rows.readByte() != 0);
        }
    }

    /** The advertiser's ads, highest cost first. All pages show the same watermark. */
    @Format("ledger.read-top-ads")
    public record ReadTopAds(
            long advertiserId, TimeRange range, @Nullable Long asOfMs, Page page) implements Request<TopAds> {
        @Override
        public boolean mayBeWitnessed() {
            return true;
        }
    }

    @Format("ledger.top-ads")
    public record TopAds(
            long watermarkMs, List<AdTotal> ads, @Nullable String nextCursor) {
        /** Whether the ads are still being ranked. That goes on only while someone asks again, with the cursor. */
        public boolean isUnfinished() {
            return ads.isEmpty() && nextCursor != null;
        }

        @JsonValue
        PackedPage packed() {
            return new PackedPage(watermarkMs, PackedPage.pack(ads, AdTotal::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static TopAds of(PackedPage page) {
            return new TopAds(page.watermarkMs(), page.unpack(AdTotal::read), page.nextCursor());
        }
    }

    public record AdTotal(long adId, Amounts total) {
        void write(ByteWriter rows) {
            rows.writeSigned(adId);
            PackedPage.writeAmounts(rows, total);
        }

        static AdTotal read(ByteReader rows) {
            return new AdTotal(rows.readSigned(), PackedPage.readAmounts(rows));
        }
    }

    /** Each ad's figures in each step, in order of step and then ad. All pages show the same watermark. */
    @Format(value = "ledger.read-ad-steps", since = 3)
    public record ReadAdSteps(
            long advertiserId,
            TimeRange range,
            Step step,
            @Nullable Long asOfMs,
            Page page,
            @Nullable BillingCalendar zone)
            implements Request<AdSteps> {
        @Override
        public boolean mayBeWitnessed() {
            return true;
        }
    }

    @Format(value = "ledger.ad-steps", since = 3)
    public record AdSteps(
            long watermarkMs, List<AdStep> ads, @Nullable String nextCursor) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(watermarkMs, PackedPage.pack(ads, AdStep::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static AdSteps of(PackedPage page) {
            return new AdSteps(page.watermarkMs(), page.unpack(AdStep::read), page.nextCursor());
        }
    }

    public record AdStep(long startMs, AdTotal ad) {
        void write(ByteWriter rows) {
            rows.writeSigned(startMs);
            ad.write(rows);
        }

        static AdStep read(ByteReader rows) {
            return new AdStep(rows.readSigned(), AdTotal.read(rows));
        }
    }

    /** Asks any ledger shard. */
    @Format("ledger.read-status")
    public record ReadStatus() implements Request<Status> {}

    /**
     * How far a ledger shard has got, and what it holds.
     *
     * @param sources how far each click shard's batches are applied; the lowest holds the watermark back
     * @param closedThroughPeriod the last closed period, or the one before the first
     * @param pendingBytes the size of the deltas that wait for the next publish
     * @param lastCheckpointMs from the log entry of the last checkpoint until it was on disk, its publish included
     */
    @Format("ledger.status")
    public record Status(
            long watermarkMs,
            ByShard<SourcePosition> sources,
            int closedThroughPeriod,
            long publishes,
            long entries,
            long pendingBytes,
            long appliedDeltaBytes,
            int runs,
            long storedBytes,
            long lastCheckpointMs) {}
}
