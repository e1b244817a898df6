package clickledger.cluster.host;

import static java.util.Objects.requireNonNull;

import clickledger.cluster.aside.ReplacedArchive;
import clickledger.cluster.files.CheckpointCopy;
import clickledger.cluster.files.FileCopier;
import clickledger.cluster.files.FileSet;
import clickledger.cluster.files.Preparation;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.life.Event;
import clickledger.cluster.life.Event.UnfinishedCopy;
import clickledger.cluster.life.State;
import clickledger.cluster.life.State.Fork;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.replica.Done;
import clickledger.core.replica.OrphanScanner;
import clickledger.core.replica.Replica;
import clickledger.core.replica.StateDigest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds what one start of a replica has opened, and takes its {@link State.Preparing} steps. It runs on the node's loop. */
final class StartAttempt {
    private static final Logger LOG = LoggerFactory.getLogger(StartAttempt.class);

    final RaftMember member;
    final Replica.Factory factory;
    final Disk.Store store;

    private final HostServices services;
    private final NodeLoop loop;
    private final FileSet files;
    private final ShardFolder folder;
    private final FileCopier copier;
    private final Preparation preparation;
    private long ownIndex;
    private @Nullable CheckpointCopy copy;
    private FileCopier.@Nullable Offer offer;

    StartAttempt(
            HostServices services,
            FileSet files,
            RaftMember member,
            Replica.Factory factory,
            Disk.Store store,
            Pacer.Pace pace) {
        this.services = services;
        this.files = files;
        this.member = member;
        this.factory = factory;
        this.store = store;
        loop = services.loop();
        folder = files.folder();
        copier = new FileCopier(services.files(), folder, store, pace);
        preparation = new Preparation(
                files,
                copier,
                () -> member.status().voterNodes(),
                checkpoint ->
                        OldDays.filesOf(checkpoint, factory, services.config().spec(), member.shard()));
    }

    /** Reads the checkpoint, and says whether a copy was left unfinished. Without one, a log that was never trimmed is enough. */
    static boolean load(ShardFolder folder) throws IOException {
        try {
            folder.load();
        } catch (DamagedFileException e) {
            LOG.warn("{}: {}", folder.shard(), e.getMessage());
        }
        return folder.isCopying();
    }

    CompletableFuture<Event.Loaded> load() {
        return loop.blocking(() -> load(folder))
                .thenCompose(isCopying -> {
                    StoredCheckpoint own = folder.checkpoint();
                    ownIndex = own == null ? -1 : own.index();
                    return isCopying
                            ? loop.blocking(
                                    () -> folder.isUndoable() ? UnfinishedCopy.UNDOABLE : UnfinishedCopy.IRREVERSIBLE)
                            : CompletableFuture.completedFuture(UnfinishedCopy.NONE);
                })
                .thenApply(Event.Loaded::new);
    }

    CompletableFuture<?> take(State.Preparing step, Consumer<String> onRepair) {
        return switch (step) {
            case State.Surveying _ -> preparation.survey();
            case State.Repairing _ -> repair(onRepair);
            case State.SeekingCheckpoint(long minIndex) ->
                copier.newestCheckpoint(minIndex, this::decodes)
                        .thenApply(found -> new Event.Answer(found.isPresent()));
            case State.SeekingCure(long minIndex) ->
                copier.hasCheckpointWithout(preparation.lost(), minIndex).thenApply(Event.Answer::new);
            case State.Choosing(State.Copy wanted, long minIndex) -> choose(wanted, minIndex);
            case State.Fetching _ -> requireNonNull(copy).fetchAll(requireNonNull(offer));
            case State.ConfirmingLoss(State.Copy _, long minIndex) ->
                requireNonNull(copy)
                        .hasAllThereIs(requireNonNull(offer), minIndex)
                        .thenApply(Event.Answer::new);
            case State.Installing(State.Copy fetched) -> install(requireNonNull(offer), fetched.fork() != null);
            case State.StartingAfresh(Fork fork) ->
                keepWhatIsNotIn(null)
                        .thenCompose(_ -> loop.blocking(folder::startAfresh))
                        .thenRun(() -> member.abandon(fork.base()));
            case State.UndoingCopy _ -> requireNonNull(copy).undo();
            case State.DeletingCheckpoint _ -> loop.blocking(folder::deleteCheckpoint);
        };
    }

    List<String> lostFiles() {
        return preparation.lost().stream().map(FileRef::name).toList();
    }

    void finish() {
        preparation.finish();
    }

    private CompletableFuture<Done> repair(Consumer<String> onRepair) {
        StoredCheckpoint own = folder.checkpoint();
        if (own != null) {
            member.restore(own.base());
        }
        return preparation.repair(
                (checkpoint, lost) -> factory.restore(services.config().spec(), store, checkpoint, lost), onRepair);
    }

    private CompletableFuture<Event.Answer> choose(State.Copy wanted, long minIndex) {
        Fork fork = wanted.fork();
        if (wanted.round() == 1) {
            copy = preparation.copy(fork == null);
        }
        return (fork == null ? copier.newestCheckpoint(minIndex, this::decodes) : copier.offerOf(fork.node()))
                .thenApply(found -> {
                    offer = found.orElse(null);
                    return new Event.Answer(found.isPresent());
                });
    }

    private boolean decodes(StoredCheckpoint offered) {
        try {
            factory.digests(member.shard(), offered.checkpoint());
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }

    private CompletableFuture<?> install(FileCopier.Offer taken, boolean isOfOtherHistory) {
        StoredCheckpoint next = taken.checkpoint();
        // A log that leads up to the checkpoint shows that both have one history.
        boolean dropsNothing =
                !isOfOtherHistory && member.log().has(next.index(), next.base().term());
        return (dropsNothing ? Steps.done() : keepWhatIsNotIn(next))
                .thenCompose(_ -> requireNonNull(copy).noteOldFiles())
                .thenCompose(_ -> copier.noteCopied(() -> partsOf(next)))
                .thenCompose(_ -> loop.blocking(() -> {
                    folder.writeCheckpoint(next);
                    return Done.DONE;
                }))
                .thenRun(() -> {
                    files.replacedAll();
                    if (isOfOtherHistory) {
                        member.abandon(next.base());
                    } else {
                        member.restore(next.base());
                    }
                    LOG.info(
                            "{} copied the checkpoint at entry {} from node {}",
                            member.shard(),
                            next.index(),
                            taken.node());
                });
    }

    /** None of one that it can't decode, which it won't start from. */
    private List<String> partsOf(StoredCheckpoint checkpoint) {
        return decodes(checkpoint)
                ? factory.digests(member.shard(), checkpoint.checkpoint()).stream()
                        .filter(digest -> digest.subject() instanceof StateDigest.Part)
                        .map(StateDigest::name)
                        .toList()
                : List.of();
    }

    private CompletableFuture<Done> keepWhatIsNotIn(@Nullable StoredCheckpoint next) {
        OrphanScanner scanner = factory.orphanScanner().orElse(null);
        if (scanner == null) {
            return Steps.done();
        }
        List<LogPayload> entries = member.commandsFrom(ownIndex + 1);
        long lastTerm = member.log().baseAt(member.log().lastIndex()).term();
        return loop.blocking(() -> {
            ReplacedArchive archive = new ReplacedArchive(
                    scanner,
                    () -> folder.beforeCopy().map(StoredCheckpoint::checkpoint),
                    folder.filesBeforeCopy(store),
                    next == null ? null : next.checkpoint(),
                    store);
            return services.quarantine().keep(member.shard(), archive, entries, lastTerm);
        });
    }
}
