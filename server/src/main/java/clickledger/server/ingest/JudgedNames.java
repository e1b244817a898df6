package clickledger.server.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** What one request's unknown fields were found to be. Its items mostly have the same few. */
final class JudgedNames<V> {
    private static final int MAX_NAMES = 1000;

    private final Function<String, V> judge;
    private final Map<String, V> known = new HashMap<>();

    JudgedNames(Function<String, V> judge) {
        this.judge = judge;
    }

    V of(String name) {
        if (known.size() > MAX_NAMES) {
            known.clear();
        }
        return known.computeIfAbsent(name, judge);
    }
}
