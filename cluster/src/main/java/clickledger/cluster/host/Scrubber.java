package clickledger.cluster.host;

import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Derived;
import clickledger.core.replica.Done;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all that the node's replicas store, slowly and for ever, and repairs what is damaged while the other copies are still
 * sound. Files that a reader has found damaged don't wait for it. It runs on the node's loop.
 */
final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
    private static final long REST_MS = 10_000;
    private static final int PASSES_PER_LOG_CHECK = 6;

    private final HostServices services;
    private final NodeLoop loop;
    private final Supplier<List<ReplicaRun>> runs;
    private final Pacer pacer;
    private final Set<FileRef> stoppedFor = new HashSet<>();
    private long passes;

    /** A file of a checkpoint: {@code listed} is the file itself, or the part that names it. */
    private record Stored(FileRef file, FileRef listed) {}

    Scrubber(HostServices services, Supplier<List<ReplicaRun>> runs) {
        this.services = services;
        this.runs = runs;
        loop = services.loop();
        pacer = new Pacer(loop, services.config().settings().get(Setting.SCRUB_RATE));
    }

    /** Reads everything once, and rests. */
    CompletableFuture<?> pass() {
        boolean withLogs = passes++ % PASSES_PER_LOG_CHECK == 0;
        return forEachRun(
                        run -> (withLogs ? checkLogAndCheckpoint(run) : Steps.done()).thenCompose(_ -> checkFiles(run)))
                .thenRun(services.incidents()::scrubPassEnded)
                .thenCompose(_ -> loop.after(REST_MS));
    }

    CompletableFuture<?> checkSuspects() {
        return forEachRun(run -> Steps.drain(new ArrayDeque<>(run.suspects), name -> checkSuspect(run, name)));
    }

    /** Trouble with one replica, such as its end, doesn't keep the others from being checked. */
    private CompletableFuture<Done> forEachRun(Function<ReplicaRun, CompletableFuture<?>> check) {
        return Steps.drain(
                new ArrayDeque<>(runs.get()),
                run -> check.apply(run)
                        .whenComplete((_, failure) -> {
                            if (failure != null && !run.ending.isDone()) {
                                LOG.warn("{}: scrubbing failed, and is tried again: {}", run.shard, failure.toString());
                            }
                        })
                        .handle((_, _) -> Done.DONE));
    }

    private CompletableFuture<Done> checkLogAndCheckpoint(ReplicaRun run) {
        return run.copy(pacer, _ -> loop.blocking(run.folder::mendCheckpoint)).thenCompose(mended -> {
            if (mended) {
                services.mends()
                        .add(
                                run.shard,
                                Derived.DAMAGED_FILE,
                                "its checkpoint was damaged on disk, and has been written again");
            }
            return run.member.disk().scrub(pacer.until(run.ending::isDone));
        });
    }

    private CompletableFuture<Done> checkFiles(ReplicaRun run) {
        FileCheck check = new FileCheck(loop, run.folder, pacer.until(run.ending::isDone));
        return Steps.drain(
                new ArrayDeque<>(files(run)),
                listed -> checkFile(run, new Stored(listed, listed), check)
                        .thenCompose(_ -> run.copy(pacer, _ -> loop.blocking(() -> namedBy(run, listed))))
                        .thenCompose(named -> Steps.drain(
                                new ArrayDeque<>(named), file -> checkFile(run, new Stored(file, listed), check))));
    }

    private CompletableFuture<?> checkFile(ReplicaRun run, Stored stored, FileCheck check) {
        if (!isNeeded(run, stored)) {
            return Steps.done();
        }
        return check.isIntact(stored.file())
                .thenCompose(intact -> intact || !isNeeded(run, stored) ? Steps.done() : repair(run, stored));
    }

    private CompletableFuture<?> checkSuspect(ReplicaRun run, String name) {
        return run.copy(pacer, _ -> loop.blocking(() -> find(run, name))).thenCompose(stored -> {
            if (stored.isEmpty()) {
                // No checkpoint names it yet, so replaying the log will write it again.
                run.failed(new DamagedFileException(name, "a reader found it so"));
                return Steps.done();
            }
            FileCheck check =
                    new FileCheck(loop, run.folder, services.catchUpPace().until(run.ending::isDone));
            return checkFile(run, stored.get(), check).thenApply(_ -> {
                if (!run.ending.isDone()) {
                    run.files.forget(name);
                    run.suspects.remove(name);
                }
                return Done.DONE;
            });
        });
    }

    private CompletableFuture<Done> repair(ReplicaRun run, Stored stored) {
        FileRef file = stored.file();
        return run.copy(
                services.catchUpPace(),
                copier -> copier.copyFromAny(file, 0).thenCompose(copied -> {
                    if (copied) {
                        services.incidents().repaired(run.shard, file.name());
                        services.mends()
                                .add(
                                        run.shard,
                                        Derived.DAMAGED_FILE,
                                        file.name() + " was damaged, and has been copied again from another replica");
                        return Steps.done();
                    }
                    return isNeeded(run, stored) ? stopIfCurable(run, file, copier) : Steps.done();
                }));
    }

    /** A replica stops for a damaged file only if that may cure it. The first stop lets it try to rebuild the file from its others. */
    private CompletableFuture<Done> stopIfCurable(ReplicaRun run, FileRef file, FileCopier copier) {
        long ownIndex = Objects.requireNonNull(run.folder.checkpoint()).index();
        CompletableFuture<Boolean> curable = stoppedFor.add(file)
                ? CompletableFuture.completedFuture(true)
                : copier.hasCheckpointWithout(List.of(file), ownIndex);
        return curable.thenApply(mayHelp -> {
            if (mayHelp) {
                run.failed(new DamagedFileException(file.name(), "no replica in reach has the same file"));
            } else {
                services.incidents().cannotRepair(run.shard, file.name());
                LOG.error("{}: {} is damaged, and no replica in reach can repair it yet", run.shard, file.name());
            }
            return Done.DONE;
        });
    }

    private static Optional<Stored> find(ReplicaRun run, String name) {
        List<FileRef> files = files(run);
        return Stream.concat(
                        files.stream().map(listed -> new Stored(listed, listed)),
                        files.reversed().stream()
                                .flatMap(listed -> namedBy(run, listed).stream().map(file -> new Stored(file, listed))))
                .filter(stored -> stored.file().name().equals(name))
                .findFirst();
    }

    private static boolean isNeeded(ReplicaRun run, Stored stored) {
        return !run.ending.isDone() && files(run).contains(stored.listed());
    }

    private static List<FileRef> namedBy(ReplicaRun run, FileRef file) {
        return CheckpointPart.namedByIfSound(run.files, file).orElse(List.of());
    }

    private static List<FileRef> files(ReplicaRun run) {
        StoredCheckpoint checkpoint = run.folder.checkpoint();
        return checkpoint == null ? List.of() : checkpoint.files();
    }
}
