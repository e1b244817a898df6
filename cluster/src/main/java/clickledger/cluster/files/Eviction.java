package clickledger.cluster.files;

import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes a running replica's copies of offloaded files, in its cold folder too. It is the only code that does. It runs on the node's
 * loop.
 */
final class Eviction {
    private static final long PAUSE_MS = 2000;
    private static final long PAUSE_AFTER_REFUSAL_MS = 20_000;

    private final RunScope run;
    private final ShardFolder folder;
    private final OffloadedFiles offloaded;

    /** Listed files of which this run has nothing left to delete. Each pass looks at one again, since a late copy may have come. */
    private final SequencedSet<FileRef> gone = new LinkedHashSet<>();

    private boolean keptAny;

    Eviction(RunScope run) {
        this.run = run;
        folder = run.files.folder();
        offloaded = run.files.offloaded();
    }

    /** It goes on until the run ends. */
    void start() {
        if (offloaded.isInUse()) {
            run.repeat(() ->
                    run.loop.after(keptAny ? PAUSE_AFTER_REFUSAL_MS : PAUSE_MS).thenCompose(_ -> pass()));
        }
    }

    private CompletableFuture<?> pass() {
        keptAny = false;
        if (!gone.isEmpty()) {
            gone.removeFirst();
        }
        return run.loop
                .blocking(() -> folder.listedFiles().stream()
                        .filter(listed -> !gone.contains(listed) && offloaded.covers(listed))
                        .toList())
                .thenCompose(due -> run.forEach(due, this::evictAllOf));
    }

    private CompletableFuture<?> evictAllOf(FileRef listed) {
        CompletableFuture<Optional<List<FileRef>>> named = CheckpointPart.isPart(listed)
                ? run.namedBy(listed)
                : CompletableFuture.completedFuture(Optional.of(List.of(listed)));
        return named.thenCompose(files -> files.isEmpty()
                ? Steps.done()
                : present(files.get()).thenCompose(here -> {
                    if (here.isEmpty()) {
                        gone.add(listed);
                    }
                    return run.forEach(here, this::evict);
                }));
    }

    private CompletableFuture<List<FileRef>> present(List<FileRef> files) {
        return run.blocking(() -> files.stream()
                .filter(file -> folder.disk().exists(folder.pathOf(file.name())) && !isNeededForALaterDay(file))
                .toList());
    }

    /** A recount's evidence that was logged twice may belong to two days, and then goes with the second. */
    private boolean isNeededForALaterDay(FileRef file) {
        return file.name().endsWith(FileStore.ARCHIVE_SUFFIX)
                && ArchiveNames.segmentOf(file.name()).isEmpty()
                && NamedFile.find(
                                run.store,
                                folder.listedFiles().stream()
                                        .filter(listed -> !offloaded.covers(listed))
                                        .toList(),
                                file.name())
                        .isPresent();
    }

    /** The run's end doesn't wait for the buckets. A copy that they lack is kept, and they are mended if they can be. */
    private CompletableFuture<?> evict(FileRef file) {
        return run.loop
                .blocking(() -> offloaded.tier().mayDelete(folder.shard(), file))
                .whenComplete((may, failure) -> keptAny |= failure != null || !may)
                .thenCompose(may -> !may
                        ? Steps.done()
                        : run.blocking(() -> {
                            run.store.delete(file.name());
                            return Done.DONE;
                        }));
    }
}
