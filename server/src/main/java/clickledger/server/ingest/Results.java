package clickledger.server.ingest;

import clickledger.core.replica.Refusal;
import clickledger.server.http.Call;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Gathers from a request's parts the results of the items that were not accepted. Safe for any thread. */
final class Results {
    private final CompletableFuture<List<ItemResult>> all = new CompletableFuture<>();

    // Guarded by this.
    private final List<ItemResult> gathered;
    private final Set<ItemGroup> awaited;

    Results(List<? extends ParsedBatch.Routed<? extends ItemGroup>> parts, List<ItemResult> invalid) {
        gathered = new ArrayList<>(invalid);
        awaited = new ReferenceOpenHashSet<>(parts.size());
        parts.forEach(routed -> awaited.add(routed.part()));
        if (parts.isEmpty()) {
            all.complete(gathered);
        }
    }

    /** Completes once every part has reported, and never fails. */
    CompletableFuture<List<ItemResult>> all() {
        return all;
    }

    /**
     * The same on that executor, but in time for the call's answer. The parts' own timeouts nearly always come first, and can say that
     * nothing was stored. But they begin only as a part leaves, and run on loops that may be busy.
     */
    CompletableFuture<List<ItemResult>> inTimeFor(Call call, Executor executor) {
        Future<?> timer = call.loop().schedule(this::giveUp, call.leftMs(), TimeUnit.MILLISECONDS);
        return all.whenCompleteAsync((_, _) -> timer.cancel(false), executor);
    }

    /** Only a part's first report counts. */
    void report(ItemGroup part, List<ItemResult> ofPart) {
        boolean last;
        synchronized (this) {
            if (!awaited.remove(part)) {
                return;
            }
            gathered.addAll(ofPart);
            last = awaited.isEmpty();
        }
        if (last) {
            all.complete(gathered);
        }
    }

    /** The parts go on, and may yet be stored. */
    private void giveUp() {
        Refusal late = new Refusal(Refusal.Code.UNKNOWN, "its shard did not confirm it in time");
        List<ItemGroup> parts;
        synchronized (this) {
            parts = List.copyOf(awaited);
        }
        parts.forEach(part -> report(part, part.retries(late)));
    }
}
