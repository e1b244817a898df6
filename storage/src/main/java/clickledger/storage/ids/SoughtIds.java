package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** The hashes of some ids, rising, each with the event time for which it is sought. */
record SoughtIds(long[] hashes, long[] eventTimesMs) {
    static SoughtIds of(List<IdHistory.ClickKey> keys, SegmentHistory history) {
        long[] hashes =
                keys.stream().mapToLong(key -> history.hashOf(key.clickId())).toArray();
        long[] timesMs =
                keys.stream().mapToLong(IdHistory.ClickKey::eventTimeMs).toArray();
        LongArrays.quickSort(hashes, timesMs);
        return new SoughtIds(hashes, timesMs);
    }

    /** The distinct hashes of the wanted times. */
    long[] hashes(LongPredicate wantsTime) {
        LongArrayList wanted = new LongArrayList();
        for (int i = 0; i < hashes.length; i++) {
            if (wantsTime.test(eventTimesMs[i]) && (wanted.isEmpty() || wanted.topLong() != hashes[i])) {
                wanted.add(hashes[i]);
            }
        }
        return wanted.toLongArray();
    }

    /** Those whose times may be within the horizon of a valid attempt in the segment. */
    long[] near(SegmentInfo info) {
        return hashes(timeMs -> info.mayHaveEvents(timeMs - ClickRules.HORIZON_MS, timeMs + ClickRules.HORIZON_MS));
    }

    /** Those that each of the map's segments may have, by its number. Empty if the map can't tell. */
    Map<Long, SoughtIds> bySegment(IdMap map, LongPredicate wantsHash) {
        IntArrayList[] places = new IntArrayList[map.size()];
        Arrays.setAll(places, _ -> new IntArrayList());
        IntArrayList found = new IntArrayList();
        int asked = -1;
        for (int place = 0; place < hashes.length; place++) {
            if (map.mayBeNear(eventTimesMs[place]) && wantsHash.test(hashes[place])) {
                if (asked < 0 || hashes[asked] != hashes[place]) {
                    asked = place;
                    found.clear();
                    if (!map.search(hashes[place], found::add)) {
                        return Map.of();
                    }
                }
                for (int i = 0; i < found.size(); i++) {
                    places[found.getInt(i)].add(place);
                }
            }
        }
        Map<Long, SoughtIds> led = new HashMap<>();
        for (int segment = 0; segment < places.length; segment++) {
            led.put(map.first + segment, new SoughtIds(at(hashes, places[segment]), at(eventTimesMs, places[segment])));
        }
        return led;
    }

    private static long[] at(long[] values, IntArrayList places) {
        long[] some = new long[places.size()];
        Arrays.setAll(some, i -> values[places.getInt(i)]);
        return some;
    }
}
