package clickledger.cluster.files;

import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares out how many files a node copies side by side. One at a time leaves the link idle for each file's round trips and syncs.
 * Each job has one lane whatever the others do, so none waits for another. It runs on the node's loop.
 */
public final class CopyLanes {
    /** Half of a node's streams, which leaves the rest to the shards' new files. */
    private static final int MAX_LANES = 8;

    private final Map<Integer, Integer> downloads = new HashMap<>();
    private int lanes;
    private int forStarts;

    /** Of all the files that have found room, and of those among them whose copies have ended. */
    private long claimedBytes;

    private long releasedBytes;

    /** As {@link Steps#drain}, in as many lanes as are free. */
    <T> CompletableFuture<Done> drain(Deque<T> queue, Function<T, CompletableFuture<?>> step) {
        Job<T> job = new Job<>(queue, step);
        job.addLane();
        return job.ended;
    }

    /** The source that gives this node the fewest files now, and the first of equals. */
    Optional<Integer> leastBusy(List<Integer> sources) {
        return sources.stream().min(Comparator.comparing(node -> downloads.getOrDefault(node, 0)));
    }

    <T> CompletableFuture<T> from(int node, Supplier<CompletableFuture<T>> download) {
        CompletableFuture<T> started = download.get();
        downloads.merge(node, 1, Integer::sum);
        return started.whenComplete((_, _) -> downloads.merge(node, -1, Integer::sum));
    }

    /** Gives nothing, and copies nothing, unless there is room for the file beside those that are under way. */
    <T> CompletableFuture<Optional<T>> ifRoomFor(
            long bytes, Supplier<CompletableFuture<Long>> spareBytes, Supplier<CompletableFuture<T>> copy) {
        // One that ends while the disk is asked may be missing from its answer.
        long releasedBefore = releasedBytes;
        return spareBytes.get().thenCompose(spare -> {
            if (claimedBytes - releasedBefore + bytes > spare) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            CompletableFuture<T> started = copy.get();
            claimedBytes += bytes;
            return started.whenComplete((_, _) -> releasedBytes += bytes).thenApply(Optional::of);
        });
    }

    /** A replica can't vote before it has this file, so old files give way. */
    <T> CompletableFuture<T> forStart(Supplier<CompletableFuture<T>> copy) {
        CompletableFuture<T> started = copy.get();
        forStarts++;
        return started.whenComplete((_, _) -> forStarts--);
    }

    boolean isAStartCopying() {
        return forStarts > 0;
    }

    private final class Job<T> {
        final CompletableFuture<Done> ended = new CompletableFuture<>();

        private final Deque<T> queue;
        private final Function<T, CompletableFuture<?>> step;
        private int ownLanes;
        private @Nullable Throwable failure;

        Job(Deque<T> queue, Function<T, CompletableFuture<?>> step) {
            this.queue = queue;
            this.step = step;
        }

        void addLane() {
            lanes++;
            ownLanes++;
            Futures.whenDone(
                    Steps.repeat(() -> hasMore() && (ownLanes == 1 || lanes <= MAX_LANES), this::takeNext),
                    (_, failed) -> laneEnded(failed));
        }

        private boolean hasMore() {
            return !queue.isEmpty() && failure == null;
        }

        private CompletableFuture<?> takeNext() {
            CompletableFuture<?> taken = step.apply(queue.removeFirst());
            if (!taken.isDone() && hasMore() && lanes < MAX_LANES) {
                addLane();
            }
            return taken;
        }

        private void laneEnded(@Nullable Throwable failed) {
            lanes--;
            ownLanes--;
            failure = failure == null ? failed : failure;
            if (ownLanes == 0) {
                var _ = failure == null ? ended.complete(Done.DONE) : ended.completeExceptionally(failure);
            }
        }
    }
}
