package clickledger.core.rules;

import clickledger.core.clicks.Search.Burst;
import clickledger.core.clicks.Search.ClickSum;
import clickledger.core.replica.Refusal;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** How many clicks each burst has, over all click shards. About 60 bytes a burst, and bounded. */
final class BurstCounts {
    private static final int MAX_BURSTS = 1_000_000;

    private final Object2IntOpenHashMap<Burst> counts = new Object2IntOpenHashMap<>();

    /** Each message brings its own copy of a source's name. */
    private final Map<String, String> sources = new HashMap<>();

    private long forgottenBeforeMs;

    void add(ClickSum sum) {
        add(sum.burst(), sum.clicks());
    }

    /** Returns the count before. */
    int add(Burst burst, int clicks) {
        String source = burst.source() == null ? null : sources.computeIfAbsent(burst.source(), name -> name);
        int before = counts.addTo(new Burst(source, burst.advertiserId(), burst.adId(), burst.minute()), clicks);
        if (counts.size() > MAX_BURSTS) {
            throw new Refusal(
                    Refusal.Code.INVALID,
                    "max_clicks_per_minute would have to count over " + MAX_BURSTS
                            + " combinations of source, ad and minute; name an advertiser or a source, or a shorter time");
        }
        return before;
    }

    int of(Burst burst) {
        return counts.getInt(burst);
    }

    void forEach(ObjIntConsumer<Burst> action) {
        counts.object2IntEntrySet().fastForEach(entry -> action.accept(entry.getKey(), entry.getIntValue()));
    }

    void forgetBefore(long startMs) {
        if (startMs > forgottenBeforeMs) {
            forgottenBeforeMs = startMs;
            counts.keySet().removeIf(burst -> burst.startMs() < startMs);
            sources.clear();
        }
    }
}
