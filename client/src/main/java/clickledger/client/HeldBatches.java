package clickledger.client;

import clickledger.client.http.Callbacks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The callers' own batches of clicks that have no outcome yet, so that a verdict can wait for its click. A client that sends no verdict
 * pays nothing for each click. Thread-safe.
 */
final class HeldBatches {
    /** So many of a key's bits sort out nearly all clicks, within the nearest cache. */
    private static final int FILTER_MASK = (1 << 17) - 1;

    private final Set<Held> held = ConcurrentHashMap.newKeySet();

    private record Held(Batch clicks, CompletableFuture<BatchResult> result) {}

    void add(Batch clicks, CompletableFuture<BatchResult> result) {
        Held one = new Held(clicks, result);
        held.add(one);
        Callbacks.whenDone(result, (value, failure) -> held.remove(one));
    }

    /** Adds the results of those that have a click of these verdicts. Seldom, one has only the same key. */
    void addNamedBy(Batch verdicts, List<CompletableFuture<?>> results) {
        if (held.isEmpty()) {
            return;
        }
        int[] wanted = verdicts.keys().clone();
        Arrays.sort(wanted);
        BitSet filter = new BitSet(FILTER_MASK + 1);
        Arrays.stream(wanted).forEach(key -> filter.set(key & FILTER_MASK));
        held.forEach(one -> {
            for (int key : one.clicks.keys()) {
                if (filter.get(key & FILTER_MASK) && Arrays.binarySearch(wanted, key) >= 0) {
                    results.add(one.result);
                    return;
                }
            }
        });
    }
}
