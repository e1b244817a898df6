package clickledger.recount;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A slice's {@link GrossSums} by source and service day, as long as there are not too many. Safe for any thread. */
final class GrossSources {
    /** Of the heap, with a long name. */
    static final int BYTES_A_SUM = 400;

    private record Key(String source, long dayStartMs) {}

    private static final class Sum {
        long clicks;
        long costMicros;

        synchronized void add(long moreClicks, long moreMicros) {
            clicks += moreClicks;
            costMicros = Math.addExact(costMicros, moreMicros);
        }
    }

    private final ServiceDays days;
    private final long maxSums;
    private final Map<Key, Sum> sums = new ConcurrentHashMap<>();
    private volatile boolean hasAll = true;

    GrossSources(ServiceDays days, long maxSums) {
        this.days = days;
        this.maxSums = maxSums;
    }

    void add(String source, long eventTimeMs, long clicks, long costMicros) {
        if (hasAll) {
            sums.computeIfAbsent(new Key(source, days.startOf(eventTimeMs)), _ -> new Sum())
                    .add(clicks, costMicros);
            if (sums.size() > maxSums) {
                hasAll = false;
            }
        }
    }

    boolean hasAll() {
        return hasAll;
    }

    /** Fills the table {@code gross}. */
    void load(Database database) {
        database.append(
                "gross",
                into -> sums.forEach((key, sum) ->
                        into.accept(new Object[] {key.source(), key.dayStartMs(), sum.clicks, sum.costMicros})));
    }
}
