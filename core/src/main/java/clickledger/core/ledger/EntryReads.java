package clickledger.core.ledger;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads of the ledger's entries. They are linearizable, and go to a ledger shard's leader. */
public final class EntryReads {
    private EntryReads() {}

    /** An advertiser's entries, ordered by the window's UTC hour, then ad, window and revision. */
    @Format("ledger.read-entries")
    public record ReadEntries(
            long advertiserId,
            @Nullable Long adId,
            TimeRange range,
            @Nullable Integer billingPeriod,
            Page page) implements Request<Entries> {}

    @Format("ledger.entries")
    public record Entries(
            long watermarkMs,
            List<LedgerEntry> entries,
            @Nullable String nextCursor) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(watermarkMs, PackedPage.pack(entries, LedgerEntry::write), nextCursor, false);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Entries of(PackedPage page) {
            return new Entries(page.watermarkMs(), page.unpack(LedgerEntry::read), page.nextCursor());
        }
    }

    /**
     * All of a shard's entries, each exactly once and each window's in revision order. A cursor stays good for ever.
     */
    @Format("ledger.read-feed")
    public record ReadFeed(Page page) implements Request<Feed> {}

    /** {@code caughtUp} says that nothing follows {@code nextCursor} yet. */
    @Format("ledger.feed")
    public record Feed(long watermarkMs, List<LedgerEntry> entries, String nextCursor, boolean caughtUp) {

        @JsonValue
        PackedPage packed() {
            return new PackedPage(watermarkMs, PackedPage.pack(entries, LedgerEntry::write), nextCursor, caughtUp);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Feed of(PackedPage page) {
            return new Feed(
                    page.watermarkMs(),
                    page.unpack(LedgerEntry::read),
                    Objects.requireNonNull(page.nextCursor()),
                    page.caughtUp());
        }
    }

    /** Finds the place in the feed before the first entry that was recorded at or after a time, or else its end. */
    @Format(value = "ledger.find-feed-start", since = 3)
    public record FindFeedStart(long sinceMs) implements Request<FeedStart> {}

    @Format(value = "ledger.feed-start", since = 3)
    public record FeedStart(String cursor) {}

    /** One revision of a window, or {@code NOT_FOUND}. */
    @Format("ledger.read-entry")
    public record ReadEntry(long advertiserId, long adId, int minute, long revision) implements Request<FoundEntry> {}

    /** {@code publishedTogether} are all that its publish gave its window, itself included. */
    @Format("ledger.found-entry")
    public record FoundEntry(LedgerEntry entry, List<LedgerEntry> publishedTogether) {}

    /** A window's entries in the publish of a turn that took one position of a click shard's log. */
    @Format("ledger.read-entries-at")
    public record ReadEntriesAt(
            long advertiserId,
            long adId,
            int minute,
            int source,
            long position,
            @Since(2) long turn) implements Request<EntriesAt> {}

    @Format("ledger.entries-at")
    public record EntriesAt(boolean published, List<LedgerEntry> entries) {}

    /** Fails with {@code NOT_FOUND} if the shard has no publish of that number. */
    @Format("ledger.read-publish")
    public record ReadPublish(long number) implements Request<Publish> {}
}
