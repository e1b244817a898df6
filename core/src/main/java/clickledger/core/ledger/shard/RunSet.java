package clickledger.core.ledger.shard;

import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.MergeTiers;
import clickledger.core.ledger.read.View;
import clickledger.core.ledger.store.RunStore;
import clickledger.core.ledger.store.RunSummary;
import clickledger.core.ledger.store.SortedRun;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a replica's runs: it writes the newest to disk, merges files, and deletes those that nothing needs.
 */
final class RunSet {
    private static final Logger LOG = LoggerFactory.getLogger(RunSet.class);
    private static final MergeTiers<Filed> TIERS = new MergeTiers<>(Filed::firstFlush, Filed::flushes);
    private static final long FIRST_PAUSE_MS = 1000;
    private static final long LONGEST_PAUSE_MS = 600_000;

    private final ReplicaContext context;
    private final RunStore store;
    private final LedgerLimits limits;
    private final List<Filed> filed = new ArrayList<>();
    private final List<SortedRun> inMemory = new ArrayList<>();
    private final List<Filed> merging = new ArrayList<>();
    private final List<FileRef> replaced = new ArrayList<>();
    private final List<Lease> earlierLeases = new ArrayList<>();
    private Lease lease;
    private Runnable watcher = () -> {};

    /** A run file that holds {@code flushes} flushes, from number {@code firstFlush} on. */
    record Saved(FileRef file, RunSummary summary, long firstFlush, long flushes) {}

    private record Filed(SortedRun run, long firstFlush, long flushes) {}

    /** A view, and how many reads are using its files. Reads begin on the loop and end on any thread. */
    record Lease(View view, AtomicInteger readers) {
        /** Only the present lease, or one that is held already. */
        void hold() {
            readers.incrementAndGet();
        }

        void release() {
            readers.decrementAndGet();
        }

        /** Runs a read of the view with {@code executor}, and keeps the view's files until it ends. */
        <T> CompletableFuture<T> read(Function<Callable<T>, CompletableFuture<T>> executor, Function<View, T> read) {
            return withView(_ -> executor.apply(() -> read.apply(view)));
        }

        /** Starts a read of the view, and keeps the view's files until its future completes. */
        <T> CompletableFuture<T> withView(Function<View, CompletableFuture<T>> read) {
            hold();
            return read.apply(view).whenComplete((_, _) -> release());
        }
    }

    RunSet(ReplicaContext context, RunStore store, LedgerLimits limits, List<Saved> saved, long watermarkMs) {
        this.context = context;
        this.store = store;
        this.limits = limits;
        saved.forEach(
                run -> filed.add(new Filed(store.openRun(run.file(), run.summary()), run.firstFlush(), run.flushes())));
        lease = newLease(watermarkMs);
    }

    View view() {
        return lease.view();
    }

    /** Of the present view. */
    Lease lease() {
        return lease;
    }

    <T> CompletableFuture<T> read(Function<Callable<T>, CompletableFuture<T>> executor, Function<View, T> read) {
        return lease.read(executor, read);
    }

    void add(List<SortedRun> runs, long watermarkMs) {
        inMemory.addAll(runs);
        show(watermarkMs);
    }

    void show(long watermarkMs) {
        earlierLeases.add(lease);
        earlierLeases.removeIf(earlier -> earlier.readers().get() == 0);
        lease = newLease(watermarkMs);
        watcher.run();
    }

    /** The one watcher is told of each later view. */
    void onNewView(Runnable newWatcher) {
        watcher = newWatcher;
    }

    /** Writes the runs up to a publish as one file, and gives all files. One flush at a time, in order. */
    CompletableFuture<List<Saved>> flush(long throughPublish) {
        List<SortedRun> runs = inMemory.stream()
                .filter(run -> run.summary().lastPublish() <= throughPublish)
                .toList();
        if (runs.isEmpty()) {
            return CompletableFuture.completedFuture(saved());
        }
        return context.loop().background(() -> store.merge(runs)).thenApply(run -> {
            inMemory.subList(0, runs.size()).clear();
            filed.add(new Filed(
                    run,
                    filed.isEmpty()
                            ? 0
                            : filed.getLast().firstFlush() + filed.getLast().flushes(),
                    1));
            show(view().watermarkMs());
            startMerges();
            return saved();
        });
    }

    /** Deletes merged files that neither the durable checkpoint nor a running read needs. */
    CompletableFuture<?> sweep(List<FileRef> checkpointed) {
        List<FileRef> unused = replaced.stream()
                .filter(file -> !checkpointed.contains(file) && !isBeingRead(file))
                .toList();
        if (unused.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        replaced.removeAll(unused);
        return context.loop().background(() -> {
            unused.forEach(file -> context.files().delete(file.name()));
            return unused;
        });
    }

    void startMerges() {
        for (List<Filed> group : TIERS.groups(filed)) {
            if (isWithinLimits(group) && !merging.contains(group.getFirst())) {
                context.loop().orStop(merge(group, FIRST_PAUSE_MS));
            }
        }
    }

    private boolean isWithinLimits(List<Filed> group) {
        return limits.allowMerging(
                group.stream().map(member -> member.run().summary()).toList());
    }

    /**
     * A merge that comes out wrong, or lacks a file, leaves its inputs in use. A restart would only merge the same files
     * again, and the host hears of a damaged one by itself.
     */
    private CompletableFuture<?> merge(List<Filed> group, long pauseMs) {
        merging.add(group.getFirst());
        List<SortedRun> runs = group.stream().map(Filed::run).toList();
        return context.loop().longPass(() -> store.merge(runs)).handle((run, failure) -> {
            Throwable cause = failure == null ? null : Refusal.unwrap(failure);
            if (cause == null) {
                replace(group, run);
            } else if (cause instanceof IllegalStateException || cause instanceof DamagedFileException) {
                LOG.warn("{} merges again later, since {}", context.shard(), cause.getMessage());
                context.loop().schedule(pauseMs, () -> {
                    merging.remove(group.getFirst());
                    context.loop().orStop(merge(group, Math.min(2 * pauseMs, LONGEST_PAUSE_MS)));
                });
            } else {
                throw new CompletionException(cause);
            }
            return Done.DONE;
        });
    }

    private void replace(List<Filed> group, SortedRun merged) {
        Filed first = group.getFirst();
        merging.remove(first);
        int at = filed.indexOf(first);
        filed.subList(at, at + group.size()).clear();
        filed.add(at, new Filed(merged, first.firstFlush(), first.flushes() * group.size()));
        group.forEach(input -> replaced.add(input.run().file()));
        show(view().watermarkMs());
        startMerges();
    }

    private boolean isBeingRead(FileRef file) {
        return earlierLeases.stream()
                .filter(earlier -> earlier.readers().get() > 0)
                .flatMap(earlier -> earlier.view().runs().stream())
                .anyMatch(run -> run.file().equals(file));
    }

    List<Saved> saved() {
        return filed.stream()
                .map(each -> new Saved(each.run().file(), each.run().summary(), each.firstFlush(), each.flushes()))
                .toList();
    }

    private Lease newLease(long watermarkMs) {
        List<SortedRun> runs =
                Stream.concat(filed.stream().map(Filed::run), inMemory.stream()).toList();
        return new Lease(new View(runs, watermarkMs), new AtomicInteger());
    }
}
