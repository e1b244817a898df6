package clickledger.cluster.files;

import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.model.BillingCalendar;
import clickledger.core.model.ClickRules;
import clickledger.core.replica.Done;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Goes through the files of a checkpoint while the replica is stopped, a day at a time. It runs on the node's loop. */
final class FileWalk {
    /** A part is a day of the archive, and no click or verdict reads further back than this. */
    private static final int RECENT_PARTS = 64;

    /** So many older days are looked at too, from the oldest on. A cold disk that is gone takes whole spans of them with it. */
    private static final int SAMPLED_PARTS = 8;

    /** A void waits so many days for a backfill, and each replica that applies one may read the void's row. */
    private static final long PARTS_WITH_WAITING_VOIDS = ClickRules.BACKFILL_WAIT_MS / BillingCalendar.DAY_MS + 2;

    /** Gets a file that is missing or damaged, and says whether it could. */
    interface Fetch extends Function<NamedFile, CompletableFuture<Boolean>> {
        Fetch NONE = _ -> CompletableFuture.completedFuture(false);
    }

    private final FileSet files;
    private final StartProgress progress;
    private final FileStore store;
    private final FileCheck check;

    /** What the last walk could neither find nor fetch. */
    final List<NamedFile> lost = new ArrayList<>();

    /** Old parts of its own checkpoint. They are left to the {@link MissingFileScan}, so that age costs a start nothing. */
    Set<FileRef> skipped = Set.of();

    /** A copy must get all the files that it can. Otherwise the walk leaves out old days once many files are lost. */
    boolean isCopying;

    /** Listed files that it does without where nothing stands under their names. A part is needed, and stands for those that it names. */
    Set<FileRef> deferred = Set.of();

    /** Takes the files of one list, which a copy does side by side. */
    BiFunction<Deque<NamedFile>, Function<NamedFile, CompletableFuture<?>>, CompletableFuture<Done>> drain =
            Steps::drain;

    private Set<FileRef> withWaitingVoids = Set.of();
    private boolean coldDiskHangs;

    FileWalk(FileSet files, FileStore store, FileCheck check) {
        this.files = files;
        this.store = store;
        this.check = check;
        progress = files.progress();
    }

    /**
     * Makes sure of the listed files and of those that their parts name.
     *
     * @param trusted those that need only have the right size. It is called off the loop, but one call at a time.
     */
    CompletableFuture<Done> walk(List<FileRef> listed, Predicate<NamedFile> trusted, Fetch fetch) {
        lost.clear();
        Set<FileRef> old = oldParts(listed);
        withWaitingVoids = listed.reversed().stream()
                .filter(CheckpointPart::isPart)
                .limit(PARTS_WITH_WAITING_VOIDS)
                .collect(Collectors.toSet());
        return secure(
                        () -> listed.stream()
                                .map(file -> new NamedFile(file, file))
                                .toList(),
                        trusted,
                        fetch)
                .thenCompose(top -> {
                    lost.addAll(top.lost());
                    Deque<FileRef> parts = new ArrayDeque<>(
                            top.here().stream().filter(CheckpointPart::isPart).toList());
                    return Steps.drain(parts, part -> walkPart(part, old.contains(part), trusted, fetch));
                });
    }

    List<FileRef> lostFiles() {
        return lost.stream().map(NamedFile::file).toList();
    }

    /** Those of the checkpoint's list at which, and at whose files, it has not looked to the end. */
    List<FileRef> unseen() {
        return files.folder().listedFiles().stream()
                .filter(file -> !lost.isEmpty() || coldDiskHangs || skipped.contains(file))
                .toList();
    }

    static Set<FileRef> unsampledOldParts(List<FileRef> listed) {
        Set<FileRef> old = new HashSet<>(oldParts(listed));
        List<FileRef> oldestFirst = listed.stream().filter(old::contains).toList();
        for (int i = 0; i < oldestFirst.size(); i += Math.ceilDiv(oldestFirst.size(), SAMPLED_PARTS)) {
            old.remove(oldestFirst.get(i));
        }
        return old;
    }

    static Set<FileRef> oldParts(List<FileRef> listed) {
        return listed.reversed().stream()
                .filter(CheckpointPart::isPart)
                .skip(RECENT_PARTS)
                .collect(Collectors.toSet());
    }

    /** What became of the files of one list, but for those that were skipped. */
    private record Secured(List<FileRef> here, List<NamedFile> lost) {}

    private CompletableFuture<?> walkPart(FileRef part, boolean isOld, Predicate<NamedFile> trusted, Fetch fetch) {
        boolean isOverLimit = isOld && lost.size() >= FileSet.MAX_LOST;
        if ((isOverLimit && !isCopying) || files.offloaded().covers(part)) {
            return Steps.done();
        }
        Callable<List<NamedFile>> named = () -> CheckpointPart.namedBy(store, part).stream()
                .map(file -> new NamedFile(file, part))
                .toList();
        return secure(named, trusted, fetch).thenAccept(day -> {
            if (!isOverLimit) {
                lost.addAll(day.lost());
            }
            if (isOld) {
                summarize(part, day);
            }
        });
    }

    private CompletableFuture<Secured> secure(
            Callable<List<NamedFile>> wanted, Predicate<NamedFile> trusted, Fetch fetch) {
        Secured outcome = new Secured(new ArrayList<>(), new ArrayList<>());
        return check.loop()
                .blocking(() -> {
                    Deque<NamedFile> unsure = new ArrayDeque<>();
                    for (NamedFile named : wanted.call()) {
                        if (files.offloaded().contains(named) || isDeferred(named) || isSkipped(named.file())) {
                            continue;
                        }
                        if (trusted.test(named) && mayHaveSizeOf(named.file())) {
                            outcome.here().add(named.file());
                        } else {
                            unsure.add(named);
                        }
                    }
                    return unsure;
                })
                .thenCompose(unsure -> drain.apply(
                        unsure,
                        named -> readOrFetch(named, fetch)
                                .thenApply(have -> have
                                        ? outcome.here().add(named.file())
                                        : outcome.lost().add(named))))
                .thenApply(_ -> {
                    outcome.here().forEach(file -> progress.present.put(file.name(), file));
                    return outcome;
                });
    }

    private CompletableFuture<Boolean> readOrFetch(NamedFile named, Fetch fetch) {
        FileRef file = named.file();
        progress.present.remove(file.name());
        progress.wholeParts.remove(file.name());
        if (files.offloaded().contains(named)) {
            return CompletableFuture.completedFuture(true);
        }
        return check.isIntact(file)
                .thenCompose(intact ->
                        intact && !files.isWrong(file) ? CompletableFuture.completedFuture(true) : fetch.apply(named));
    }

    /** A cold disk that hangs must not keep today's clicks waiting. The scan looks again, and reads are checked. */
    private boolean mayHaveSizeOf(FileRef file) throws IOException {
        try {
            return ColdCalls.impatiently(() -> files.folder().hasSizeOf(file));
        } catch (ColdCalls.NoAnswerException _) {
            coldDiskHangs = true;
            return true;
        }
    }

    boolean isDeferred(NamedFile named) {
        ShardFolder folder = files.folder();
        return deferred.contains(named.listed())
                && !CheckpointPart.isPart(named.file())
                && !(withWaitingVoids.contains(named.listed())
                        && named.file().name().startsWith(ArchiveNames.VERDICTS_PREFIX))
                && !folder.disk().exists(folder.pathOf(named.file().name()));
    }

    private boolean isSkipped(FileRef file) throws IOException {
        return (skipped.contains(file) || file.equals(progress.wholeParts.get(file.name())))
                && files.folder().hasSizeOf(file);
    }

    /** Keeps one line for an old day, so that neither memory nor a further round grows with the files of years. */
    private void summarize(FileRef part, Secured day) {
        for (FileRef file : day.here()) {
            progress.present.remove(file.name());
            progress.copied.remove(file.name());
        }
        if (day.lost().isEmpty() && !deferred.contains(part)) {
            progress.wholeParts.put(part.name(), part);
        }
    }
}
