package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a running replica's {@link OldFiles}, in rounds. What finds a click comes before the days that hold the rows, and the newest
 * first. It leaves a file to the {@link MissingFileScan} only once no node can have it. It runs on the node's loop.
 */
final class OldFileCopy {
    private static final Logger LOG = LoggerFactory.getLogger(OldFileCopy.class);

    /** So many absent files are taken on at a time, or one day's. */
    private static final int BATCH_FILES = 256;

    private static final long PAUSE_MS = 200;
    private static final long ROUND_PAUSE_MS = 2000;
    private static final long WARNING_MS = 60_000;

    /** The others may have retired a file that this replica's next checkpoint won't name either. */
    private static final int ROUNDS_BEFORE_GIVING_UP = 5;

    private enum Outcome {
        HERE,
        LATER,
        /** It is lost everywhere, or what stands under its name needs a repair. */
        MISSING
    }

    /** @param unreadable parts that say nothing of their files */
    private record Batch(List<FileRef> listed, List<NamedFile> absent, List<FileRef> unreadable) {
        long absentBytes() {
            return absent.stream().mapToLong(named -> named.file().sizeBytes()).sum();
        }
    }

    private final RunScope run;
    private final NodeLoop loop;
    private final FileSet files;
    private final OldFiles old;
    private final ShardFolder folder;
    private final FileCopier copier;
    private final CopyLanes lanes;
    private final Map<FileRef, CompletableFuture<Outcome>> fetching = new HashMap<>();
    private int rounds;
    private long nextWarningMs = Long.MIN_VALUE;

    OldFileCopy(RunScope run, FileCopier copier) {
        this.run = run;
        this.copier = copier;
        loop = run.loop;
        files = run.files;
        old = files.old();
        folder = files.folder();
        lanes = copier.services().lanes();
    }

    /** It goes on until all have come, or the run ends. */
    void start() {
        if (!folder.lacksOldFiles()) {
            return;
        }
        old.onWanted(() -> loop.execute(this::fetchWanted));
        Futures.orLog(Steps.repeat(
                () -> folder.lacksOldFiles() && !run.hasEnded(), () -> run.orWarn("its old files", round())));
    }

    private CompletableFuture<?> round() {
        AtomicLong leftBytes = new AtomicLong();
        return inBatches(batch -> {
                    leftBytes.addAndGet(batch.absentBytes());
                    return Steps.done();
                })
                .thenCompose(_ -> {
                    old.setLeftBytes(leftBytes.get());
                    return inBatches(this::copy);
                })
                .thenCompose(_ -> {
                    rounds++;
                    return old.isEmpty() ? finish() : loop.after(ROUND_PAUSE_MS);
                });
    }

    private CompletableFuture<Done> finish() {
        return run.blocking(() -> folder.setLacksOldFiles(false)).thenApply(done -> {
            old.setLeftBytes(0);
            copier.services().peers().announce();
            LOG.info("{} has copied its old files", folder.shard());
            return done;
        });
    }

    private CompletableFuture<Done> inBatches(Function<Batch, CompletableFuture<?>> step) {
        Deque<FileRef> rest = new ArrayDeque<>(old.listed().reversed().stream()
                .sorted(Comparator.comparing(CheckpointPart::isPart))
                .toList());
        return Steps.repeat(
                () -> !rest.isEmpty() && !run.hasEnded(),
                () -> loop.blocking(() -> nextBatch(rest)).thenCompose(step::apply));
    }

    private Batch nextBatch(Deque<FileRef> rest) throws IOException {
        Set<FileRef> stillListed = Set.copyOf(folder.listedFiles());
        Batch batch = new Batch(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        while (!rest.isEmpty() && batch.absent().size() < BATCH_FILES) {
            FileRef listed = rest.removeFirst();
            batch.listed().add(listed);
            if (stillListed.contains(listed) && !files.offloaded().covers(listed)) {
                Optional<List<FileRef>> named = CheckpointPart.isPart(listed)
                        ? CheckpointPart.namedByIfSound(run.store, listed)
                        : Optional.of(List.of(listed));
                if (named.isEmpty()) {
                    batch.unreadable().add(listed);
                }
                folder.absentAmong(named.orElse(List.of()))
                        .reversed()
                        .forEach(file -> batch.absent().add(new NamedFile(file, listed)));
            }
        }
        return batch;
    }

    private CompletableFuture<?> copy(Batch batch) {
        Set<FileRef> ended = new LinkedHashSet<>(batch.listed());
        Set<FileRef> incomplete = new LinkedHashSet<>();
        for (FileRef part : batch.unreadable()) {
            if (files.lost().contains(new NamedFile(part, part))) {
                incomplete.add(part);
            } else {
                files.suspect(part.name());
                ended.remove(part);
            }
        }
        return lanes.drain(
                        new ArrayDeque<>(batch.absent()),
                        named -> Steps.repeat(
                                        () -> lanes.isAStartCopying() && !run.hasEnded(), () -> loop.after(PAUSE_MS))
                                .thenCompose(_ -> fetch(named))
                                .thenCompose(outcome -> {
                                    if (outcome == Outcome.MISSING) {
                                        incomplete.add(named.listed());
                                    } else if (outcome == Outcome.LATER) {
                                        ended.remove(named.listed());
                                        return loop.after(PAUSE_MS);
                                    }
                                    return Steps.done();
                                }))
                .thenRun(() -> {
                    if (!run.hasEnded()) {
                        incomplete.stream().filter(ended::contains).forEach(files::markUnverified);
                        old.remove(ended);
                    }
                });
    }

    private void fetchWanted() {
        for (NamedFile named : old.wanted()) {
            if (!run.hasEnded()) {
                Futures.whenDone(fetch(named), (_, _) -> {
                    if (!run.hasEnded()) {
                        old.tried(named);
                    }
                });
            }
        }
    }

    private CompletableFuture<Outcome> fetch(NamedFile named) {
        FileRef file = named.file();
        CompletableFuture<Outcome> shared = fetching.computeIfAbsent(file, _ -> fetchIfAbsent(named));
        Futures.whenDone(shared, (_, _) -> fetching.remove(file, shared));
        return shared;
    }

    private CompletableFuture<Outcome> fetchIfAbsent(NamedFile named) {
        return loop.blocking(() -> withoutCopy(named))
                .thenCompose(known -> known.map(CompletableFuture::completedFuture)
                        .orElseGet(() -> copier.ifRoomFor(named.file(), () -> run.inFolder(() -> download(named)))
                                .thenApply(outcome -> outcome.orElseGet(
                                        () -> later("the data disk has no room for them above disk.reserve")))));
    }

    /** Nothing if it is to be copied. */
    private Optional<Outcome> withoutCopy(NamedFile named) throws IOException {
        FileRef file = named.file();
        if (files.offloaded().contains(named) || folder.hasSizeOf(file)) {
            return Optional.of(Outcome.HERE);
        }
        return folder.disk().exists(folder.pathOf(file.name())) ? Optional.of(Outcome.MISSING) : Optional.empty();
    }

    private CompletableFuture<Outcome> download(NamedFile named) {
        return copier.copyOld(named.file())
                .thenCompose(search ->
                        search.copied() ? arrived(named) : CompletableFuture.completedFuture(afterMiss(search)));
    }

    /** The replica may have retired it meanwhile, and won't delete it a second time. */
    private CompletableFuture<Outcome> arrived(NamedFile named) {
        old.setLeftBytes(old.leftBytes() - named.file().sizeBytes());
        return loop.blocking(() -> {
            if (named.file().equals(named.listed()) && !folder.listedFiles().contains(named.file())) {
                run.store.delete(named.file().name());
            }
            return Outcome.HERE;
        });
    }

    private Outcome afterMiss(FileCopier.Search search) {
        if (rounds < ROUNDS_BEFORE_GIVING_UP) {
            return Outcome.LATER;
        }
        return copier.isLostEverywhere(search) ? Outcome.MISSING : later("no node in reach gives them all");
    }

    private Outcome later(String why) {
        if (loop.elapsedMs() >= nextWarningMs) {
            nextWarningMs = loop.elapsedMs() + WARNING_MS;
            LOG.warn("{} still lacks old files, since {}", folder.shard(), why);
        }
        return Outcome.LATER;
    }
}
