package clickledger.server.billing;

import clickledger.blocks.ByteReader;
import clickledger.blocks.ByteWriter;
import clickledger.core.io.Since;
import clickledger.core.ledger.PublishMark;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.ledger.SpendReads.ReadSpend;
import clickledger.core.ledger.SpendReads.Spend;
import clickledger.core.model.ByShard;
import clickledger.server.http.Problem;
import java.util.ArrayList;
import java.util.List;

/**
 * A place in each ledger shard's list of one day's spend. The places are packed, since a cursor travels in the request line.
 *
 * @param isMarked whether each place has a mark. A cursor from before format version 4 has none
 */
record SpendCursor(
        String clusterId,
        int day,
        byte[] packedPlaces,
        @Since(4) boolean isMarked) {
    /** Where a reader stands in one shard, and the last publish in the totals that it has been given. */
    record Position(Place place, PublishMark seen) {
        static final Position START = new Position(Place.START, PublishMark.NONE);

        boolean isWithinPublish() {
            return place.isWithinPublish();
        }

        ReadSpend read(int day, int limit) {
            return new ReadSpend(day, place, limit, seen.digest() == 0 ? null : seen);
        }

        Position after(Spend page) {
            Place next = page.next(place);
            PublishMark through = page.through();
            if (through == null || (page.ads().isEmpty() && !page.caughtUp())) {
                return new Position(next, seen);
            }
            // At the end, the place follows from the mark, which keeps the cursor short.
            return new Position(page.caughtUp() ? Place.before(through.publish() + 1) : next, through);
        }

        private void write(ByteWriter into) {
            boolean followsMark = place.equals(Place.before(seen.publish() + 1));
            into.writeUnsigned(seen.publish() << 1 | (followsMark ? 0 : 1));
            into.writeUnsigned(seen.digest());
            if (!followsMark) {
                place.write(into);
            }
        }

        private static Position read(ByteReader from) {
            long first = from.readUnsigned();
            PublishMark seen = new PublishMark(first >>> 1, (int) from.readUnsigned());
            return new Position((first & 1) == 0 ? Place.before(seen.publish() + 1) : Place.read(from), seen);
        }
    }

    static SpendCursor of(String clusterId, int day, List<Position> positions) {
        ByteWriter packed = new ByteWriter(positions.size());
        positions.forEach(position -> position.write(packed));
        return new SpendCursor(clusterId, day, packed.toArray(), true);
    }

    ByShard<Position> positions() {
        List<Position> positions = new ArrayList<>();
        try {
            for (ByteReader packed = new ByteReader(packedPlaces); packed.hasMore(); ) {
                positions.add(isMarked ? Position.read(packed) : new Position(Place.read(packed), PublishMark.NONE));
            }
        } catch (IndexOutOfBoundsException _) {
            throw Problem.invalid("cursor is not a next_cursor of this list");
        }
        return ByShard.inIdOrder(positions);
    }
}
