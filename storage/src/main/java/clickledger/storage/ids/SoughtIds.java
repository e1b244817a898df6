package clickledger.storage.ids;

import clickledger.core.clicks.ids.IdHistory;
import clickledger.core.clicks.ids.SegmentInfo;
import clickledger.core.model.ClickRules;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;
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

    SoughtIds only(LongPredicate wantsHash) {
        LongArrayList kept = new LongArrayList();
        LongArrayList timesMs = new LongArrayList();
        for (int i = 0; i < hashes.length; i++) {
            if (wantsHash.test(hashes[i])) {
                kept.add(hashes[i]);
                timesMs.add(eventTimesMs[i]);
            }
        }
        return new SoughtIds(kept.toLongArray(), timesMs.toLongArray());
    }
}
