package clickledger.bench.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Counts the figures that are not as expected, and keeps the first few. Thread-safe. */
final class Mismatches {
    private static final int KEPT = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    synchronized void compare(String what, Object expected, Object actual) {
        if (!expected.equals(actual) && count++ < KEPT) {
            examples.add(what + ": expected " + expected + ", found " + actual);
        }
    }

    /** Compares both ways, taking what is missing for zero. Returns how many keys there were. */
    <K> int compareAll(Map<K, ClickTotals> expected, Map<K, ClickTotals> actual, Function<K, String> name) {
        Set<K> keys = new HashSet<>(expected.keySet());
        keys.addAll(actual.keySet());
        for (K key : keys) {
            compare(
                    name.apply(key),
                    expected.getOrDefault(key, ClickTotals.ZERO),
                    actual.getOrDefault(key, ClickTotals.ZERO));
        }
        return keys.size();
    }

    synchronized long count() {
        return count;
    }

    synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
