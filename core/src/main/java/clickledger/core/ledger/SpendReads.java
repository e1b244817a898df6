package clickledger.core.ledger;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Cursors;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Each ad's running total for one day, as a list in which an ad moves to the end whenever it changes. The order follows from
 * the entries alone, so a place means the same on every replica. The reads are linearizable, and go to a ledger shard's leader.
 */
public final class SpendReads {
    private SpendReads() {}

    /** A place in the list, which is ordered by the publish that last changed an ad, then by advertiser and ad. */
    public record Place(long publish, long advertiserId, long adId) {
        public static final Place START = before(0);

        /** No ad has the id 0. */
        public static Place before(long publish) {
            return new Place(publish, 0, 0);
        }

        public boolean isWithinPublish() {
            return adId != 0;
        }

        public void write(ByteWriter into) {
            into.writeUnsigned(publish);
            into.writeUnsigned(advertiserId);
            into.writeUnsigned(adId);
        }

        public static Place read(ByteReader from) {
            return new Place(from.readUnsigned(), from.readUnsigned(), from.readUnsigned());
        }
    }

    /** The sum of an ad's windows that begin on the day, whichever period they are billed to. */
    public record AdSpend(Place place, Amounts total) {
        void write(ByteWriter rows) {
            place.write(rows);
            PackedPage.writeAmounts(rows, total);
        }

        static AdSpend read(ByteReader rows) {
            return new AdSpend(Place.read(rows), PackedPage.readAmounts(rows));
        }
    }

    /**
     * Fails with {@code OVERLOADED} if the shard has no room for the day's ads.
     *
     * @param seen the {@link Spend#through} of the page that led to this place, if the reader has it
     */
    @Format(value = "ledger.read-spend", since = 3)
    public record ReadSpend(
            int day,
            Place after,
            int limit,
            @Since(4) @Nullable PublishMark seen) implements Request<Spend> {
        public ReadSpend(int day, Place after, int limit) {
            this(day, after, limit, null);
        }

        @Override
        public boolean mayBeWitnessed() {
            return true;
        }
    }

    /**
     * {@code watermarkMs} holds only if {@code caughtUp}, which says that nothing follows these ads yet.
     *
     * @param through the last publish in the totals. It travels where 0.4.0 neither sets nor reads anything
     */
    @Format(value = "ledger.spend", since = 3)
    public record Spend(
            long watermarkMs,
            List<AdSpend> ads,
            boolean caughtUp,
            @Since(4) @Nullable PublishMark through) {
        /** The day is still being summed. That goes on only while someone asks again. */
        public static final Spend UNFINISHED = new Spend(0, List.of(), false, null);

        private static final String MARKS = "spend";

        /** Its first ads. */
        public Spend cutTo(int count) {
            return count >= ads.size() ? this : new Spend(watermarkMs, ads.subList(0, count), false, through);
        }

        /** Where to go on, if this answered a read after {@code asked}. */
        public Place next(Place asked) {
            Place last = ads.isEmpty() ? asked : ads.getLast().place();
            return caughtUp && last.isWithinPublish() ? Place.before(last.publish() + 1) : last;
        }

        @JsonValue
        PackedPage packed() {
            String mark = through == null ? null : Cursors.encode(MARKS, through);
            return new PackedPage(watermarkMs, PackedPage.pack(ads, AdSpend::write), mark, caughtUp);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Spend of(PackedPage page) {
            PublishMark through = Optional.ofNullable(page.nextCursor())
                    .flatMap(mark -> Cursors.decode(MARKS, mark, PublishMark.class))
                    .orElse(null);
            return new Spend(page.watermarkMs(), page.unpack(AdSpend::read), page.caughtUp(), through);
        }
    }
}
