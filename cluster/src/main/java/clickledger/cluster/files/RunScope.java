package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work on a replica's files that belongs to one of its runs, and ends with it. It runs on the node's loop. */
final class RunScope {
    private static final Logger LOG = LoggerFactory.getLogger(RunScope.class);

    /** So that a spell of errors, such as a lack of descriptors, skips few files. */
    private static final long REST_AFTER_ERROR_MS = 1000;

    final NodeLoop loop;
    final FileSet files;
    final FileStore store;

    private final BooleanSupplier hasEnded;
    private final List<CompletableFuture<?>> inFolder = new ArrayList<>();

    RunScope(NodeLoop loop, FileSet files, FileStore store, BooleanSupplier hasEnded) {
        this.loop = loop;
        this.files = files;
        this.store = store;
        this.hasEnded = hasEnded;
    }

    boolean hasEnded() {
        return hasEnded.getAsBoolean();
    }

    /** Work in the replica's folder, for which the run's end waits. So it must not wait for a cold disk, which may hang. */
    <T> CompletableFuture<T> inFolder(Supplier<CompletableFuture<T>> work) {
        if (hasEnded()) {
            return CompletableFuture.failedFuture(new CancellationException("the replica has stopped"));
        }
        CompletableFuture<T> started = work.get();
        inFolder.removeIf(CompletableFuture::isDone);
        inFolder.add(started.handle((_, _) -> Done.DONE));
        return started;
    }

    /** Likewise. */
    <T> CompletableFuture<T> blocking(Callable<T> work) {
        return inFolder(() -> loop.blocking(work));
    }

    /** The files that a listed one names, or nothing if it is a part that can't be read. */
    CompletableFuture<Optional<List<FileRef>>> namedBy(FileRef listed) {
        return CheckpointPart.isPart(listed)
                ? blocking(() -> CheckpointPart.namedByIfSound(store, listed))
                : CompletableFuture.completedFuture(Optional.of(List.of()));
    }

    CompletableFuture<?> idle() {
        return CompletableFuture.allOf(inFolder.toArray(CompletableFuture<?>[]::new));
    }

    /** It goes on until the run ends. */
    void repeat(Supplier<CompletableFuture<?>> round) {
        Futures.orLog(Steps.repeat(() -> !hasEnded(), () -> orWarn("its files", round.get())));
    }

    <T> CompletableFuture<Done> forEach(List<T> items, Function<T, CompletableFuture<?>> step) {
        Iterator<T> rest = items.iterator();
        return Steps.repeat(() -> rest.hasNext() && !hasEnded(), () -> step.apply(rest.next()));
    }

    /** Trouble with one thing doesn't keep the others from being checked. */
    CompletableFuture<Done> orWarn(String what, CompletableFuture<?> work) {
        return work.thenApply(_ -> Done.DONE).exceptionallyCompose(failure -> {
            warn(what, failure);
            return loop.after(REST_AFTER_ERROR_MS);
        });
    }

    void warn(String what, Throwable failure) {
        if (!hasEnded()) {
            LOG.warn(
                    "{}: cannot check or repair {} now, and goes on: {}",
                    files.folder().shard(),
                    what,
                    Refusal.unwrap(failure).toString());
        }
    }
}
