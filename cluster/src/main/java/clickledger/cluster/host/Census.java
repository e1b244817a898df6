package clickledger.cluster.host;

import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees that all the files of a running replica are there, and fetches those that are not. It asks only for their sizes, so it
 * takes minutes where the scrubber takes months. It runs on the node's loop.
 */
final class Census {
    /** The run whose files are counted. */
    interface Subject {
        boolean hasEnded();

        /** Work in the replica's folder, for which the run's end waits. */
        <T> CompletableFuture<T> blocking(Callable<T> work);

        /** Says whether another replica gave the file. */
        CompletableFuture<Boolean> copyAgain(FileRef file);

        /** Replaces the last report. */
        void reportCensus(List<String> absent, boolean isUnderWay);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Census.class);
    private static final long PROBE_MS = 1000;
    private static final long RETRY_MS = 10_000;

    /** Years of files may be absent on all replicas, while a cold disk that they share is away. */
    private static final long REST_AFTER_MISS_MS = 20;

    private static final int PROBED_FILES = 8;

    private final NodeLoop loop;
    private final ShardFolder folder;
    private final FileStore store;
    private final Subject subject;

    /** Files of the checkpoint's list. A part stands for the files that it names too. */
    private final Deque<FileRef> unseen = new ArrayDeque<>();

    /** The first absent file of each, so that memory grows with the days and not with their files. */
    private final Map<FileRef, String> incomplete = new LinkedHashMap<>();

    private final Map<FileRef, FileRef> firstFiles = new HashMap<>();

    /** Those of {@link #incomplete} whose absent file has come since. */
    private final Deque<FileRef> outdated = new ArrayDeque<>();

    private int nextProbed;
    private long retryDueMs;

    Census(NodeLoop loop, ShardFolder folder, FileStore store, Subject subject) {
        this.loop = loop;
        this.folder = folder;
        this.store = store;
        this.subject = subject;
    }

    /** It goes on until the run ends. */
    void start(List<FileRef> leftByTheStart) {
        unseen.addAll(leftByTheStart);
        retryDueMs = loop.elapsedMs() + RETRY_MS;
        Futures.orLog(Steps.repeat(
                () -> !subject.hasEnded(),
                () -> lookAtUnseen()
                        .thenCompose(_ -> Steps.drain(
                                outdated, listed -> incomplete.containsKey(listed) ? look(listed) : Steps.done()))
                        .thenCompose(_ -> retryIfDue())
                        .thenCompose(_ -> loop.after(PROBE_MS))
                        .thenCompose(_ -> probe())
                        .exceptionallyCompose(this::warnAndRest)));
    }

    /** The scrubber may fetch a file that this has reported. */
    void copied(FileRef file) {
        incomplete.forEach((listed, absent) -> {
            if (absent.equals(file.name())) {
                outdated.add(listed);
            }
        });
    }

    private CompletableFuture<Done> lookAtUnseen() {
        return Steps.repeat(
                () -> !unseen.isEmpty() && !subject.hasEnded(),
                () -> complete(unseen.getFirst()).thenRun(() -> {
                    unseen.removeFirst();
                    if (unseen.isEmpty()) {
                        report();
                    }
                }));
    }

    private CompletableFuture<Done> retryIfDue() {
        if (loop.elapsedMs() < retryDueMs) {
            return Steps.done();
        }
        return Steps.drain(new ArrayDeque<>(incomplete.keySet()), this::complete)
                .whenComplete((_, _) -> retryDueMs = loop.elapsedMs() + RETRY_MS);
    }

    /** A cold disk may go while the node runs. The oldest day is the first to move there, and the others take turns, evenly spread. */
    private CompletableFuture<Void> probe() {
        List<FileRef> listed = folder.listedFiles();
        Deque<FileRef> chosen = new ArrayDeque<>();
        listed.stream().filter(CheckpointPart::isPart).findFirst().ifPresent(chosen::add);
        int stride = Math.max(1, Math.ceilDiv(listed.size(), PROBED_FILES));
        for (int i = Math.floorMod(nextProbed++, stride); i < listed.size(); i += stride) {
            chosen.add(listed.get(i));
        }
        List<NamedFile> probed = new ArrayList<>();
        return Steps.drain(chosen, file -> standIn(file).thenAccept(found -> probed.add(new NamedFile(found, file))))
                .thenCompose(_ -> {
                    List<FileRef> files = probed.stream().map(NamedFile::file).toList();
                    return loop.blocking(() -> absentAmong(files));
                })
                .thenAccept(absent -> {
                    if (probed.stream()
                            .anyMatch(named -> absent.contains(named.file())
                                    && isListed(named.listed())
                                    && !incomplete.containsKey(named.listed()))) {
                        unseen.addAll(folder.listedFiles());
                        report();
                    }
                });
    }

    /** A part itself never moves, so its first file stands for it. */
    private CompletableFuture<FileRef> standIn(FileRef listed) {
        FileRef known = CheckpointPart.isPart(listed) ? firstFiles.get(listed) : listed;
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return needs(listed).thenApply(files -> {
            files.ifPresent(named -> firstFiles.put(listed, named.isEmpty() ? listed : named.getFirst()));
            return firstFiles.getOrDefault(listed, listed);
        });
    }

    /** The second look finds the files of a part that has only just come. */
    private CompletableFuture<?> complete(FileRef listed) {
        return look(listed)
                .thenCompose(absent -> absent.isEmpty()
                        ? Steps.done()
                        : Steps.drain(new ArrayDeque<>(absent), file -> fetch(file, listed))
                                .thenCompose(_ -> look(listed))
                                .thenApply(_ -> Done.DONE));
    }

    private CompletableFuture<List<FileRef>> look(FileRef listed) {
        return needs(listed)
                .thenCompose(needed -> loop.blocking(() -> {
                    List<FileRef> itself = List.of(listed);
                    return needed.isEmpty() || !folder.hasSizeOf(listed) ? itself : absentAmong(needed.get());
                }))
                .thenApply(absent -> {
                    // A newer checkpoint may have retired it meanwhile.
                    if (absent.isEmpty() || !isListed(listed)) {
                        if (incomplete.remove(listed) != null) {
                            if (!absent.isEmpty()) {
                                // A new part may name the same file.
                                unseen.addAll(folder.listedFiles());
                            }
                            report();
                        }
                        return List.of();
                    }
                    incomplete.put(listed, absent.getFirst().name());
                    report();
                    return absent;
                });
    }

    /** The files that it names, or nothing if it is a part that can't be read. */
    private CompletableFuture<Optional<List<FileRef>>> needs(FileRef listed) {
        return CheckpointPart.isPart(listed)
                ? subject.blocking(() -> CheckpointPart.namedByIfSound(store, listed))
                : CompletableFuture.completedFuture(Optional.of(List.of()));
    }

    /** The run's end must not wait for this, since a cold disk may hang. */
    private List<FileRef> absentAmong(List<FileRef> files) throws IOException {
        List<FileRef> absent = new ArrayList<>();
        for (FileRef file : files) {
            if (!folder.hasSizeOf(file)) {
                absent.add(file);
            }
        }
        return absent;
    }

    /** The scrubber may have been quicker. */
    private CompletableFuture<?> fetch(FileRef file, FileRef listed) {
        return loop.blocking(() -> !CheckpointPart.isPart(file) && folder.hasSizeOf(file))
                .thenCompose(here -> here || !isListed(listed) || subject.hasEnded()
                        ? CompletableFuture.completedFuture(true)
                        : subject.copyAgain(file))
                .thenCompose(settled -> settled ? Steps.done() : loop.after(REST_AFTER_MISS_MS));
    }

    private boolean isListed(FileRef file) {
        return folder.listedFiles().contains(file);
    }

    private void report() {
        subject.reportCensus(List.copyOf(incomplete.values()), !unseen.isEmpty());
    }

    private CompletableFuture<Void> warnAndRest(Throwable failure) {
        if (!subject.hasEnded()) {
            LOG.warn(
                    "{}: cannot see whether all its files are there, and tries again: {}",
                    folder.shard(),
                    Refusal.unwrap(failure).toString());
        }
        return loop.after(PROBE_MS).thenAccept(_ -> {});
    }
}
