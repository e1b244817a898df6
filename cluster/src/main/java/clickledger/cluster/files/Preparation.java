package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.io.FormatGate;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to get the files that a stopped replica needs to start. The caller decides whose checkpoint that is: it may {@link
 * #repair} its own, or {@link #copy} another's. It runs on the node's loop.
 */
public final class Preparation {
    private static final Logger LOG = LoggerFactory.getLogger(Preparation.class);

    /** As {@link Replica.Factory#restore}. */
    public interface Rebuilder {
        Checkpoint rebuild(Checkpoint own, List<FileRef> lost);
    }

    private final FileSet files;
    private final ShardFolder folder;
    private final FileCopier copier;
    private final FileStore store;
    private final NodeLoop loop;
    private final Supplier<List<Integer>> voters;
    private final Function<StoredCheckpoint, List<FileRef>> oldFiles;
    private final FileWalk walk;

    /**
     * @param voters the nodes that its own log takes for the shard's voters
     * @param oldFiles as {@link Replica.Factory#oldFiles}
     */
    public Preparation(
            FileSet files,
            FileCopier copier,
            Supplier<List<Integer>> voters,
            Function<StoredCheckpoint, List<FileRef>> oldFiles) {
        this.oldFiles = oldFiles;
        files.old().preparing();
        this.files = files;
        this.copier = copier;
        this.voters = voters;
        folder = files.folder();
        store = copier.store();
        loop = copier.services().loop();
        walk = new FileWalk(files, store, new FileCheck(loop, folder, copier.pace()));
    }

    /** The files that the last step could not get, or the first of them. */
    public List<FileRef> lost() {
        return walk.lostFiles();
    }

    /**
     * Sees which files of its own checkpoint are there, and fetches none. A copy then keeps those that it needs, without reading
     * them. It doesn't fail, since a part may be what can't be decoded.
     */
    public CompletableFuture<Done> survey() {
        walk.skipped = FileWalk.unsampledOldParts(folder.listedFiles());
        walk.deferred = awaitedOfOwn();
        return walk.walk(
                        folder.listedFiles(),
                        named -> !files.isSuspect(named.file())
                                && !files.isWrong(named.file())
                                && !CheckpointPart.isPart(named.file()),
                        FileWalk.Fetch.NONE)
                .exceptionally(_ -> Done.DONE);
    }

    /**
     * Fetches the missing and damaged files of its own checkpoint, and rebuilds those that no replica gives. It reads only the suspect
     * ones through; checked reads and the scrubber find damage in the others.
     *
     * @param repaired is told of each file, in words for an operator
     */
    public CompletableFuture<Done> repair(Rebuilder rebuilder, Consumer<String> repaired) {
        StoredCheckpoint own = folder.checkpoint();
        List<FileRef> listed = folder.listedFiles();
        List<String> suspects = files.suspects();
        walk.deferred = awaitedOfOwn();
        return fetchWanted()
                .thenCompose(_ -> loop.blocking(() -> oldPartsWithout(suspects, listed)))
                .thenCompose(unsuspected -> {
                    walk.skipped = unsuspected;
                    return fetchDamaged(listed, new HashSet<>(suspects), repaired);
                })
                .thenCompose(
                        _ -> own == null || walk.lost.isEmpty() ? Steps.done() : rebuild(own, rebuilder, repaired));
    }

    /**
     * A replica that has no checkpoint takes one without its old files, and so does one that lacks them already. If it {@code
     * waitsForRoom}, it leaves {@code disk.reserve} alone while it is no voter.
     */
    public CheckpointCopy copy(boolean waitsForRoom) {
        boolean defers = (folder.checkpoint() == null || folder.lacksOldFiles())
                && copier.services().peers().directory().allows(FormatGate.RECENT_DAYS_FIRST);
        return new CheckpointCopy(
                files,
                copier,
                walk,
                voters,
                waitsForRoom,
                offered -> defers ? Set.copyOf(oldFiles.apply(offered)) : Set.of());
    }

    /** The replica starts with what there is. */
    public void finish() {
        Set<FileRef> awaited = awaitedOfOwn();
        files.old()
                .started(folder.listedFiles().stream().filter(awaited::contains).toList());
        files.started(walk.lost, walk.unseen());
    }

    private Set<FileRef> awaitedOfOwn() {
        StoredCheckpoint own = folder.checkpoint();
        return own != null && folder.lacksOldFiles() ? Set.copyOf(oldFiles.apply(own)) : Set.of();
    }

    /** A read on the replica's loop ends the run, and with it the fetch that it has asked for. */
    private CompletableFuture<Done> fetchWanted() {
        return Steps.drain(
                new ArrayDeque<>(files.old().wanted()),
                named -> loop.blocking(() -> walk.isDeferred(named))
                        .thenCompose(
                                lacks -> lacks ? copier.copyOld(named.file()).thenApply(_ -> Done.DONE) : Steps.done())
                        .thenRun(() -> files.old().tried(named)));
    }

    private CompletableFuture<Done> fetchDamaged(List<FileRef> listed, Set<String> unmet, Consumer<String> repaired) {
        StartProgress progress = files.progress();
        progress.present.clear();
        listed.forEach(file -> progress.wholeParts.remove(file.name()));
        Set<FileRef> old = FileWalk.oldParts(listed);
        Distrust.Reads reads = files.distrust.atStart(!unmet.isEmpty(), loop.elapsedMs());
        Predicate<NamedFile> trusted = named -> !unmet.remove(named.file().name())
                && (reads == Distrust.Reads.SUSPECTS
                        || (reads == Distrust.Reads.RECENT_FILES && old.contains(named.listed())))
                && !CheckpointPart.isPart(named.file())
                && !folder.disk().isUnvouched(folder.pathOf(named.file().name()));
        FileWalk.Fetch fetch = named -> fetch(named.file()).thenApply(fetched -> {
            if (fetched) {
                repaired.accept(named.file().name()
                        + " was missing or damaged, and has been copied again from another replica");
                if (files.isSuspect(named.file()) && old.contains(named.listed())) {
                    files.distrust.stoppedForOldFile();
                }
            }
            return fetched;
        });
        return walk.walk(listed, trusted, fetch)
                .thenCompose(_ -> {
                    if (walk.skipped.isEmpty() || !progress.missedAFile) {
                        return Steps.done();
                    }
                    walk.skipped = Set.of();
                    return walk.walk(listed, trusted, fetch);
                })
                .thenCompose(_ -> {
                    if (listed.isEmpty() && !unmet.isEmpty()) {
                        // A child may have more damage among the files that it has inherited.
                        files.distrust.metDamage(loop.elapsedMs());
                    }
                    return loop.blocking(() -> deleteUnlisted(unmet));
                });
    }

    private CompletableFuture<Boolean> fetch(FileRef file) {
        LOG.warn("{}: {} is missing or damaged", folder.shard(), file.name());
        files.distrust.metDamage(loop.elapsedMs());
        return loop.blocking(() -> {
                    folder.dropForeignLink(file);
                    return folder.lacks(file);
                })
                .thenCompose(gone -> {
                    files.progress().missedAFile |= gone;
                    return copier.ifRoomToReplace(file, () -> copier.copyUnlessLost(file, voters));
                });
    }

    /** These suspects were written after the checkpoint, and will be written again, unless what can't be read names them. */
    private Done deleteUnlisted(Set<String> suspects) {
        boolean allKnown = !folder.hasDamagedCheckpoint()
                && walk.lost.size() < FileSet.MAX_LOST
                && lost().stream().noneMatch(CheckpointPart::isPart);
        for (String name : suspects) {
            if (allKnown && !isRecountEvidence(name) && folder.disk().exists(folder.pathOf(name))) {
                store.delete(name);
            }
        }
        files.suspects().forEach(files::clearSuspicion);
        return Done.DONE;
    }

    /** No replay makes such a file again. The replica reads it through, and fetches another if need be. */
    private static boolean isRecountEvidence(String name) {
        return name.endsWith(FileStore.ARCHIVE_SUFFIX)
                && ArchiveNames.segmentOf(name).isEmpty();
    }

    /** None if a suspect isn't found: it will be deleted, so every part must show that it doesn't name it. */
    private Set<FileRef> oldPartsWithout(List<String> suspects, List<FileRef> listed) {
        Set<FileRef> old = FileWalk.unsampledOldParts(listed);
        for (String name : suspects) {
            NamedFile.find(store, listed, name).ifPresentOrElse(named -> old.remove(named.listed()), old::clear);
        }
        return old;
    }

    private CompletableFuture<Done> rebuild(StoredCheckpoint own, Rebuilder rebuilder, Consumer<String> repaired) {
        List<NamedFile> before = List.copyOf(walk.lost);
        List<FileRef> wanted = lost();
        LOG.warn(
                "{}: no replica in reach has {} of its files, so it rebuilds those it can",
                folder.shard(),
                wanted.size());
        return loop.blocking(() -> {
                    Checkpoint rebuilt = rebuilder.rebuild(own.checkpoint(), wanted);
                    Set<FileRef> replaced = new HashSet<>(own.files());
                    rebuilt.files().forEach(replaced::remove);
                    if (!replaced.isEmpty()) {
                        folder.writeCheckpoint(new StoredCheckpoint(own.base(), rebuilt.state(), rebuilt.files()));
                    }
                    return wanted.stream()
                            .filter(file -> !replaced.contains(file))
                            .toList();
                })
                .thenCompose(rest -> walk.walk(rest, _ -> false, FileWalk.Fetch.NONE))
                .thenApply(done -> {
                    Set<FileRef> left = Set.copyOf(lost());
                    walk.lost.clear();
                    for (NamedFile named : before) {
                        if (left.contains(named.file())) {
                            walk.lost.add(named);
                        } else {
                            repaired.accept(named.file().name() + " was missing or damaged, and has been rebuilt");
                        }
                    }
                    return done;
                });
    }
}
