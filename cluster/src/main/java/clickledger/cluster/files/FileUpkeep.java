package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Looks after a {@link FileSet} during one run of its replica. It runs on the node's loop. */
public final class FileUpkeep {
    /** The running replica. */
    public interface Owner {
        boolean hasEnded();

        /** Ends the run, so that the next start deals with the cause. */
        void failed(Throwable cause);

        CompletableFuture<Done> scrubLog(Pacer.Pace pace);

        /** As {@link Replica#overdueFiles}. */
        List<String> overdueFiles();

        /** Whether a start could replay it from its first entry. */
        boolean isLogWhole();

        void repairedFile(String name);

        void repairedCheckpoint();
    }

    private static final long POLL_MS = 200;

    private final FileServices services;
    private final FileSet files;
    private final Disk.Store store;
    private final Owner owner;
    private final RunScope run;
    private final FileCopier copier;
    private final ScrubRecord record;
    private final RepairQueue repairs;
    private final Inheritance inheritance;
    private final FetchPace fetchPace = new FetchPace();
    private final Map<FileRef, CompletableFuture<OptionalLong>> secondChecksums = new HashMap<>();
    private CompletableFuture<OptionalLong> lastReading = CompletableFuture.completedFuture(OptionalLong.empty());

    public FileUpkeep(FileServices services, FileSet files, Disk.Store store, Owner owner) {
        this.services = services;
        this.files = files;
        this.store = store;
        this.owner = owner;
        run = new RunScope(services.loop(), files, store, owner::hasEnded);
        copier = copierAt(services.copyPace());
        inheritance = new Inheritance(run, store, copier);
        record = new ScrubRecord(run);
        repairs = new RepairQueue(run, new ByOtherReplicas(), record);
    }

    /** It goes on until the run ends. */
    public void start() {
        new OldFileCopy(run, copier).start();
        Futures.orLog(run.loop.after(POLL_MS).thenCompose(_ -> record.load()).thenRun(() -> {
            Scrubber scrubber = new Scrubber(run, services.scrubPace(), repairs, record, owner);
            repairs.start(copier.pace(), scrubber.pace);
            scrubber.start();
            inheritance.start(owner::isLogWhole);
            new Eviction(run).start();
            new MissingFileScan(run, repairs).start();
            run.repeat(() -> run.forEach(files.suspects(), name -> run.orWarn(name, checkSuspect(name)))
                    .thenCompose(_ -> run.loop.after(POLL_MS)));
            run.repeat(() -> {
                files.setOverdue(owner.overdueFiles());
                return run.loop.after(POLL_MS);
            });
        }));
    }

    /** For a run that only stores. It goes on until the run ends. */
    public CheckpointMirror mirror(CheckpointMirror.Owner replica) {
        CheckpointMirror mirror = new CheckpointMirror(run, copier, replica);
        mirror.start();
        return mirror;
    }

    /** For a new file, as {@link ReplicaContext#fetch}. It is not held to {@code copy.rate}, since it must keep up with the clicks. */
    public CompletableFuture<Done> fetch(int node, FileRef file, BooleanSupplier mayStore) {
        Pacer pacer = new Pacer(run.loop, fetchPace.bytesPerSecond(file.sizeBytes(), run.loop.elapsedMs()));
        return run.inFolder(() -> copierAt(pacer).copy(node, file, mayStore));
    }

    /**
     * The {@link ChecksummedFiles second checksum} of a listed file that this run has not written. It reads the file once, and one
     * at a time. A damaged one has none, and is left to the scrubber.
     */
    public CompletableFuture<OptionalLong> secondChecksum(String name) {
        FileCheck check = new FileCheck(run.loop, files.folder(), copier.pace());
        return files.folder().listedFiles().stream()
                .filter(file -> file.name().equals(name))
                .findAny()
                .map(listed -> secondChecksums.computeIfAbsent(listed, file -> {
                    lastReading = lastReading
                            .thenCompose(_ -> check.secondChecksum(file))
                            .exceptionally(_ -> OptionalLong.empty());
                    return lastReading;
                }))
                .orElseGet(() -> CompletableFuture.completedFuture(OptionalLong.empty()));
    }

    public Inheritance inheritance() {
        return inheritance;
    }

    /** After the run's end. Completes once nothing of this touches the folder any more. */
    public CompletableFuture<?> close() {
        return run.idle();
    }

    private FileCopier copierAt(Pacer pacer) {
        return new FileCopier(services, files.folder(), store, pacer.until(owner::hasEnded));
    }

    /** A file that a reader has found damaged doesn't wait for the scrubber. */
    private CompletableFuture<Done> checkSuspect(String name) {
        return run.blocking(() -> NamedFile.find(store, files.folder().listedFiles(), name))
                .thenCompose(named -> {
                    if (named.isEmpty()) {
                        // No checkpoint names it yet, so replaying the log will write it again.
                        owner.failed(new DamagedFileException(name, "a reader found it so"));
                        return Steps.done();
                    }
                    return recheck(named.get()).thenApply(_ -> {
                        if (!run.hasEnded()) {
                            store.forget(name);
                            files.clearSuspicion(name);
                        }
                        return Done.DONE;
                    });
                });
    }

    /** Once it has been looked up, an offloaded file is read from the buckets, even while a copy is left here. */
    private CompletableFuture<?> recheck(NamedFile named) {
        OffloadedFiles offloaded = files.offloaded();
        return offloaded.contains(named)
                ? run.loop.blocking(() -> offloaded
                        .tier()
                        .reader()
                        .forget(offloaded.find(named.file().name()).orElse(named.file())))
                : repairs.verify(named, copier.pace());
    }

    private final class ByOtherReplicas implements RepairQueue.Cures {
        @Override
        public CompletableFuture<Boolean> fetch(FileRef file) {
            return run.blocking(() -> files.folder().dropForeignLink(file))
                    .thenCompose(_ -> copier.ifRoomToReplace(
                            file,
                            () -> run.inFolder(() -> copier.copyFromAny(file, 0).thenApply(FileCopier.Search::copied))))
                    .thenApply(fetched -> {
                        store.forget(file.name());
                        if (fetched) {
                            owner.repairedFile(file.name());
                        }
                        return fetched;
                    });
        }

        @Override
        public CompletableFuture<?> restartIfItMayHelp(NamedFile lost) {
            // A checkpoint with the same part needs the file too, which saves reading all its parts.
            return run.inFolder(() -> files.takeRestartFor(lost)
                            ? CompletableFuture.completedFuture(true)
                            : copier.hasCheckpointWithout(
                                    List.of(lost.file(), lost.listed()),
                                    Objects.requireNonNull(files.folder().checkpoint())
                                            .index()))
                    .thenAccept(mayHelp -> {
                        if (mayHelp) {
                            owner.failed(new DamagedFileException(
                                    lost.file().name(), "no replica in reach has the same file"));
                        }
                    });
        }
    }
}
