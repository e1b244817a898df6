package clickledger.storage.verdicts;

import clickledger.core.clicks.verdicts.VerdictStore;
import clickledger.core.clicks.verdicts.Verdicts;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.ScratchStore;
import clickledger.core.io.Wire;
import clickledger.core.replica.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Makes lost runs again from a replay. Where the log cut the generations is not archived, so a new run may hold more than
 * the lost one did. That does no harm: each further value is the one that an older run has, or a newer run hides it.
 */
final class RunRebuild implements VerdictStore.Rebuild {
    private static final long MAX_OPEN_BYTES = 32 << 20;

    /** The scratch store has no replica, and its writes and merges may keep the caller waiting. */
    private static final class Inline implements Loop {
        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void schedule(long delayMs, Runnable task) {
            task.run();
        }

        @Override
        public long elapsedMs() {
            return 0;
        }

        @Override
        public <T> CompletableFuture<T> background(Callable<T> work) {
            try {
                return CompletableFuture.completedFuture(work.call());
            } catch (Exception failure) {
                throw new IllegalStateException("cannot write the scratch runs", failure);
            }
        }

        @Override
        public <T> CompletableFuture<T> query(Callable<T> work) {
            return background(work);
        }
    }

    private final FileStore files;
    private final ScratchStore scratchFiles;
    private final RunVerdictStore scratch;
    private final long nextGeneration;
    private final List<RunInfo> runs;
    private final Queue<RunInfo> lost;
    private final Map<FileRef, FileRef> replacements = new HashMap<>();

    /** {@code lost} is oldest first. */
    RunRebuild(FileStore files, long hashKey, RunVerdictStore.State state, List<RunInfo> lost) {
        this.files = files;
        this.lost = new ArrayDeque<>(lost);
        nextGeneration = state.nextGeneration();
        runs = new ArrayList<>(state.runs());
        scratchFiles = new ScratchStore(files);
        scratch = new RunVerdictStore(scratchFiles, new Inline(), hashKey, null, 0);
    }

    @Override
    public long oldestMs() {
        return lost.element().span().oldestMs();
    }

    @Override
    public VerdictStore scratch() {
        return scratch;
    }

    @Override
    public boolean reached(long stampMs) {
        while (!lost.isEmpty() && lost.element().span().newestMs() < stampMs) {
            RunInfo old = lost.remove();
            Verdicts.noteLostMisses(scratch, old.span().newestMs());
            flush(old.span().oldestMs());
            RunInfo rebuilt = scratch.copyAs(old.span(), files, old.span().rebuiltFileName());
            runs.set(runs.indexOf(old), rebuilt);
            replacements.put(old.file(), rebuilt.file());
        }
        if (!lost.isEmpty() && scratch.openBytes() >= MAX_OPEN_BYTES) {
            flush(stampMs);
        }
        return !lost.isEmpty();
    }

    @Override
    public VerdictStore.Rebuilt finish() {
        reached(Long.MAX_VALUE);
        return new VerdictStore.Rebuilt(Wire.pack(new RunVerdictStore.State(nextGeneration, runs)), replacements);
    }

    @Override
    public void close() {
        scratchFiles.close();
    }

    private void flush(long stampMs) {
        scratch.flush(scratch.freeze(), stampMs).join();
        scratch.deleteObsolete(List.of());
    }
}
