package clickledger.core.ledger.shard;

import clickledger.core.ledger.read.View;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one term's leader shows to readers: its newest view that other replicas have made too. So one replica's wrong entry or
 * watermark is never read. Used on the loop.
 */
final class ShownView {
    private final ReplicaContext context;
    private final LedgerWriter writer;
    private final Consumer<View> onShown;
    private RunSet.@Nullable Lease shown;
    private boolean asking;
    private boolean hasNewer;
    private boolean ended;

    /** Completes when the next view that it asks about is shown. */
    private CompletableFuture<Done> next = new CompletableFuture<>();

    private CompletableFuture<Done> caughtUp = CompletableFuture.completedFuture(Done.DONE);

    ShownView(ReplicaContext context, LedgerWriter writer, Consumer<View> onShown) {
        this.context = context;
        this.writer = writer;
        this.onShown = onShown;
    }

    /** Nothing is shown any more that lacks an entry of the log which has been applied by now. */
    void catchUp() {
        caughtUp = writer.settled().thenCompose(_ -> {
            CompletableFuture<Done> done = next;
            offer();
            return done;
        });
    }

    /** Also completes when the term has ended. */
    CompletableFuture<Done> caughtUp() {
        return caughtUp;
    }

    /** Only once it has {@link #caughtUp}. */
    RunSet.Lease lease() {
        return Objects.requireNonNull(shown);
    }

    /** The run set has a new view. */
    void offer() {
        hasNewer = true;
        if (!asking && !ended) {
            ask();
        }
    }

    void end() {
        ended = true;
        if (shown != null) {
            shown.release();
        }
        next.complete(Done.DONE);
    }

    private void ask() {
        asking = true;
        hasNewer = false;
        CompletableFuture<Done> done = next;
        next = new CompletableFuture<>();
        RunSet.Lease candidate = writer.runSet().lease();
        candidate.hold();
        context.loop().orStop(context.verified(writer.viewIndex()).thenRun(() -> {
            asking = false;
            if (ended) {
                candidate.release();
            } else {
                show(candidate);
            }
            done.complete(Done.DONE);
        }));
    }

    private void show(RunSet.Lease candidate) {
        if (shown != null) {
            shown.release();
        }
        shown = candidate;
        onShown.accept(candidate.view());
        if (hasNewer) {
            ask();
        }
    }
}
