package clickledger.cluster.host;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scrubs one run of a replica with two passes, which share the node's rate. The recent pass reads the log, the checkpoint
 * and then the newest files, and starts again after twelve hours at the latest. The whole pass reads every file, however
 * long that takes, and goes on after a restart. It runs on the node's loop.
 */
final class ReplicaScrub {
    /** The run that is scrubbed. */
    interface Subject {
        boolean hasEnded();

        /** Work in the replica's folder, for which the run's end waits. */
        <T> CompletableFuture<T> blocking(Callable<T> work);

        CompletableFuture<Done> scrubLog(Pacer.Pace pace);

        /** Says whether another replica gave the file. */
        CompletableFuture<Boolean> copyAgain(FileRef file);

        CompletableFuture<?> stopIfCurable(NamedFile damaged);

        void reportMend(String what);

        /** Replaces the last report. */
        void reportUnrepaired(List<String> names);
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaScrub.class);
    private static final long RECENT_PASS_MS = Duration.ofHours(12).toMillis();
    private static final long REST_MS = 10_000;
    private static final long LONG_REST_MS = 60_000;

    /** So that a spell of errors, such as a lack of descriptors, skips few files. */
    private static final long REST_AFTER_ERROR_MS = 1000;

    /** Further ones are met again by the next pass. */
    private static final int MAX_UNREPAIRED = 1000;

    /** With up to this many files in the checkpoint, a pass over small ones ends in seconds, and then rests. */
    private static final int FEW_FILES = 1000;

    /** With more, each read counts as what a disk reads in the time of a seek. Else small files keep it and a core busy for ever. */
    private static final int SEEK_BYTES = 1 << 20;

    private final NodeLoop loop;
    private final ShardFolder folder;
    private final FileStore store;
    private final Subject subject;
    private final Pacer.Pace pace;
    private final Set<NamedFile> unrepaired = new LinkedHashSet<>();

    /** Those under way whose file has not been replaced since they began. */
    private final Map<Object, FileRef> readings = new HashMap<>();

    private List<String> reported = List.of();
    private String atListed = "";
    private int checkedFiles;
    private long logDueMs;
    private long saveDueMs;
    private ScrubProgress saved = ScrubProgress.NONE;
    private CompletableFuture<Done> saving = Steps.done();

    ReplicaScrub(NodeLoop loop, ShardFolder folder, FileStore store, Pacer pacer, Subject subject) {
        this.loop = loop;
        this.folder = folder;
        this.store = store;
        this.subject = subject;
        Pacer.Pace shared = pacer.until(subject::hasEnded);
        pace = bytes -> shared.apply(folder.listedFiles().size() > FEW_FILES ? Math.max(bytes, SEEK_BYTES) : bytes);
        logDueMs = loop.elapsedMs();
    }

    /**
     * It goes on until the run ends.
     *
     * @param firstLook for the files that an earlier run left unrepaired. They may have come since, and the status names them meanwhile
     */
    void start(List<NamedFile> knownToBeLost, Pacer.Pace firstLook) {
        knownToBeLost.stream().limit(MAX_UNREPAIRED).forEach(unrepaired::add);
        saving = orWarn(
                "its progress", subject.blocking(folder::readScrubProgress).thenAccept(progress -> {
                    saved = progress;
                    atListed = progress.listed();
                    checkedFiles = progress.checkedFiles();
                    unrepaired.addAll(progress.unrepaired());
                }));
        Futures.orLog(saving.thenRun(() -> {
            repeat(() -> recentPass().thenCompose(_ -> loop.after(REST_MS)));
            Futures.orLog(orWarn("its files", retryUnrepaired(firstLook))
                    .thenRun(() -> repeat(() -> loop.after(REST_MS).thenCompose(_ -> retryUnrepaired(pace)))));
            repeat(() -> loop.after(LONG_REST_MS).thenCompose(_ -> wholePass()));
        }));
    }

    /** Reads a file through at the given pace, and repairs it if need be. */
    CompletableFuture<?> check(NamedFile named, Pacer.Pace at) {
        return check(named, at, true);
    }

    private CompletableFuture<?> check(NamedFile named, Pacer.Pace at, boolean mayStop) {
        return isIntact(named.file(), at)
                .thenCompose(intact -> intact ? forget(named) : repair(named, mayStop))
                .exceptionallyCompose(failure -> Refusal.unwrap(failure) instanceof AccessDeniedException
                        // A copy takes its place, and a restart could do no more.
                        ? repair(named, false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** The pace may hold a reading up for long. Damage in a file that was replaced meanwhile says nothing of the new one. */
    private CompletableFuture<Boolean> isIntact(FileRef file, Pacer.Pace at) {
        Object reading = new Object();
        readings.put(reading, file);
        return new FileCheck(loop, folder, at)
                .readThrough(file)
                .thenCompose(intact -> intact || readings.containsKey(reading)
                        ? CompletableFuture.completedFuture(intact)
                        : isIntact(file, at))
                .whenComplete((_, _) -> readings.remove(reading));
    }

    private void repeat(Supplier<CompletableFuture<?>> round) {
        Futures.orLog(Steps.repeat(() -> !subject.hasEnded(), () -> orWarn("its files", round.get())));
    }

    private CompletableFuture<?> recentPass() {
        long endMs = loop.elapsedMs() + RECENT_PASS_MS;
        return checkLogIfDue()
                .thenCompose(_ -> loop.blocking(this::newestFirst))
                .thenCompose(files -> until(
                        endMs,
                        files.iterator(),
                        listed -> checkListed(listed)
                                .thenCompose(named -> until(
                                        endMs, named.iterator(), file -> checkOrWarn(new NamedFile(file, listed))))));
    }

    private <T> CompletableFuture<Done> until(long endMs, Iterator<T> items, Function<T, CompletableFuture<?>> step) {
        return Steps.repeat(
                () -> items.hasNext() && loop.elapsedMs() < endMs && !subject.hasEnded(),
                () -> step.apply(items.next()));
    }

    private List<FileRef> newestFirst() {
        return folder.listedFiles().reversed().stream()
                .map(file -> Map.entry(file, folder.disk().writtenAtMs(folder.pathOf(file.name()))))
                .sorted(Map.Entry.<FileRef, Long>comparingByValue().reversed())
                .map(Map.Entry::getKey)
                .toList();
    }

    private CompletableFuture<?> checkLogIfDue() {
        if (loop.elapsedMs() < logDueMs) {
            return Steps.done();
        }
        logDueMs = loop.elapsedMs() + LONG_REST_MS;
        CompletableFuture<?> checkpoint = subject.blocking(folder::mendCheckpoint)
                .thenCompose(mended -> {
                    if (mended) {
                        subject.reportMend("its checkpoint was damaged on disk, and has been written again");
                    }
                    return loop.blocking(folder::checkpointBytes);
                })
                .thenCompose(readBytes -> pace.apply(Math.max(readBytes, FileCheck.SMALLEST_READ_BYTES)));
        return orWarn("its checkpoint", checkpoint)
                .thenCompose(_ -> subject.hasEnded() ? Steps.done() : orWarn("its log", subject.scrubLog(pace)));
    }

    /** Files that appear meanwhile are the recent pass's, and then the next whole pass's. */
    private CompletableFuture<?> wholePass() {
        String from = atListed;
        saveDueMs = loop.elapsedMs() + LONG_REST_MS;
        return loop.blocking(() -> folder.listedFiles().stream()
                        .filter(file -> file.name().compareTo(from) >= 0)
                        .sorted(Comparator.comparing(FileRef::name))
                        .toList())
                .thenCompose(files -> until(Long.MAX_VALUE, files.iterator(), this::goOnWith))
                .thenCompose(_ -> {
                    atListed = "";
                    checkedFiles = 0;
                    return save();
                });
    }

    private CompletableFuture<?> goOnWith(FileRef listed) {
        if (!listed.name().equals(atListed)) {
            atListed = listed.name();
            checkedFiles = 0;
        }
        IntFunction<CompletableFuture<Done>> reached = count -> {
            checkedFiles = count;
            return loop.elapsedMs() < saveDueMs ? Steps.done() : save();
        };
        return reached.apply(checkedFiles)
                .thenCompose(_ -> checkListed(listed))
                .thenCompose(named -> until(
                        Long.MAX_VALUE,
                        named.stream().skip(checkedFiles).iterator(),
                        file -> checkOrWarn(new NamedFile(file, listed))
                                .thenCompose(_ -> reached.apply(checkedFiles + 1))));
    }

    /** Gives the files that it names. A part is read twice, since only the first reading goes past the cache. */
    private CompletableFuture<List<FileRef>> checkListed(FileRef listed) {
        return checkOrWarn(new NamedFile(listed, listed)).thenCompose(_ -> {
            if (!CheckpointPart.isPart(listed)) {
                return CompletableFuture.completedFuture(List.of());
            }
            CompletableFuture<List<FileRef>> named = pace.apply(Math.toIntExact(listed.sizeBytes()))
                    .thenCompose(_ -> subject.blocking(
                            () -> CheckpointPart.namedByIfSound(store, listed).orElse(List.of())));
            return orWarn(listed.name(), named).thenCompose(_ -> named.exceptionally(_ -> List.of()));
        });
    }

    private CompletableFuture<Done> checkOrWarn(NamedFile named) {
        return orWarn(named.file().name(), check(named, pace));
    }

    private CompletableFuture<?> retryUnrepaired(Pacer.Pace at) {
        Deque<NamedFile> files = new ArrayDeque<>(unrepaired);
        // Whether a restart would help is the same for all the files of a day, and costs reading the others'
        // checkpoints.
        Set<FileRef> asked = new HashSet<>();
        return Steps.drain(files, file -> orWarn(file.file().name(), check(file, at, asked.add(file.listed()))));
    }

    private CompletableFuture<Done> repair(NamedFile named, boolean mayStop) {
        if (!isNeeded(named)) {
            return follow(named);
        }
        return subject.copyAgain(named.file())
                .handle((copied, failure) -> {
                    if (failure != null) {
                        warn(named.file().name(), failure);
                    }
                    return failure == null && copied;
                })
                .thenCompose(
                        copied -> copied ? forget(named) : isNeeded(named) ? remember(named, mayStop) : follow(named));
    }

    /** The checkpoint no longer lists it in the same way. It may still need it, as when a day's files go into a part. */
    private CompletableFuture<Done> follow(NamedFile named) {
        if (subject.hasEnded()) {
            return Steps.done();
        }
        return subject.blocking(() ->
                        NamedFile.find(store, folder.listedFiles(), named.file().name()))
                .thenCompose(found -> {
                    if (found.isEmpty() || !found.get().file().equals(named.file())) {
                        return forget(named);
                    }
                    return repair(found.get(), false)
                            .thenCompose(_ -> found.get().equals(named) ? Steps.done() : forget(named));
                });
    }

    private CompletableFuture<Done> remember(NamedFile named, boolean mayStop) {
        if (unrepaired.size() < MAX_UNREPAIRED) {
            unrepaired.add(named);
        }
        return save().thenCompose(_ -> mayStop ? subject.stopIfCurable(named).thenApply(_ -> Done.DONE) : Steps.done())
                .thenApply(done -> {
                    if (!subject.hasEnded()) {
                        if (!reported.contains(named.file().name())) {
                            LOG.error(
                                    "{} is damaged or can't be opened, and no replica in reach can repair it yet",
                                    folder.pathOf(named.file().name()));
                        }
                        report();
                    }
                    return done;
                });
    }

    /** The census may have fetched it, and the status must not wait for a pass to come to it again. */
    void copied(FileRef file) {
        readings.values().removeIf(file::equals);
        if (unrepaired.removeIf(named -> named.file().equals(file))) {
            report();
            Futures.orLog(save());
        }
    }

    private CompletableFuture<Done> forget(NamedFile named) {
        if (subject.hasEnded() || !unrepaired.remove(named)) {
            return Steps.done();
        }
        report();
        return save();
    }

    private void report() {
        reported =
                unrepaired.stream().map(named -> named.file().name()).distinct().toList();
        subject.reportUnrepaired(reported);
    }

    private boolean isNeeded(NamedFile named) {
        return !subject.hasEnded() && folder.listedFiles().contains(named.listed());
    }

    /** A failure costs only some reading after the next restart. */
    private CompletableFuture<Done> save() {
        saveDueMs = loop.elapsedMs() + LONG_REST_MS;
        saving = saving.thenCompose(_ -> {
            ScrubProgress now = new ScrubProgress(atListed, checkedFiles, List.copyOf(unrepaired));
            if (now.equals(saved) || subject.hasEnded()) {
                return Steps.done();
            }
            return orWarn(
                    "its progress",
                    subject.blocking(() -> folder.writeScrubProgress(now)).thenRun(() -> saved = now));
        });
        return saving;
    }

    /** Trouble with one thing doesn't keep the others from being checked. */
    private CompletableFuture<Done> orWarn(String what, CompletableFuture<?> work) {
        return work.thenApply(_ -> Done.DONE).exceptionallyCompose(failure -> {
            warn(what, failure);
            return loop.after(REST_AFTER_ERROR_MS);
        });
    }

    private void warn(String what, Throwable failure) {
        if (!subject.hasEnded()) {
            LOG.warn(
                    "{}: scrubbing failed at {}, and goes on: {}",
                    folder.shard(),
                    what,
                    Refusal.unwrap(failure).toString());
        }
    }
}
