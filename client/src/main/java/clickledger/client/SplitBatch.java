package clickledger.client;

import clickledger.client.http.Routes;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends a caller's own batch as one request for each leader. All items of an id are in one of them, in their order. */
final class SplitBatch {
    private SplitBatch() {}

    /** Completes once every part has, also if one fails. */
    static CompletableFuture<BatchResult> deliver(
            Batch whole, Routes routes, Function<Batch, CompletableFuture<BatchResult>> deliver) {
        if (whole.isSorted || !routes.areKnown() || whole.size() < 2 * OpenBatches.FEWEST_DIRECT_ITEMS) {
            return deliver.apply(whole);
        }
        OpenBatches<Integer> sorted = new OpenBatches<>(() -> routes, whole.kind, Batch.MAX_ITEMS, 0);
        for (int position = 0; position < whole.size(); position++) {
            sorted.addItem(whole.items, whole.startOf(position), whole.lengthOf(position), position, () -> 0);
        }
        sorted.closeAll();
        List<OpenBatches.Closed<Integer>> parts = sorted.takeClosed();
        List<CompletableFuture<BatchResult>> results =
                parts.stream().map(part -> deliver.apply(part.batch())).toList();
        Outcome[] outcomes = new Outcome[whole.size()];
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    int requests = 0;
                    for (int part = 0; part < parts.size(); part++) {
                        BatchResult result = results.get(part).join();
                        List<Integer> positions = parts.get(part).tags();
                        for (int item = 0; item < positions.size(); item++) {
                            outcomes[positions.get(item)] = result.outcomes().get(item);
                        }
                        requests += result.requests();
                    }
                    return new BatchResult(Collections.unmodifiableList(Arrays.asList(outcomes)), requests);
                });
    }
}
