package clickledger.core.clicks;

import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.ids.IdTable;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Loop;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a replica's {@link IdTable} in the background, while the replica applies entries, and then keeps it saved. */
final class TableKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(TableKeeper.class);

    private static final long LOOK_MS = 1000;

    /** Long enough to tell whether the shard is busy. */
    private static final long MIN_PAUSE_MS = 100;

    /** Saving gives way to a shard that takes more rows than this, since the disk then limits its rate. */
    private static final long BUSY_ROWS_PER_MS = 200;

    private static final long BYTES_PER_MS = 16_000;
    private static final long BUSY_BYTES_PER_MS = 1000;
    private static final long FAILED_PAUSE_MS = 60_000;

    private final ReplicaContext context;
    private final Loop loop;
    private final IdIndex ids;
    private final IdTable table;
    private long lookedMs;
    private long lookedPosition;

    TableKeeper(ReplicaContext context, IdIndex ids) {
        this.context = context;
        this.ids = ids;
        table = ids.table();
        loop = context.loop();
    }

    void start() {
        if (context.replaysAfterDispute()) {
            // Whatever made its state wrong may have been saved with the table.
            table.forgetSaved();
        }
        saveAfter(LOOK_MS);
        if (table.isBuilt()) {
            return;
        }
        long startMs = loop.elapsedMs();
        loop.orStop(Futures.each(IntStream.range(0, table.builders()).boxed().toList(), _ -> build())
                .thenCompose(_ -> loop.background(this::finish))
                .thenRun(() -> LOG.info(
                        "{} has its table of ids after {} ms, with {} stripes loaded, and can lead",
                        context.shard(),
                        loop.elapsedMs() - startMs,
                        table.loadedStripes())));
    }

    /** Each step queues anew, so that sums and checkpoints get their turns between. */
    private CompletableFuture<Done> build() {
        return loop.background(table::buildSome)
                .thenCompose(more -> more ? build() : CompletableFuture.completedFuture(Done.DONE));
    }

    private void saveAfter(long pauseMs) {
        lookedMs = loop.elapsedMs();
        lookedPosition = ids.nextPosition();
        loop.schedule(pauseMs, this::save);
    }

    private void save() {
        if (context.diskLow() || !table.isWorthSaving()) {
            saveAfter(LOOK_MS);
            return;
        }
        boolean isBusy = ids.nextPosition() - lookedPosition > BUSY_ROWS_PER_MS * (loop.elapsedMs() - lookedMs);
        loop.whenDone(loop.blocking(table::saveSome), (bytes, failure) -> {
            if (failure != null) {
                LOG.warn(
                        "{} cannot save its table of ids: {}",
                        context.shard(),
                        Refusal.unwrap(failure).toString());
                saveAfter(FAILED_PAUSE_MS);
            } else {
                saveAfter(
                        bytes == 0
                                ? LOOK_MS
                                : Math.max(MIN_PAUSE_MS, bytes / (isBusy ? BUSY_BYTES_PER_MS : BYTES_PER_MS)));
            }
        });
    }

    private Done finish() {
        table.finishBuild();
        return Done.DONE;
    }
}
