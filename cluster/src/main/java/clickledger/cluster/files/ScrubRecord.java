package clickledger.cluster.files;

import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Done;
import java.util.concurrent.CompletableFuture;

/** Keeps a replica's {@link ScrubProgress} on its disk. A failure costs only some reading after the next restart. It runs on the node's loop. */
final class ScrubRecord {
    private final RunScope run;
    private ScrubProgress saved = ScrubProgress.NONE;
    private CompletableFuture<Done> saving = Steps.done();

    // Where the whole pass stands.
    String listed = "";
    int checkedFiles;

    ScrubRecord(RunScope run) {
        this.run = run;
    }

    CompletableFuture<Done> load() {
        saving = run.orWarn(
                "its progress",
                run.blocking(run.files.folder()::readScrubProgress).thenAccept(progress -> {
                    saved = progress;
                    listed = progress.listed();
                    checkedFiles = progress.checkedFiles();
                    if (!run.hasEnded()) {
                        progress.unrepaired().forEach(run.files::markLost);
                    }
                }));
        return saving;
    }

    CompletableFuture<Done> save() {
        saving = saving.thenCompose(_ -> {
            ScrubProgress now = new ScrubProgress(listed, checkedFiles, run.files.lost());
            if (now.equals(saved) || run.hasEnded()) {
                return Steps.done();
            }
            return run.orWarn(
                    "its progress",
                    run.blocking(() -> run.files.folder().writeScrubProgress(now))
                            .thenRun(() -> saved = now));
        });
        return saving;
    }
}
