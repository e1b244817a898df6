package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import java.nio.file.AccessDeniedException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the files of a running replica, whoever has found them wanting. It tries the other replicas, and then a restart, which can
 * rebuild a file. What neither cures is noted in the {@link FileSet}, and tried again for as long as it is wanted. It runs on the
 * node's loop.
 */
final class RepairQueue {
    /** In the order in which they are tried. */
    interface Cures {
        /** Says whether another replica gave the file. */
        CompletableFuture<Boolean> fetch(FileRef file);

        CompletableFuture<?> restartIfItMayHelp(NamedFile lost);
    }

    private static final Logger LOG = LoggerFactory.getLogger(RepairQueue.class);
    private static final long RETRY_MS = 10_000;

    /** Years of files may be absent on all replicas, while a cold disk that they share is away. */
    private static final long REST_AFTER_MISS_MS = 20;

    private final RunScope run;
    private final NodeLoop loop;
    private final FileSet files;
    private final ShardFolder folder;
    private final Cures cures;
    private final ScrubRecord record;

    /** Several may come to one file at once. */
    private final Map<FileRef, CompletableFuture<Boolean>> fetching = new HashMap<>();

    /** Those under way whose file has not been replaced since they began. */
    private final Map<Object, FileRef> readings = new HashMap<>();

    private final Set<FileRef> logged = new HashSet<>();

    RepairQueue(RunScope run, Cures cures, ScrubRecord record) {
        this.run = run;
        this.cures = cures;
        this.record = record;
        loop = run.loop;
        files = run.files;
        folder = files.folder();
    }

    /** @param firstLook for the files that were lost before this run. They may have come since, and the status names them meanwhile */
    void start(Pacer.Pace firstLook, Pacer.Pace later) {
        Futures.orLog(retryLost(firstLook)
                .thenRun(() -> run.repeat(() -> loop.after(RETRY_MS).thenCompose(_ -> retryLost(later)))));
        run.repeat(() -> loop.after(RETRY_MS).thenCompose(_ -> run.forEach(files.incomplete(), this::fetchAbsent)));
    }

    /** Reads a file through at the given pace, and repairs it if need be. */
    CompletableFuture<?> verify(NamedFile named, Pacer.Pace pace) {
        return verify(named, pace, true);
    }

    /** Fetches what is absent of a listed file and those that it names. It asks only for their sizes. */
    CompletableFuture<?> fetchAbsent(FileRef listed) {
        // The second look finds the files of a part that has only just come.
        return look(listed)
                .thenCompose(absent -> absent.isEmpty()
                        ? Steps.done()
                        : run.forEach(absent, file -> fetchIfAbsent(new NamedFile(file, listed)))
                                .thenCompose(done -> look(listed).thenApply(_ -> done)));
    }

    /** Whether a restart would help is the same for all the files of a day, and costs reading the others' checkpoints. */
    private CompletableFuture<Done> retryLost(Pacer.Pace pace) {
        Set<FileRef> asked = new HashSet<>();
        return run.forEach(
                files.lost(), lost -> run.orWarn(lost.file().name(), verify(lost, pace, asked.add(lost.listed()))));
    }

    private CompletableFuture<?> verify(NamedFile named, Pacer.Pace pace, boolean mayRestart) {
        if (files.isElsewhere(named)) {
            return settle(named);
        }
        return isIntact(named.file(), pace)
                .thenCompose(intact -> intact ? settle(named) : repair(named, mayRestart))
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof AccessDeniedException
                        // A copy takes its place, and a restart could do no more.
                        ? repair(named, false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The pace may hold a reading up for long. Damage in a file that was replaced meanwhile says nothing of the new one. */
    private CompletableFuture<Boolean> isIntact(FileRef file, Pacer.Pace pace) {
        Object reading = new Object();
        readings.put(reading, file);
        return new FileCheck(loop, folder, pace)
                .readThrough(file)
                .thenCompose(intact -> intact || readings.containsKey(reading)
                        ? CompletableFuture.completedFuture(intact)
                        : isIntact(file, pace))
                .whenComplete((_, _) -> readings.remove(reading));
    }

    private CompletableFuture<Done> repair(NamedFile named, boolean mayRestart) {
        if (!isWanted(named)) {
            return follow(named);
        }
        return fetch(named.file())
                .exceptionally(failure -> {
                    run.warn(named.file().name(), failure);
                    return false;
                })
                .thenCompose(fetched ->
                        fetched ? settle(named) : isWanted(named) ? markLost(named, mayRestart) : follow(named));
    }

    /** The checkpoint no longer lists it in the same way. It may still need it, as when a day's files go into a part. */
    private CompletableFuture<Done> follow(NamedFile named) {
        return run.blocking(() -> NamedFile.find(
                        run.store, folder.listedFiles(), named.file().name()))
                .thenCompose(found -> {
                    if (found.isEmpty() || !found.get().file().equals(named.file()) || files.isElsewhere(found.get())) {
                        return settle(named);
                    }
                    return repair(found.get(), false)
                            .thenCompose(_ -> found.get().equals(named) ? Steps.done() : settle(named));
                });
    }

    private CompletableFuture<Done> markLost(NamedFile named, boolean mayRestart) {
        files.markLost(named);
        return record.save()
                .thenCompose(_ -> mayRestart ? cures.restartIfItMayHelp(named).thenApply(_ -> Done.DONE) : Steps.done())
                .thenApply(done -> {
                    if (!run.hasEnded() && logged.size() < FileSet.MAX_LOST && logged.add(named.file())) {
                        LOG.error(
                                "{} is damaged or can't be opened, and no replica in reach can repair it yet",
                                folder.pathOf(named.file().name()));
                    }
                    return done;
                });
    }

    private CompletableFuture<Done> settle(NamedFile named) {
        if (run.hasEnded()) {
            return Steps.done();
        }
        CompletableFuture<Done> saved = clearLost(named);
        return files.firstMissingOf(named.listed()).equals(Optional.of(named.file()))
                ? look(named.listed()).thenCompose(_ -> saved)
                : saved;
    }

    private CompletableFuture<Done> clearLost(NamedFile named) {
        return !run.hasEnded() && files.clearLost(named) ? record.save() : Steps.done();
    }

    private CompletableFuture<?> fetchIfAbsent(NamedFile named) {
        FileRef file = named.file();
        return loop.blocking(() -> !CheckpointPart.isPart(file) && folder.hasSizeOf(file))
                .thenCompose(here -> here || !isWanted(named)
                        ? Steps.done()
                        : fetch(file).thenCompose(fetched -> fetched ? clearLost(named) : afterMiss(named)));
    }

    /** A restart can make a manifest again while its day's files are here. Seals and growth would wait until the scrubber met it. */
    private CompletableFuture<Done> afterMiss(NamedFile named) {
        return CheckpointPart.isPart(named.file())
                        && !files.offloaded().covers(named.file())
                        && !files.lost().contains(named)
                        && isWanted(named)
                ? markLost(named, true)
                : loop.after(REST_AFTER_MISS_MS);
    }

    /** Notes and gives what is absent. A part that can't be read counts as absent. */
    private CompletableFuture<List<FileRef>> look(FileRef listed) {
        // First, since its files may come meanwhile.
        boolean isElsewhere = files.areElsewhere(listed);
        return run.namedBy(listed)
                .thenCompose(named -> loop.blocking(() -> named.isEmpty() || !folder.hasSizeOf(listed)
                        ? List.of(listed)
                        : folder.absentAmong(isElsewhere ? List.of() : named.get())))
                .thenApply(absent -> {
                    // A newer checkpoint may have retired it meanwhile, and a new part may name the same file.
                    List<FileRef> wanted =
                            absent.isEmpty() || isWanted(new NamedFile(listed, listed)) ? absent : List.of();
                    if (!run.hasEnded() && files.setMissing(listed, wanted) && !wanted.equals(absent)) {
                        files.markAllUnverified();
                    }
                    return wanted;
                });
    }

    private CompletableFuture<Boolean> fetch(FileRef file) {
        CompletableFuture<Boolean> shared = fetching.computeIfAbsent(
                file,
                _ -> cures.fetch(file).thenApply(fetched -> {
                    if (fetched) {
                        readings.values().removeIf(file::equals);
                    }
                    return fetched;
                }));
        Futures.whenDone(shared, (_, _) -> fetching.remove(file, shared));
        return shared;
    }

    private boolean isWanted(NamedFile named) {
        return !run.hasEnded() && files.wants(named);
    }
}
