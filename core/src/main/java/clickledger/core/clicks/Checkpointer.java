package clickledger.core.clicks;

import clickledger.core.clicks.archive.Archive;
import clickledger.core.clicks.archive.ArchiveState;
import clickledger.core.clicks.growth.HandOver;
import clickledger.core.clicks.growth.Ownership;
import clickledger.core.clicks.growth.Seed;
import clickledger.core.clicks.ids.IdCheckpoint;
import clickledger.core.clicks.ids.IdIndex;
import clickledger.core.clicks.outbox.Outbox;
import clickledger.core.clicks.salting.Batches;
import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.io.FileRef;
import clickledger.core.io.Wire;
import clickledger.core.mending.DecisionChecks;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Loop;
import clickledger.core.replica.ReplicaContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves checkpoints while the log goes on. Capturing one only freezes things; its files are written off the loop. A
 * checkpoint waits for the archive to hold its segments, since the log is trimmed behind it. A capture that still waits for its turn is replaced by the next,
 * unless it is to be a {@link Seed}.
 */
final class Checkpointer {
    private record Capture(
            long index,
            ClickMachine.State machine,
            CompletableFuture<IdCheckpoint> ids,
            long verdictGeneration,
            DecisionChecks.Saved checks,
            CompletableFuture<ArchiveState> archive,
            Ownership.@Nullable State ownership,
            HandOver.@Nullable Fence fence) {}

    private final ReplicaContext context;
    private final Loop loop;
    private final IdIndex ids;
    private final VerdictStore verdicts;
    private final Batches sums;
    private final Outbox outbox;
    private final Archive archive;

    private final ArrayDeque<Capture> waiting = new ArrayDeque<>();
    private @Nullable Seed seed;
    private CompletableFuture<?> idsWritten = CompletableFuture.completedFuture(Done.DONE);
    private boolean saving;
    private long capturedBatches;
    private long lastTookMs;

    Checkpointer(
            ReplicaContext context,
            IdIndex ids,
            VerdictStore verdicts,
            Batches sums,
            Outbox outbox,
            Archive archive,
            @Nullable Seed seed) {
        this.seed = seed;
        this.context = context;
        this.ids = ids;
        this.verdicts = verdicts;
        this.sums = sums;
        this.outbox = outbox;
        this.archive = archive;
        loop = context.loop();
    }

    /** Captures the shard as it is after the entry at {@code index}. */
    void capture(
            long index,
            ClickMachine.State machine,
            DecisionChecks.Saved checks,
            Ownership.@Nullable State ownership,
            HandOver.@Nullable Fence fence) {
        // Lookups are slower until this has run, so it doesn't wait for the save's turn.
        Supplier<IdCheckpoint> writeIds = ids.checkpoint();
        CompletableFuture<IdCheckpoint> savedIds = idsWritten.thenCompose(_ -> loop.background(writeIds::get));
        idsWritten = savedIds;
        loop.orStop(savedIds);
        // However slow the saves are, a follower then holds the changes of two segments at most.
        sums.sumThrough(capturedBatches);
        capturedBatches = machine.batches();
        waiting.removeIf(earlier -> earlier.fence() == null);
        waiting.add(new Capture(
                index, machine, savedIds, verdicts.freeze(), checks, archive.stateOnceHeld(), ownership, fence));
        saveNext();
    }

    long lastTookMs() {
        return lastTookMs;
    }

    private void saveNext() {
        if (saving || waiting.isEmpty()) {
            return;
        }
        Capture capture = waiting.remove();
        saving = true;
        long startMs = loop.elapsedMs();
        loop.orStop(save(capture).thenRun(() -> {
            lastTookMs = loop.elapsedMs() - startMs;
            saving = false;
            saveNext();
        }));
    }

    /** The outbox goes last, because by then most of its batches have been delivered and need neither summing nor a file. */
    private CompletableFuture<?> save(Capture capture) {
        CompletableFuture<IdCheckpoint> savedIds = capture.ids();
        CompletableFuture<VerdictStore.Flushed> flushed =
                verdicts.flush(capture.verdictGeneration(), capture.machine().stampMs());
        return CompletableFuture.allOf(savedIds, flushed, capture.archive())
                .thenCompose(_ -> {
                    sums.sumThrough(capture.machine().batches());
                    return outbox.save(capture.machine().batches());
                })
                .thenCompose(savedOutbox -> commit(capture, savedIds.join(), flushed.join(), savedOutbox));
    }

    private CompletableFuture<?> commit(
            Capture capture, IdCheckpoint savedIds, VerdictStore.Flushed flushed, Outbox.State savedOutbox) {
        ArchiveState archived = capture.archive().join();
        Ownership.State ownership = capture.ownership();
        SavedShard own = new SavedShard(
                capture.machine(),
                savedIds.state(),
                flushed.state(),
                savedOutbox,
                archived,
                capture.checks(),
                ownership,
                null);
        List<FileRef> ownFiles = Stream.of(savedIds.files(), flushed.files(), savedOutbox.files(), archived.files())
                .flatMap(List::stream)
                .toList();
        if (capture.fence() != null) {
            seed = Seeds.of(context.spec(), own, ownFiles, capture.fence().tooOld());
        } else if (ownership == null || !ownership.keepsSeed()) {
            seed = null;
        }
        SavedShard state = own.keeping(seed);
        List<FileRef> files = seed == null
                ? ownFiles
                : Stream.concat(ownFiles.stream(), seed.files().stream())
                        .distinct()
                        .toList();
        return loop.background(() -> new Checkpoint(capture.index(), Wire.encode(state), files))
                .thenCompose(context::save)
                .thenRun(() -> {
                    ids.checkpointSaved(savedIds);
                    verdicts.deleteObsolete(flushed.files());
                    outbox.deleteObsolete(savedOutbox);
                });
    }
}
