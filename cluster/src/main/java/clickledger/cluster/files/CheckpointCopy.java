package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches the files of other replicas' checkpoints into a stopped replica's folder, in rounds. It runs on the node's loop. */
public final class CheckpointCopy {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointCopy.class);

    /** For how long it waits for a voter that is away or behind, and may have or yet write a file that all the others lack. */
    private static final long PATIENCE_MS = 600_000;

    private static final long ROOM_PAUSE_MS = 500;
    private static final long ROOM_WARNING_MS = 60_000;

    private final FileSet files;
    private final ShardFolder folder;
    private final StartProgress progress;
    private final FileCopier copier;
    private final CopyLanes lanes;
    private final FileWalk walk;
    private final NodeLoop loop;
    private final Supplier<List<Integer>> voters;
    private final boolean waitsForRoom;

    /** What a checkpoint may be taken without. */
    private final Function<StoredCheckpoint, Set<FileRef>> oldFiles;

    /** What its checkpoint listed before the copy. */
    private final Set<FileRef> ownFiles;

    /** Whether that names files that it lacks. Another replica may have other bytes under their names. */
    private final boolean ownIsBroken;

    /** The nodes that said of each file which this round could not get that they lack it too. */
    private final Set<Integer> lackingAll = new HashSet<>();

    /** The nodes that have not answered for a file. Each further one might cost a timeout. */
    private final Set<Integer> failing = new HashSet<>();

    /** Whether it is to take the place of a replica whose link may be the only way to a file that this round lacks. */
    private boolean wouldDropLinks;

    CheckpointCopy(
            FileSet files,
            FileCopier copier,
            FileWalk walk,
            Supplier<List<Integer>> voters,
            boolean waitsForRoom,
            Function<StoredCheckpoint, Set<FileRef>> oldFiles) {
        this.oldFiles = oldFiles;
        this.files = files;
        this.copier = copier;
        this.walk = walk;
        this.voters = voters;
        this.waitsForRoom = waitsForRoom;
        folder = files.folder();
        progress = files.progress();
        loop = copier.services().loop();
        lanes = copier.services().lanes();
        ownFiles = Set.copyOf(folder.listedFiles());
        ownIsBroken = !walk.lost.isEmpty() || folder.lacksOldFiles();
    }

    /** One round. It goes on past a file that the source has dropped meanwhile, since the next round will need most of the rest. */
    public CompletableFuture<Done> fetchAll(FileCopier.Offer offer) {
        walk.isCopying = true;
        walk.drain = lanes::drain;
        wouldDropLinks = false;
        lackingAll.clear();
        lackingAll.addAll(copier.sources());
        walk.deferred = oldFiles.apply(offer.checkpoint());
        return walk.walk(
                offer.checkpoint().files(),
                named -> progress.has(named.file()),
                named -> onceThereIsRoom(named.file(), () -> lanes.forStart(() -> fetch(named, offer.node()))));
    }

    /** Must come before the last round's checkpoint is stored. */
    public CompletableFuture<Done> noteOldFiles() {
        return walk.deferred.isEmpty() ? Steps.done() : loop.blocking(() -> folder.setLacksOldFiles(true));
    }

    /**
     * Whether what the last round lacks is lost to the whole shard. The others serve without such a file, and waiting for it would
     * only leave them alone.
     *
     * @param minIndex that of the oldest checkpoint that would do
     */
    public CompletableFuture<Boolean> hasAllThereIs(FileCopier.Offer offer, long minIndex) {
        List<NamedFile> lost = List.copyOf(walk.lost);
        if (wouldDropLinks
                || !lackingAll.containsAll(copier.sources())
                || walk.lostFiles().stream().anyMatch(files::isWrong)) {
            return CompletableFuture.completedFuture(false);
        }
        return copier.offers().thenApply(offers -> {
            List<FileCopier.Offer> usable = offers.stream()
                    .filter(other -> other.checkpoint().index() >= minIndex)
                    .toList();
            if (usable.isEmpty() || !usable.stream().allMatch(other -> other.needs(lost))) {
                return false;
            }
            // A running replica that has yet to get so far also lacks the file, but will write it.
            Set<Integer> haveLostThem = new HashSet<>(lackingAll);
            haveLostThem.removeIf(node -> copier.isRunningOn(node)
                    && offers.stream()
                            .noneMatch(other -> other.node() == node
                                    && (other.checkpoint().index()
                                                    >= offer.checkpoint().index()
                                            || other.needs(lost))));
            long nowMs = loop.elapsedMs();
            long sinceMs = lost.stream()
                    .mapToLong(named -> progress.awaitedSinceMs.computeIfAbsent(named.file(), _ -> nowMs))
                    .max()
                    .orElse(nowMs);
            return copier.areAllOtherVoters(haveLostThem, voters.get()) || nowMs - sinceMs >= PATIENCE_MS;
        });
    }

    /** Puts its own checkpoint back, which may be the best that is left. */
    public CompletableFuture<Done> undo() {
        return loop.blocking(folder::undoCopy).thenApply(undone -> {
            if (undone) {
                progress.forgetFiles();
            }
            return Done.DONE;
        });
    }

    /**
     * Its own files are kept, since the source may be lost before the copy is whole. One that both checkpoints name stays in place
     * until a sound one has come, since there may be none.
     */
    private CompletableFuture<Boolean> fetch(NamedFile named, int node) {
        FileRef file = named.file();
        progress.copied.remove(file.name());
        if (named.isAmong(ownFiles)) {
            return loop.blocking(() -> {
                        dropCachesIfWrong(file);
                        return folder.dropForeignLink(file);
                    })
                    .thenCompose(_ -> copier.ifRoomToReplace(file, () -> search(file, node)));
        }
        return loop.blocking(() -> {
                    if (ownIsBroken || folder.disk().exists(folder.pathOf(file.name()))) {
                        folder.displace(file.name());
                    }
                    return Done.DONE;
                })
                .thenCompose(_ -> search(file, node));
    }

    /** A cache knows a file by its checksum, which a wrong one shares with the right one. */
    private void dropCachesIfWrong(FileRef file) {
        if (files.isWrong(file)) {
            copier.store().listWorkingFiles("").stream()
                    .filter(name -> name.endsWith(FileStore.CACHE_SUFFIX))
                    .forEach(copier.store()::delete);
        }
    }

    /** The newest checkpoint is often the busy leader's. Most of it is the archive, which every replica has. */
    private CompletableFuture<Boolean> search(FileRef file, int offeringNode) {
        int node = ArchiveNames.segmentOf(file.name()).isEmpty()
                ? offeringNode
                : copier.nextSource(source -> !failing.contains(source)).orElse(offeringNode);
        return copier.copyFromAny(file, node).thenApply(search -> {
            if (search.source() != node && !search.lacking().contains(node)) {
                failing.add(node);
            }
            if (search.copied()) {
                progress.copied.put(file.name(), file);
                files.replacedWrong(file);
            } else {
                lackingAll.retainAll(search.lacking());
                wouldDropLinks |= search.away() && !copier.isVoter();
            }
            return search.copied();
        });
    }

    /** A replica that a move brings here leaves the reserve to the node's others. A voter never waits: a majority may need it. */
    private CompletableFuture<Boolean> onceThereIsRoom(FileRef file, Supplier<CompletableFuture<Boolean>> fetch) {
        CompletableFuture<Boolean> fetched = new CompletableFuture<>();
        return Steps.repeat(
                        () -> !fetched.isDone()
                                && waitsForRoom
                                && !voters.get().contains(copier.services().self())
                                && !copier.isVoter(),
                        () -> copier.ifRoomFor(file, fetch).thenCompose(outcome -> {
                            outcome.ifPresent(fetched::complete);
                            return outcome.isPresent() ? Steps.done() : pauseForRoom();
                        }))
                .thenCompose(_ -> fetched.isDone() ? fetched : fetch.get());
    }

    private CompletableFuture<Done> pauseForRoom() {
        if (loop.elapsedMs() >= progress.nextRoomWarningMs) {
            progress.nextRoomWarningMs = loop.elapsedMs() + ROOM_WARNING_MS;
            LOG.warn(
                    "{} waits for room on the data disk, since its copy would come too near disk.reserve."
                            + " Grow the disk, or take back the change of the nodes or replicas",
                    folder.shard());
        }
        return loop.after(ROOM_PAUSE_MS).thenCompose(_ -> copier.pace().apply(0));
    }
}
