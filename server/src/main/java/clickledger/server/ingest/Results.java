package clickledger.server.ingest;

import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gathers from a request's parts the results of the items that were not accepted. Safe for any thread. */
final class Results {
    private final CompletableFuture<List<ItemResult>> all = new CompletableFuture<>();

    // Guarded by this.
    private final List<ItemResult> gathered;
    private int partsLeft;

    Results(int parts, List<ItemResult> invalid) {
        partsLeft = parts;
        gathered = new ArrayList<>(invalid);
        if (parts == 0) {
            all.complete(gathered);
        }
    }

    /** Completes once every part has reported, and never fails. */
    CompletableFuture<List<ItemResult>> all() {
        return all;
    }

    /** Each part calls this once. */
    void report(List<ItemResult> ofPart) {
        boolean last;
        synchronized (this) {
            gathered.addAll(ofPart);
            last = --partsLeft == 0;
        }
        if (last) {
            all.complete(gathered);
        }
    }
}
