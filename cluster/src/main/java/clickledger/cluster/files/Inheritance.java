package clickledger.cluster.files;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.clicks.growth.SeedFile;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.FileRef;
import clickledger.core.model.Partitions;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies a parent's files into the folder of a child that has no checkpoint yet, one copy at a time, and deletes those that the child
 * has dropped. It runs on the node's loop.
 */
public final class Inheritance {
    private static final long SWEEP_MS = 10_000;

    /** A segment's attempts, verdicts and locator, and a run of verdict histories. */
    private static final int FILES_OF_A_ROLL = 4;

    private final RunScope run;
    private final Disk.Store store;
    private final FileCopier own;
    private final ShardFolder folder;

    /** Apart from the replica's, whose next start must not rely on what was seen here. */
    private FileSet seen;

    private final boolean readsThrough;

    private String sweptBefore = "";
    private boolean hasDeletedSeeds;
    private boolean lacksFiles;
    private boolean hasParent;

    /** It then lacks little, and may use the reserve for that. */
    private boolean isWarmAndFenced;

    Inheritance(RunScope run, Disk.Store store, FileCopier own) {
        this.store = store;
        this.run = run;
        this.own = own;
        folder = own.folder();
        seen = new FileSet(folder, own.services().offload());
        readsThrough = run.files.distrust.hasMetDamageLately(run.loop.elapsedMs());
    }

    /** It goes on until the run ends. */
    void start(BooleanSupplier isLogWhole) {
        if (folder.shard().kind() == ShardId.Kind.CLICK) {
            run.repeat(() -> run.loop
                    .after(SWEEP_MS)
                    .thenCompose(_ -> run.orWarn(
                            "inherited files",
                            sweep().thenCompose(_ -> isLogWhole.getAsBoolean() ? Steps.done() : deleteSeeds()))));
        }
    }

    /** As {@link ReplicaContext#inherit}. It goes on past a file that nobody gives, since the next checkpoint needs most of the rest. */
    public CompletableFuture<List<FileRef>> take(ShardId parent, List<FileRef> listed, boolean urgent) {
        return run.inFolder(() -> run.loop
                .blocking(() -> urgent && new ParentMark(folder).wasSetBeforeFence(parent))
                .thenCompose(isWarm -> {
                    isWarmAndFenced = isWarm;
                    // Links take no room, but the shard's own files will.
                    return urgent ? Steps.done() : requireRoom(0);
                })
                .thenCompose(_ -> setParent(parent, urgent))
                .thenCompose(_ -> run.loop.blocking(() -> kinHere(parent)))
                .thenCompose(kin -> walk(kin, listed, urgent)));
    }

    /** As {@link ReplicaContext#disinherit}. */
    public CompletableFuture<Done> drop() {
        return run.inFolder(() -> setParent(null, false));
    }

    /** Whether it has been asked to copy in this run, and not to drop the copies since. */
    public boolean hasParent() {
        return hasParent;
    }

    private CompletableFuture<Done> setParent(@Nullable ShardId parent, boolean hasFenced) {
        hasParent = parent != null;
        FileSet known = seen;
        // A failure may leave any of the files deleted.
        seen = new FileSet(folder, own.services().offload());
        return run.loop
                .blocking(() -> new ParentMark(folder).set(parent, hasFenced, store))
                .thenApply(deleted -> {
                    seen = deleted ? seen : known;
                    return Done.DONE;
                });
    }

    /** The parent's folder, and then those of the node's other click shards, which may be siblings. */
    private List<ShardFolder> kinHere(ShardId parent) throws IOException {
        List<ShardFolder> kin = new ArrayList<>(List.of(new ShardFolder(folder.disk(), parent)));
        List<String> names = folder.disk().list("");
        IntStream.range(0, Partitions.COUNT)
                .mapToObj(ShardId::click)
                .filter(shard ->
                        names.contains(shard.toString()) && !shard.equals(folder.shard()) && !shard.equals(parent))
                .map(shard -> new ShardFolder(folder.disk(), shard))
                .forEach(kin::add);
        return kin;
    }

    private CompletableFuture<List<FileRef>> walk(List<ShardFolder> kin, List<FileRef> listed, boolean urgent) {
        // What clicks wait for doesn't queue behind the node's other copies.
        Pacer.Pace pace = urgent ? own.services().copyPace().another().until(run::hasEnded) : own.pace();
        FileCopier parents = new FileCopier(own.services(), kin.getFirst(), store, pace);
        FileWalk walk = new FileWalk(seen, store, new FileCheck(run.loop, folder, pace));
        walk.isCopying = true;
        walk.drain = (files, step) -> Steps.drain(files, FILES_OF_A_ROLL, step);
        return walk.walk(listed, this::isTrusted, named -> fetch(parents, kin, named, urgent))
                .thenApply(_ -> walk.lostFiles());
    }

    /** Whether another replica of the child has a checkpoint at this index or a later one. */
    public CompletableFuture<Boolean> isOvertaken(long index) {
        return own.newestCheckpoint(index, _ -> true).thenApply(Optional::isPresent);
    }

    /** Only a replay of the opening reads a seed. */
    private CompletableFuture<Done> deleteSeeds() {
        if (hasDeletedSeeds || folder.checkpoint() == null) {
            return Steps.done();
        }
        return run.blocking(() -> {
                    store.listWorkingFiles(SeedFile.PREFIX).forEach(store::delete);
                    return Done.DONE;
                })
                .thenApply(done -> {
                    hasDeletedSeeds = true;
                    return done;
                });
    }

    private CompletableFuture<Done> sweep() {
        if (lacksFiles && folder.checkpoint() != null) {
            lacksFiles = false;
            run.files.markAllUnverified();
        }
        String first = folder.listedFiles().stream()
                .filter(CheckpointPart::isPart)
                .map(FileRef::name)
                .min(Comparator.naturalOrder())
                .orElse("");
        if (first.equals(sweptBefore)) {
            return Steps.done();
        }
        return run.blocking(() -> deleteDaysBefore(first)).thenApply(done -> {
            sweptBefore = first;
            return done;
        });
    }

    /** Whatever its checkpoint says, it deletes no day that has a file which its own shard stored. The part goes last, since it lists the rest. */
    private Done deleteDaysBefore(String firstPart) throws IOException {

        for (String part : store.listWorkingFiles(ArchiveNames.DAY_PREFIX)) {
            if (part.compareTo(firstPart) < 0) {
                List<FileRef> named = CheckpointPart.namedIn(
                        part, folder.disk().read(folder.pathOf(part)).orElseThrow());
                if (named.stream().noneMatch(file -> ArchiveNames.isStoredBy(folder.shard(), file.name()))) {
                    withoutThoseStillNamed(named).forEach(file -> store.delete(file.name()));
                    store.delete(part);
                }
            }
        }
        return Done.DONE;
    }

    /** A recount's file that was logged twice may be named by a later day too. */
    private Set<FileRef> withoutThoseStillNamed(List<FileRef> files) {
        Set<FileRef> rest = new LinkedHashSet<>(files);
        for (FileRef listed : folder.listedFiles()) {
            rest.remove(listed);
            if (CheckpointPart.isPart(listed)) {
                CheckpointPart.namedByIfSound(store, listed).orElse(List.of()).forEach(rest::remove);
            }
        }
        return rest;
    }

    /** A file from before a restart was checked when it came. As at a start, it is read again only once a reader has met damage. */
    private boolean isTrusted(NamedFile named) {
        FileRef file = named.file();
        FileRef known = seen.progress().present.get(file.name());
        return known == null ? !readsThrough && !CheckpointPart.isPart(file) : known.equals(file);
    }

    /** Siblings warm side by side, so one that finds another fetching a file waits for that, unless clicks wait for it. */
    private CompletableFuture<Boolean> fetch(
            FileCopier parents, List<ShardFolder> kin, NamedFile named, boolean urgent) {
        FileRef file = named.file();
        Map<FileRef, CompletableFuture<ShardFolder>> underWay = own.services().inheriting();
        CompletableFuture<ShardFolder> bySibling = urgent ? null : underWay.get(file);
        if (bySibling != null) {
            return bySibling.thenCompose(sibling -> linkOrCopy(parents, List.of(sibling), named, false));
        }
        CompletableFuture<ShardFolder> ended = new CompletableFuture<>();
        underWay.put(file, ended);
        return linkOrCopy(parents, kin, named, urgent).whenComplete((_, _) -> {
            var _ = underWay.remove(file, ended);
            ended.complete(folder);
        });
    }

    private CompletableFuture<Boolean> linkOrCopy(
            FileCopier parents, List<ShardFolder> kin, NamedFile named, boolean urgent) {
        FileRef file = named.file();
        return link(kin, file, parents.pace())
                .thenCompose(linked -> linked ? admit(file) : copy(parents, named, urgent));
    }

    private CompletableFuture<Boolean> admit(FileRef file) {
        return own.admit(file).thenApply(_ -> true);
    }

    /** Where this node has the parent or a sibling too, the child's file takes no room. */
    private CompletableFuture<Boolean> link(List<ShardFolder> kin, FileRef file, Pacer.Pace pace) {
        if (kin.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        return new FileCheck(run.loop, kin.getFirst(), pace)
                .isIntact(file)
                .thenCompose(intact -> run.loop.blocking(
                        () -> intact && store.link(file.name(), kin.getFirst().pathOf(file.name()))))
                .thenCompose(linked -> linked
                        ? CompletableFuture.completedFuture(true)
                        : link(kin.subList(1, kin.size()), file, pace));
    }

    private CompletableFuture<Done> requireRoom(long bytes) {
        return isWarmAndFenced
                ? Steps.done()
                : run.loop
                        .blocking(() -> own.services().space().canSpare(bytes))
                        .thenApply(fits -> {
                            if (!fits) {
                                throw new Refusal(
                                        Refusal.Code.OVERLOADED,
                                        "node " + own.services().self() + " has no room above disk.reserve for "
                                                + folder.shard());
                            }
                            return Done.DONE;
                        });
    }

    private CompletableFuture<Boolean> copy(FileCopier parents, NamedFile named, boolean urgent) {
        FileRef file = named.file();
        ShardId parent = parents.folder().shard();
        return requireRoom(file.sizeBytes())
                .thenCompose(_ -> parents.borrowFromAny(file, firstSource(parent, file, urgent)))
                .thenCompose(ofParent -> ofParent.copied()
                        ? admit(file)
                        : own.borrowFromAny(file, 0)
                                .thenCompose(ofChild -> ofChild.copied()
                                        ? admit(file)
                                        : CompletableFuture.completedFuture(
                                                doWithout(named, parent, ofParent, urgent))));
    }

    /**
     * Says whether the parent serves without this file of a closed day, so that the child may too. All its voters must say so before the
     * fence. After it a majority will do for a replica that was there before, since any node may be down by then.
     * A lost file of verdicts holds the fence up: the parent's recount may have an index of it, but the child's would need it every day.
     */
    private boolean doWithout(NamedFile named, ShardId parent, FileCopier.Search search, boolean isFenced) {
        boolean isLost = !named.file().equals(named.listed())
                && (isFenced || !named.file().name().startsWith(ArchiveNames.VERDICTS_PREFIX))
                && !search.away()
                && own.services().peers().replicas(parent).values().stream()
                        .filter(ReplicaReport::leading)
                        .map(ReplicaReport::voters)
                        .anyMatch(voters -> voters.stream()
                                        .filter(search.lacking()::contains)
                                        .count()
                                >= (isWarmAndFenced ? voters.size() / 2 + 1 : voters.size()));
        lacksFiles |= isLost;
        return isLost;
    }

    /** Otherwise all children would copy from the node with the lowest id. A replica that only stores gets the newest files late. */
    private int firstSource(ShardId parent, FileRef file, boolean urgent) {
        int self = own.services().self();
        Map<Integer, ReplicaReport> replicas = own.services().peers().replicas(parent);
        List<Integer> able = replicas.entrySet().stream()
                .filter(replica -> urgent
                        ? replica.getValue().computes()
                        : replica.getValue().serving())
                .map(Map.Entry::getKey)
                .filter(node -> !own.services().peers().avoided().contains(node))
                .toList();
        List<Integer> near = own.services().peers().roundTrips().nearest(able);
        return near.isEmpty() || replicas.containsKey(self)
                ? self
                : near.get(Math.floorMod(self + file.crc32c(), near.size()));
    }
}
