package clickledger.cluster.host;

import clickledger.cluster.aside.ReplacedArchive;
import clickledger.cluster.files.CheckpointCopy;
import clickledger.cluster.files.FileCopier;
import clickledger.cluster.files.FileSet;
import clickledger.cluster.files.Preparation;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.machine.Steps;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Voters;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a stopped replica's folder to a state from which it may start: a checkpoint with all its files, which the member's
 * log continues. A crash at any step leaves work that the next call does. It runs on the node's loop.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** A copy that took longer than this has probably been overtaken by a newer checkpoint. */
    private static final long FRESH_COPY_MS = 2000;

    private static final int MAX_COPY_ROUNDS = 10;
    private static final long ASK_TIMEOUT_MS = 2000;

    private final HostServices services;
    private final NodeLoop loop;
    private final ShardId shard;
    private final ShardFolder folder;
    private final FileSet files;
    private final Trust trust;

    /** Set while the member is frozen, until an attempt has given up its history for that node's, or has failed. */
    ForkWatch.@Nullable Fork fork;

    Recovery(HostServices services, FileSet files, Trust trust) {
        this.trust = trust;
        this.services = services;
        this.files = files;
        folder = files.folder();
        shard = folder.shard();
        loop = services.loop();
    }

    /** What the replica starts from: its own checkpoint, with or without all its files, or another's. */
    enum Outcome {
        WHOLE,
        LACKS_FILES,
        COPIED
    }

    /**
     * Fails if it needs a copy that no node in reach can give; the caller tries again.
     *
     * @param trustOnceLoaded asked after the checkpoint has been read
     */
    CompletableFuture<Outcome> prepare(
            RaftMember member,
            Replica.Factory factory,
            FileStore store,
            Pacer.Pace pace,
            Supplier<Trust.Level> trustOnceLoaded) {
        Attempt attempt = new Attempt(member, factory, store, pace);
        return load().thenCompose(copying -> {
                    Trust.Level level = trustOnceLoaded.get();
                    attempt.own = folder.checkpoint();

                    if (attempt.joined != null) {
                        return attempt.join(attempt.joined);
                    }
                    return copying || level == Trust.Level.FULL ? attempt.run(copying) : attempt.replace(level);
                })
                .whenComplete((_, _) -> {
                    if (attempt.joined != null) {
                        fork = null;
                        member.setFrozen(false);
                    }
                })
                .thenApply(_ -> attempt.finish());
    }

    /** Reads the checkpoint, and says whether a copy was left unfinished. Without one, a log that was never trimmed is enough. */
    CompletableFuture<Boolean> load() {
        return loop.blocking(() -> {
            try {
                folder.load();
            } catch (DamagedFileException e) {
                LOG.warn("{}: {}", shard, e.getMessage());
            }
            return folder.isCopying();
        });
    }

    private final class Attempt {
        private final RaftMember member;
        private final Replica.Factory factory;
        private final FileStore store;
        private final Preparation preparation;
        private final FileCopier copier;
        private final ForkWatch.@Nullable Fork joined = fork;

        /** Its checkpoint before this attempt. */
        private @Nullable StoredCheckpoint own;

        /** Whether it has no way to start but a copy, so that one which lacks files is better than none. */
        private boolean mustCopy;

        /** What was wrong with its own folder, which operators are told once it has been replaced. */
        private @Nullable String damage;

        /** Whether its own checkpoint names files that are lost.  */
        private boolean ownIsBroken;

        private boolean installed;

        Attempt(RaftMember member, Replica.Factory factory, FileStore store, Pacer.Pace pace) {
            this.member = member;
            this.factory = factory;
            this.store = store;
            copier = new FileCopier(services.files(), folder, store, pace);
            preparation = new Preparation(files, copier, () -> member.status().voterNodes());
        }

        Outcome finish() {
            preparation.finish();
            return installed ? Outcome.COPIED : ownIsBroken ? Outcome.LACKS_FILES : Outcome.WHOLE;
        }

        CompletableFuture<Done> run(boolean copying) {
            if (copying) {
                // It can't see its own checkpoint now, and so can't tell which links of that to keep.
                return loop.blocking(folder::isUndoable).thenCompose(undoable -> {
                    mustCopy = !undoable;
                    return copyCheckpoint();
                });
            }
            if (own != null) {
                member.restore(own.base());
            }
            return preparation
                    .repair(
                            (checkpoint, lost) ->
                                    factory.restore(services.config().spec(), store, checkpoint, lost),
                            trust::repaired)
                    .thenCompose(_ -> needsCopy(own == null ? -1 : own.index()))
                    .thenCompose(needed -> needed ? copyCheckpoint() : dropDamagedCheckpoint());
        }

        /** Gives up its own history for the leader's, though that may be shorter. */
        CompletableFuture<Done> join(ForkWatch.Fork winner) {
            mustCopy = true;
            Base base = winner.answer().base();
            CompletableFuture<Done> taken = winner.answer().hasCheckpoint() || base.index() >= 0
                    ? copyCheckpoint()
                    : keepWhatIsNotIn(null)
                            .thenCompose(_ -> loop.blocking(folder::startAfresh))
                            .thenApply(done -> {
                                installed = true;
                                member.abandon(base);
                                return done;
                            });
            return taken.thenApply(done -> {
                services.mends()
                        .add(
                                shard,
                                MendHistory.FORKED_HISTORY,
                                "the shard had gone on without entries that it had committed, so this replica took the"
                                        + " history of node " + winner.node());
                return done;
            });
        }

        /** It keeps the files that the other checkpoint names too, without reading them. */
        CompletableFuture<Done> replace(Trust.Level level) {
            return preparation.survey().thenCompose(_ -> {
                ownIsBroken = !preparation.lost().isEmpty();
                if (level == Trust.Level.NONE) {
                    mustCopy = true;
                    return copyOr(
                            -1,
                            () -> CompletableFuture.failedFuture(
                                    new IOException("no replica in reach has a checkpoint that it can use")));
                }
                // A lost file explains the failures, and has cures of its own.
                return ownIsBroken
                        ? run(false)
                        : copyOr(trust.curedFrom(own == null ? -1 : own.index()), () -> run(false));
            });
        }

        private CompletableFuture<Done> copyOr(long minIndex, Supplier<CompletableFuture<Done>> otherwise) {
            return copier.newestCheckpoint(Math.max(minIndex, member.neededCheckpointIndex()), this::decodes)
                    .thenCompose(offer -> {
                        if (offer.isPresent()) {
                            return copyCheckpoint();
                        }
                        askForCheckpoint();
                        return otherwise.get();
                    });
        }

        /** The others may have stored none yet, or only older ones. */
        private void askForCheckpoint() {
            Futures.mayBeRefused(services.shards().callLeader(shard, new SaveCheckpoint(), ASK_TIMEOUT_MS));
        }

        private boolean decodes(StoredCheckpoint offered) {
            try {
                factory.digests(shard, offered.checkpoint());
                return true;
            } catch (RuntimeException _) {
                return false;
            }
        }

        /** An empty log shows only that no leader has been heard. If every node's reads fail for a while, each has such a log. */
        private CompletableFuture<Done> dropDamagedCheckpoint() {
            if (!folder.hasDamagedCheckpoint()) {
                return Steps.done();
            }
            return member.log().voters().equals(Voters.UNKNOWN)
                    ? CompletableFuture.failedFuture(new IOException(
                            "its checkpoint is unreadable, and is kept until a leader shows that it can be replaced"))
                    : loop.blocking(folder::deleteCheckpoint).thenApply(done -> {
                        trust.repaired("its checkpoint was damaged, so it replayed its log");
                        return done;
                    });
        }

        /** With no cure for lost files in reach it starts anyway: every read is checked, so it serves what it can and no more. */
        private CompletableFuture<Boolean> needsCopy(long ownIndex) {
            List<FileRef> lost = preparation.lost();
            ownIsBroken = !lost.isEmpty();
            if (ownIsBroken) {
                damage = lost.getFirst().name() + " was missing or damaged";
            } else if (folder.hasDamagedCheckpoint()) {
                damage = "its checkpoint was damaged";
            }
            long minIndex = member.neededCheckpointIndex();
            mustCopy = ownIndex < minIndex;
            return mustCopy || lost.isEmpty()
                    ? CompletableFuture.completedFuture(mustCopy)
                    : copier.hasCheckpointWithout(lost, minIndex);
        }

        private CompletableFuture<Done> copyCheckpoint() {
            return copyCheckpoint(preparation.copy(joined == null), 1);
        }

        private CompletableFuture<Done> copyCheckpoint(CheckpointCopy copy, int round) {
            if (round > MAX_COPY_ROUNDS) {
                return giveUp(copy, "no replica in reach can give all the files of its checkpoint");
            }
            long minIndex = joined == null
                    ? member.neededCheckpointIndex()
                    : joined.answer().base().index();
            CompletableFuture<Optional<FileCopier.Offer>> offered =
                    joined == null ? copier.newestCheckpoint(minIndex, this::decodes) : copier.offerOf(joined.node());
            return offered.thenCompose(newest -> {
                if (newest.isEmpty()) {
                    askForCheckpoint();
                    return giveUp(copy, "no replica in reach has a checkpoint past entry " + minIndex);
                }
                FileCopier.Offer offer = newest.get();
                long startMs = loop.elapsedMs();
                return copy.fetchAll(offer)
                        .thenCompose(_ -> {
                            boolean fresh = loop.elapsedMs() - startMs < FRESH_COPY_MS || round > MAX_COPY_ROUNDS / 2;
                            boolean whole = preparation.lost().isEmpty();
                            return fresh && mustCopy && !whole
                                    ? copy.hasAllThereIs(offer, minIndex)
                                    : CompletableFuture.completedFuture(fresh && whole);
                        })
                        .thenCompose(enough -> enough ? install(offer) : copyCheckpoint(copy, round + 1));
            });
        }

        private static CompletableFuture<Done> giveUp(CheckpointCopy copy, String why) {
            return copy.undo().thenCompose(_ -> CompletableFuture.failedFuture(new IOException(why)));
        }

        /** A log that leads up to the next checkpoint shows that both have one history. */
        private CompletableFuture<Done> keepWhatIsNotIn(@Nullable StoredCheckpoint next) {
            Salvage salvage = factory.salvage().orElse(null);
            if (salvage == null
                    || (joined == null
                            && next != null
                            && member.log().has(next.index(), next.base().term()))) {
                return Steps.done();
            }
            List<LogPayload> entries = member.commandsFrom(own == null ? 0 : own.index() + 1);
            return loop.blocking(() -> {
                ReplacedArchive archive = new ReplacedArchive(
                        salvage,
                        () -> folder.beforeCopy().map(StoredCheckpoint::checkpoint),
                        folder.filesBeforeCopy(store),
                        next == null ? null : next.checkpoint(),
                        store);
                return services.quarantine().keep(shard, archive, entries);
            });
        }

        private CompletableFuture<Done> install(FileCopier.Offer offer) {
            StoredCheckpoint copy = offer.checkpoint();
            return keepWhatIsNotIn(copy)
                    .thenCompose(_ -> loop.blocking(() -> {
                        folder.writeCheckpoint(copy);
                        return Done.DONE;
                    }))
                    .thenApply(done -> {
                        files.replacedAll();
                        installed = true;
                        if (joined == null) {
                            member.restore(copy.base());
                        } else {
                            member.abandon(copy.base());
                        }
                        LOG.info(
                                "{} copied the checkpoint at entry {} from node {}", shard, copy.index(), offer.node());
                        if (damage != null && preparation.lost().isEmpty()) {
                            trust.repaired(damage + ", so it copied another replica's state");
                        }
                        return done;
                    });
        }
    }
}
