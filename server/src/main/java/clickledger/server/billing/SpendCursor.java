package clickledger.server.billing;

import clickledger.core.io.ByteReader;
import clickledger.core.io.ByteWriter;
import clickledger.core.ledger.SpendReads.Place;
import clickledger.core.model.ByShard;
import clickledger.server.http.Problem;
import java.util.ArrayList;
import java.util.List;

/** A place in each ledger shard's list of one day's spend. The places are packed, since a cursor travels in the request line. */
record SpendCursor(String clusterId, int day, byte[] packedPlaces) {
    static SpendCursor of(String clusterId, int day, List<Place> places) {
        ByteWriter packed = new ByteWriter(places.size());
        places.forEach(place -> place.write(packed));
        return new SpendCursor(clusterId, day, packed.toArray());
    }

    ByShard<Place> places() {
        List<Place> places = new ArrayList<>();
        try {
            for (ByteReader packed = new ByteReader(packedPlaces); packed.hasMore(); ) {
                places.add(Place.read(packed));
            }
        } catch (IndexOutOfBoundsException _) {
            throw Problem.invalid("cursor is not a next_cursor of this list");
        }
        return ByShard.inIdOrder(places);
    }
}
