package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Scrubs one run of a replica with two passes, which share the node's rate. The recent pass reads the log, the checkpoint
 * and then the newest files, and starts again after twelve hours at the latest. The whole pass reads every file, however
 * long that takes, and goes on after a restart. It runs on the node's loop.
 */
final class Scrubber {
    private static final long RECENT_PASS_MS = Duration.ofHours(12).toMillis();
    private static final long REST_MS = 10_000;
    private static final long LONG_REST_MS = 60_000;

    /** With up to this many files in the checkpoint, a pass over small ones ends in seconds, and then rests. */
    private static final int FEW_FILES = 1000;

    /** With more, each read counts as what a disk reads in the time of a seek. Else small files keep it and a core busy for ever. */
    private static final int SEEK_BYTES = 1 << 20;

    final Pacer.Pace pace;

    private final RunScope run;
    private final NodeLoop loop;
    private final ShardFolder folder;
    private final RepairQueue repairs;
    private final ScrubRecord record;
    private final FileUpkeep.Owner owner;
    private long logDueMs;
    private long saveDueMs;

    Scrubber(RunScope run, Pacer pacer, RepairQueue repairs, ScrubRecord record, FileUpkeep.Owner owner) {
        this.run = run;
        this.repairs = repairs;
        this.record = record;
        this.owner = owner;
        loop = run.loop;
        folder = run.files.folder();
        Pacer.Pace shared = pacer.until(run::hasEnded);
        pace = bytes -> shared.apply(folder.listedFiles().size() > FEW_FILES ? Math.max(bytes, SEEK_BYTES) : bytes);
        logDueMs = loop.elapsedMs();
    }

    void start() {
        run.repeat(() -> recentPass().thenCompose(_ -> loop.after(REST_MS)));
        run.repeat(() -> loop.after(LONG_REST_MS).thenCompose(_ -> wholePass()));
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
                () -> items.hasNext() && loop.elapsedMs() < endMs && !run.hasEnded(), () -> step.apply(items.next()));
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
        CompletableFuture<?> checkpoint = run.blocking(folder::repairCheckpoint)
                .thenCompose(repaired -> {
                    if (repaired) {
                        owner.repairedCheckpoint();
                    }
                    return loop.blocking(folder::checkpointBytes);
                })
                .thenCompose(readBytes -> pace.apply(Math.max(readBytes, FileCheck.SMALLEST_READ_BYTES)));
        return run.orWarn("its checkpoint", checkpoint)
                .thenCompose(_ -> run.hasEnded() ? Steps.done() : run.orWarn("its log", owner.scrubLog(pace)));
    }

    /** Files that appear meanwhile are the recent pass's, and then the next whole pass's. */
    private CompletableFuture<?> wholePass() {
        String from = record.listed;
        saveDueMs = loop.elapsedMs() + LONG_REST_MS;
        return loop.blocking(() -> folder.listedFiles().stream()
                        .filter(file -> file.name().compareTo(from) >= 0)
                        .sorted(Comparator.comparing(FileRef::name))
                        .toList())
                .thenCompose(files -> until(Long.MAX_VALUE, files.iterator(), this::goOnWith))
                .thenCompose(_ -> {
                    record.listed = "";
                    record.checkedFiles = 0;
                    return save();
                });
    }

    private CompletableFuture<?> goOnWith(FileRef listed) {
        if (!listed.name().equals(record.listed)) {
            record.listed = listed.name();
            record.checkedFiles = 0;
        }
        IntFunction<CompletableFuture<Done>> reached = count -> {
            record.checkedFiles = count;
            return loop.elapsedMs() < saveDueMs ? Steps.done() : save();
        };
        return reached.apply(record.checkedFiles)
                .thenCompose(_ -> checkListed(listed))
                .thenCompose(named -> until(
                        Long.MAX_VALUE,
                        named.stream().skip(record.checkedFiles).iterator(),
                        file -> checkOrWarn(new NamedFile(file, listed))
                                .thenCompose(_ -> reached.apply(record.checkedFiles + 1))));
    }

    /** Gives the files that it names. A part is read twice, since only the first reading goes past the cache. */
    private CompletableFuture<List<FileRef>> checkListed(FileRef listed) {
        return checkOrWarn(new NamedFile(listed, listed)).thenCompose(_ -> {
            if (!CheckpointPart.isPart(listed) || run.files.areElsewhere(listed)) {
                return CompletableFuture.completedFuture(List.of());
            }
            CompletableFuture<List<FileRef>> named = pace.apply(Math.toIntExact(listed.sizeBytes()))
                    .thenCompose(_ -> run.namedBy(listed))
                    .thenApply(read -> read.orElse(List.of()));
            return run.orWarn(listed.name(), named).thenCompose(_ -> named.exceptionally(_ -> List.of()));
        });
    }

    private CompletableFuture<Done> checkOrWarn(NamedFile named) {
        return run.orWarn(named.file().name(), repairs.verify(named, pace));
    }

    private CompletableFuture<Done> save() {
        saveDueMs = loop.elapsedMs() + LONG_REST_MS;
        return record.save();
    }
}
