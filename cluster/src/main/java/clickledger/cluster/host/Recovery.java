package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.log.LogPayload;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.clicks.archive.ArchiveNames;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Salvage;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.Voters;
import clickledger.storage.disk.ColdCalls;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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

    /** A second damaged file within this time has them all read through, rather than found one restart at a time. */
    private static final long DISTRUST_MS = 600_000;

    private static final int MAX_COPY_ROUNDS = 10;
    private static final long ASK_TIMEOUT_MS = 2000;

    /** A part is a day of the archive, and no click or verdict reads further back than this. */
    private static final int RECENT_PARTS = 64;

    /** So many older days are looked at too, from the oldest on. A cold disk that is gone takes whole spans of them with it. */
    private static final int SAMPLED_PARTS = 8;

    /** The fate of old days' files decides nothing more once so many are lost, and the {@link Census} finds each again. */
    private static final int MAX_LOST_OLD_FILES = 1000;

    /** For how long a copy waits for a voter that is away, and may have a file that all the others lack. */
    private static final long PATIENCE_MS = 600_000;

    private static final long ROOM_PAUSE_MS = 500;
    private static final long ROOM_WARNING_MS = 60_000;

    private final HostServices services;
    private final NodeLoop loop;
    private final ShardId shard;
    private final ShardFolder folder;
    private final Set<String> suspects;
    private final Trust trust;
    private final Rescue rescue;

    /** Set while the member is frozen, until an attempt has given up its history for that node's, or has failed. */
    ForkWatch.@Nullable Fork fork;

    /** The files that are wrong though they pass every check, until a copy has replaced them. */
    final Set<String> disguised = new HashSet<>();

    /** The files that were found or fetched since its own checkpoint was last checked. */
    private final Map<String, FileRef> present = new HashMap<>();

    /** The files that an unfinished copy need not read or fetch again. */
    private final Map<String, FileRef> copied = new HashMap<>();

    /** The old parts whose files were all found or fetched. They stand for those, which are not in the two maps above. */
    private final Map<String, FileRef> wholeParts = new HashMap<>();

    private long distrustedUntilMs;
    private boolean stoppedForOldFile;
    private long nextRoomWarningMs = Long.MIN_VALUE;

    /** Whatever took a file away may have taken old ones too. Wrong bytes in one file say nothing of the others. */
    private boolean missedAFile;

    /** Since when a copy has waited for each file that all replicas in reach lack. */
    private final Map<FileRef, Long> awaitedSinceMs = new HashMap<>();

    Recovery(
            HostServices services,
            ShardId shard,
            ShardFolder folder,
            Set<String> suspects,
            Trust trust,
            Rescue rescue) {
        this.rescue = rescue;
        this.trust = trust;
        this.services = services;
        this.shard = shard;
        this.folder = folder;
        this.suspects = suspects;
        loop = services.loop();
        distrustedUntilMs = loop.elapsedMs();
    }

    /** What the replica starts from: its own checkpoint, with or without all its files, or another's. */
    enum Outcome {
        WHOLE,
        LACKS_FILES,
        COPIED
    }

    /**
     * @param lost the files of its checkpoint that it could neither find nor fetch, or the first of them
     * @param unseen those of the checkpoint's list at which, and at whose files, it has not looked to the end
     */
    record Start(Outcome outcome, List<NamedFile> lost, List<FileRef> unseen) {
        /** Whether it has just tried all that a restart could do for this file. */
        boolean gaveUpOn(NamedFile file) {
            return outcome == Outcome.LACKS_FILES && (lost.size() >= MAX_LOST_OLD_FILES || lost.contains(file));
        }
    }

    /**
     * Fails if it needs a copy that no node in reach can give; the caller tries again.
     *
     * @param trustOnceLoaded asked after the checkpoint has been read
     */
    CompletableFuture<Start> prepare(
            RaftMember member,
            Replica.Factory factory,
            FileStore store,
            Pacer.Pace pace,
            Supplier<Trust.Level> trustOnceLoaded) {
        Attempt attempt = new Attempt(member, factory, store, pace);
        return load().thenCompose(copying -> {
                    Trust.Level level = trustOnceLoaded.get();
                    attempt.own = folder.checkpoint();
                    attempt.ownFiles = Set.copyOf(folder.listedFiles());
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
                .thenApply(_ -> {
                    present.clear();
                    copied.clear();
                    wholeParts.clear();
                    missedAFile = false;
                    awaitedSinceMs.clear();
                    return attempt.start();
                });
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

    /** What became of the files of one list, but for those that were skipped. */
    private record Secured(List<FileRef> here, List<NamedFile> lost) {}

    /** Gets a file that is missing or damaged, and says whether it could. */
    private interface Fetch extends Function<NamedFile, CompletableFuture<Boolean>> {
        Fetch NONE = _ -> CompletableFuture.completedFuture(false);
    }

    private final class Attempt {
        private final RaftMember member;
        private final Replica.Factory factory;
        private final FileStore store;
        private final FileCheck check;
        private final FileCopier copier;
        private final ForkWatch.@Nullable Fork joined = fork;

        /** What the last walk could neither find nor fetch. */
        private final List<NamedFile> lost = new ArrayList<>();

        /** The nodes that said of each file which this round of a copy could not get that they lack it too. */
        private final Set<Integer> lackingAll = new HashSet<>();

        /** Whether it is to take the place of a replica whose link may be the only way to a file that this round lacks. */
        private boolean wouldDropLinks;

        /** Its checkpoint before this attempt, and what that lists. */
        private @Nullable StoredCheckpoint own;

        private Set<FileRef> ownFiles = Set.of();

        /** Whether a copy has begun, which must get all the files that it can. */
        private boolean copies;

        /** Whether it has no way to start but a copy, so that one which lacks files is better than none. */
        private boolean mustCopy;

        /** What was wrong with its own folder, which operators are told once it has been replaced. */
        private @Nullable String damage;

        /** Whether its own checkpoint names files that are lost. Another replica may have other bytes under their names. */
        private boolean ownIsBroken;

        private boolean installed;
        private boolean coldDiskHangs;

        /** Whether the walk is at the files of a part that is older than {@link #RECENT_PARTS}. */
        private boolean walksOldPart;

        /** Old parts of its own checkpoint. They and their files are left to the {@link Census}, so that age costs a start nothing. */
        private Set<FileRef> skipped = Set.of();

        Attempt(RaftMember member, Replica.Factory factory, FileStore store, Pacer.Pace pace) {
            this.member = member;
            this.factory = factory;
            this.store = store;
            check = new FileCheck(loop, folder, pace);
            copier = new FileCopier(services, shard, store, pace);
        }

        Start start() {
            return new Start(
                    installed ? Outcome.COPIED : ownIsBroken ? Outcome.LACKS_FILES : Outcome.WHOLE,
                    List.copyOf(lost),
                    folder.listedFiles().stream()
                            .filter(file -> !lost.isEmpty() || coldDiskHangs || skipped.contains(file))
                            .toList());
        }

        CompletableFuture<Done> run(boolean copying) {
            if (copying) {
                // It can't see its own checkpoint now, and so can't tell which links of that to keep.
                return loop.blocking(folder::isUndoable).thenCompose(undoable -> {
                    mustCopy = !undoable;
                    return copyCheckpoint(1);
                });
            }
            if (own != null) {
                member.restore(own.base());
            }
            List<FileRef> listed = folder.listedFiles();
            List<String> suspected = List.copyOf(suspects);
            return loop.blocking(() -> oldPartsWithout(suspected, listed))
                    .thenCompose(unsuspected -> {
                        skipped = unsuspected;
                        return repairFiles(own, suspected);
                    })
                    .thenCompose(_ -> needsCopy(own == null ? -1 : own.index()))
                    .thenCompose(needed -> needed ? copyCheckpoint(1) : dropDamagedCheckpoint());
        }

        /** Gives up its own history for the leader's, though that may be shorter. */
        CompletableFuture<Done> join(ForkWatch.Fork winner) {
            mustCopy = true;
            Base base = winner.answer().base();
            CompletableFuture<Done> taken = winner.answer().hasCheckpoint() || base.index() >= 0
                    ? copyCheckpoint(1)
                    : rescueWhatIsNotIn(null)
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
                                Rescue.KIND,
                                "the shard had gone on without entries that it had committed, so this replica took the"
                                        + " history of node " + winner.node());
                return done;
            });
        }

        /** It keeps the files that the other checkpoint names too, without reading them. */
        CompletableFuture<Done> replace(Trust.Level level) {
            skipped = unsampledOldParts(folder.listedFiles());
            return walk(
                            folder.listedFiles(),
                            file -> !suspects.contains(file.name())
                                    && !disguised.contains(file.name())
                                    && !CheckpointPart.isPart(file),
                            Fetch.NONE)
                    // A part may be what can't be decoded.
                    .handle((_, _) -> ownIsBroken = !lost.isEmpty())
                    .thenCompose(_ -> {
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
                            return copyCheckpoint(1);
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
            ownIsBroken = !lost.isEmpty();
            if (ownIsBroken) {
                damage = lost.getFirst().file().name() + " was missing or damaged";
            } else if (folder.hasDamagedCheckpoint()) {
                damage = "its checkpoint was damaged";
            }
            long minIndex = member.neededCheckpointIndex();
            mustCopy = ownIndex < minIndex;
            return mustCopy || lost.isEmpty()
                    ? CompletableFuture.completedFuture(mustCopy)
                    : copier.hasCheckpointWithout(lostFiles(), minIndex);
        }

        private List<FileRef> lostFiles() {
            return lost.stream().map(NamedFile::file).toList();
        }

        /** It reads only the suspect files through; checked reads and the scrubber find damage in the others. */
        private CompletableFuture<?> repairFiles(@Nullable StoredCheckpoint own, List<String> suspected) {
            present.clear();
            Set<String> doubted = new HashSet<>(suspected);
            boolean readAll = !doubted.isEmpty() && loop.elapsedMs() < distrustedUntilMs;
            stoppedForOldFile &= readAll;
            // Reading years through keeps the replica out for weeks, so only one that stops again after an old file
            // does it.
            boolean readOld = stoppedForOldFile;
            Predicate<FileRef> trusted = file -> !doubted.remove(file.name())
                    && (!readAll || (walksOldPart && !readOld))
                    && !CheckpointPart.isPart(file)
                    && !folder.disk().isUnvouched(folder.pathOf(file.name()));
            Fetch fetch = named -> {
                FileRef file = named.file();
                LOG.warn("{}: {} is missing or damaged", shard, file.name());
                distrustedUntilMs = loop.elapsedMs() + DISTRUST_MS;
                return loop.blocking(() -> {
                            folder.dropForeignLink(file);
                            return folder.lacks(file);
                        })
                        .thenCompose(gone -> {
                            missedAFile |= gone;
                            return loop.blocking(() -> folder.hasNoRoomToReplace(file, services.space()))
                                    .thenCompose(noRoom -> noRoom
                                            ? CompletableFuture.completedFuture(false)
                                            : copier.copyUnlessLost(
                                                    file, () -> member.status().voterNodes()));
                        })
                        .thenApply(fetched -> {
                            if (fetched) {
                                trust.repaired(file.name()
                                        + " was missing or damaged, and has been copied again from another replica");
                            }
                            stoppedForOldFile |= fetched
                                    && suspects.contains(file.name())
                                    && (walksOldPart
                                            || (own != null
                                                    && oldParts(own.files()).contains(file)));
                            return fetched;
                        });
            };
            List<FileRef> files = own == null ? List.of() : own.files();
            files.forEach(file -> wholeParts.remove(file.name()));
            return walk(files, trusted, fetch)
                    .thenCompose(_ -> {
                        if (skipped.isEmpty() || !missedAFile) {
                            return Steps.done();
                        }
                        skipped = Set.of();
                        return walk(files, trusted, fetch);
                    })
                    .thenCompose(_ -> loop.blocking(() -> {
                        // The other suspects were written after the checkpoint, and will be written again,
                        // unless what can't be read names them.
                        boolean allKnown = !folder.hasDamagedCheckpoint()
                                && lost.size() < MAX_LOST_OLD_FILES
                                && lostFiles().stream().noneMatch(CheckpointPart::isPart);
                        for (String name : doubted) {
                            if (allKnown && !isCarried(name) && folder.disk().exists(folder.pathOf(name))) {
                                store.delete(name);
                            }
                        }
                        suspects.clear();
                        return Done.DONE;
                    }))
                    .thenCompose(_ -> own == null || lost.isEmpty() ? Steps.done() : rebuild(own));
        }

        /** None if a suspect isn't found: it will be deleted, so every part must show that it doesn't name it. */
        private Set<FileRef> oldPartsWithout(List<String> doubted, List<FileRef> listed) {
            Set<FileRef> old = unsampledOldParts(listed);
            for (String name : doubted) {
                NamedFile.find(store, listed, name).ifPresentOrElse(named -> old.remove(named.listed()), old::clear);
            }
            return old;
        }

        private CompletableFuture<Done> rebuild(StoredCheckpoint own) {
            LOG.warn("{}: no replica in reach has {} of its files, so it rebuilds those it can", shard, lost.size());
            List<NamedFile> before = List.copyOf(lost);
            List<FileRef> wanted = lostFiles();
            return loop.blocking(() -> {
                        Checkpoint mended = factory.restore(services.config().spec(), store, own.checkpoint(), wanted);
                        Set<FileRef> replaced = new HashSet<>(own.files());
                        mended.files().forEach(replaced::remove);
                        if (!replaced.isEmpty()) {
                            folder.writeCheckpoint(new StoredCheckpoint(own.base(), mended.state(), mended.files()));
                        }
                        return wanted.stream()
                                .filter(file -> !replaced.contains(file))
                                .toList();
                    })
                    .thenCompose(rest -> walk(rest, _ -> false, Fetch.NONE))
                    .thenApply(done -> {
                        Set<FileRef> left = Set.copyOf(lostFiles());
                        lost.clear();
                        for (NamedFile named : before) {
                            if (left.contains(named.file())) {
                                lost.add(named);
                            } else {
                                trust.repaired(named.file().name() + " was missing or damaged, and has been rebuilt");
                            }
                        }
                        return done;
                    });
        }

        /** It goes on past a file that the source has dropped meanwhile, since the next round will need most of the rest. */
        private CompletableFuture<Done> copyCheckpoint(int round) {
            if (round > MAX_COPY_ROUNDS) {
                return giveUpCopy("no replica in reach can give all the files of its checkpoint");
            }
            long minIndex = joined == null
                    ? member.neededCheckpointIndex()
                    : joined.answer().base().index();
            CompletableFuture<Optional<FileCopier.Offer>> offered =
                    joined == null ? copier.newestCheckpoint(minIndex, this::decodes) : copier.offerOf(joined.node());
            return offered.thenCompose(newest -> {
                if (newest.isEmpty()) {
                    askForCheckpoint();
                    return giveUpCopy("no replica in reach has a checkpoint past entry " + minIndex);
                }
                FileCopier.Offer offer = newest.get();
                long startMs = loop.elapsedMs();
                copies = true;
                wouldDropLinks = false;
                lackingAll.clear();
                lackingAll.addAll(copier.sources());
                return walk(
                                offer.checkpoint().files(),
                                file -> file.equals(present.get(file.name())) || file.equals(copied.get(file.name())),
                                file -> awaitRoomFor(file.file()).thenCompose(_ -> copy(file, offer.node())))
                        .thenCompose(_ -> {
                            boolean fresh = loop.elapsedMs() - startMs < FRESH_COPY_MS || round > MAX_COPY_ROUNDS / 2;
                            return fresh ? isAllToBeHad(minIndex) : CompletableFuture.completedFuture(false);
                        })
                        .thenCompose(enough -> enough ? install(offer) : copyCheckpoint(round + 1));
            });
        }

        /** A replica that a move brings here leaves the reserve to the node's others. A voter never waits: a majority may need it. */
        private CompletableFuture<Done> awaitRoomFor(FileRef file) {
            AtomicBoolean fits = new AtomicBoolean();
            return Steps.repeat(
                    () -> !fits.get() && isNewcomer(),
                    () -> loop.blocking(() -> services.space().canSpare(file.sizeBytes()))
                            .thenCompose(spare -> {
                                fits.set(spare);
                                return spare ? Steps.done() : pauseForRoom();
                            }));
        }

        private boolean isNewcomer() {
            return joined == null && !member.status().voterNodes().contains(services.self()) && !copier.isVoter();
        }

        private CompletableFuture<Done> pauseForRoom() {
            if (loop.elapsedMs() >= nextRoomWarningMs) {
                nextRoomWarningMs = loop.elapsedMs() + ROOM_WARNING_MS;
                LOG.warn(
                        "{} waits for room on the data disk, since its copy would come too near disk.reserve."
                                + " Grow the disk, or take back the change of the nodes or replicas",
                        shard);
            }
            return loop.after(ROOM_PAUSE_MS).thenCompose(_ -> copier.pace().apply(0));
        }

        /** The others serve without a file that all of them need and none has. Waiting for it would only leave them alone. */
        private CompletableFuture<Boolean> isAllToBeHad(long minIndex) {
            if (lost.isEmpty()
                    || !mustCopy
                    || wouldDropLinks
                    || !lackingAll.containsAll(copier.sources())
                    || lost.stream()
                            .anyMatch(named -> disguised.contains(named.file().name()))) {
                return CompletableFuture.completedFuture(lost.isEmpty());
            }
            return copier.allNeed(List.copyOf(lost), minIndex).thenApply(needed -> {
                if (!needed) {
                    return false;
                }
                long nowMs = loop.elapsedMs();
                lostFiles().forEach(file -> awaitedSinceMs.putIfAbsent(file, nowMs));
                return copier.areAllOtherVoters(lackingAll, member.status().voterNodes())
                        || lostFiles().stream()
                                .allMatch(file -> nowMs - awaitedSinceMs.getOrDefault(file, nowMs) >= PATIENCE_MS);
            });
        }

        /** Its own checkpoint may be the best that is left. */
        private CompletableFuture<Done> giveUpCopy(String why) {
            return loop.blocking(folder::undoCopy).thenCompose(undone -> {
                if (undone) {
                    copied.clear();
                    present.clear();
                    wholeParts.clear();
                }
                return CompletableFuture.failedFuture(new IOException(why));
            });
        }

        /**
         * Its own files are kept, since the source may be lost before the copy is whole. One that both checkpoints name stays
         * in place until a sound one has come, since there may be none.
         */
        private CompletableFuture<Boolean> copy(NamedFile named, int node) {
            FileRef file = named.file();
            copied.remove(file.name());
            return loop.blocking(() -> {
                        if (named.isAmong(ownFiles)) {
                            folder.dropForeignLink(file);
                            return folder.hasNoRoomToReplace(file, services.space());
                        }
                        if (ownIsBroken || folder.disk().exists(folder.pathOf(file.name()))) {
                            folder.displace(file.name());
                        }
                        return false;
                    })
                    .thenCompose(keepsLink -> keepsLink
                            ? CompletableFuture.completedFuture(
                                    new FileCopier.Search(false, Set.copyOf(lackingAll), false))
                            : copier.copyFromAny(file, node))
                    .thenApply(search -> {
                        if (search.copied()) {
                            copied.put(file.name(), file);
                            disguised.remove(file.name());
                        } else {
                            lackingAll.retainAll(search.lacking());
                            wouldDropLinks |= search.away() && !copier.isVoter();
                        }
                        return search.copied();
                    });
        }

        /** A log that leads up to the next checkpoint shows that both have one history. */
        private CompletableFuture<Done> rescueWhatIsNotIn(@Nullable StoredCheckpoint next) {
            return loop.blocking(folder::beforeCopy).thenCompose(before -> {
                // In the turn that takes the entries, since the log may grow past the checkpoint meanwhile.
                if (joined == null
                        && next != null
                        && member.log().has(next.index(), next.base().term())) {
                    return Steps.done();
                }
                List<LogPayload> entries =
                        member.commandsFrom(before.map(StoredCheckpoint::index).orElse(-1L) + 1);
                return rescue.keep(
                        before.map(last -> new Salvage.State(last.checkpoint(), folder.filesBeforeCopy(store)))
                                .orElse(null),
                        entries,
                        next == null ? null : new Salvage.State(next.checkpoint(), store));
            });
        }

        private CompletableFuture<Done> install(FileCopier.Offer offer) {
            StoredCheckpoint copy = offer.checkpoint();
            return rescueWhatIsNotIn(copy)
                    .thenCompose(_ -> loop.blocking(() -> {
                        folder.writeCheckpoint(copy);
                        return Done.DONE;
                    }))
                    .thenApply(done -> {
                        suspects.clear();
                        disguised.clear();
                        installed = true;
                        if (joined == null) {
                            member.restore(copy.base());
                        } else {
                            member.abandon(copy.base());
                        }
                        LOG.info(
                                "{} copied the checkpoint at entry {} from node {}", shard, copy.index(), offer.node());
                        if (damage != null && lost.isEmpty()) {
                            trust.repaired(damage + ", so it copied another replica's state");
                        }
                        return done;
                    });
        }

        /**
         * Makes sure of the files and of those that their parts name, and lists in {@link #lost} those that it can't have.
         *
         * @param trusted those that need only have the right size. It is called off the loop, but one call at a time.
         */
        private CompletableFuture<Done> walk(List<FileRef> files, Predicate<FileRef> trusted, Fetch fetch) {
            lost.clear();
            walksOldPart = false;
            Set<FileRef> old = oldParts(files);
            return secure(() -> files, file -> new NamedFile(file, file), trusted, fetch)
                    .thenCompose(top -> {
                        lost.addAll(top.lost());
                        Deque<FileRef> parts = new ArrayDeque<>(top.here().stream()
                                .filter(CheckpointPart::isPart)
                                .toList());
                        return Steps.drain(parts, part -> {
                            walksOldPart = old.contains(part);
                            if (walksOldPart && !copies && lost.size() >= MAX_LOST_OLD_FILES) {
                                return Steps.done();
                            }
                            return secure(
                                            () -> CheckpointPart.namedBy(store, part),
                                            file -> new NamedFile(file, part),
                                            trusted,
                                            fetch)
                                    .thenAccept(named -> {
                                        if (walksOldPart) {
                                            summarize(part, named);
                                        } else {
                                            lost.addAll(named.lost());
                                        }
                                    });
                        });
                    });
        }

        private CompletableFuture<Secured> secure(
                Callable<List<FileRef>> files,
                Function<FileRef, NamedFile> naming,
                Predicate<FileRef> trusted,
                Fetch fetch) {
            Secured outcome = new Secured(new ArrayList<>(), new ArrayList<>());
            return loop.blocking(() -> {
                        Deque<FileRef> unsure = new ArrayDeque<>();
                        for (FileRef file : files.call()) {
                            if (!isSkipped(file) || !folder.hasSizeOf(file)) {
                                (trusted.test(file) && mayHaveSizeOf(file) ? outcome.here() : unsure).add(file);
                            }
                        }
                        return unsure;
                    })
                    .thenCompose(unsure -> Steps.drain(unsure, file -> {
                        present.remove(file.name());
                        wholeParts.remove(file.name());
                        return check.isIntact(file)
                                .thenCompose(intact -> intact && !disguised.contains(file.name())
                                        ? CompletableFuture.completedFuture(true)
                                        : fetch.apply(naming.apply(file)))
                                .thenAccept(have -> {
                                    if (have) {
                                        outcome.here().add(file);
                                    } else {
                                        outcome.lost().add(naming.apply(file));
                                    }
                                });
                    }))
                    .thenApply(_ -> {
                        outcome.here().forEach(file -> present.put(file.name(), file));
                        return outcome;
                    });
        }

        /** A cold disk that hangs must not keep today's clicks waiting. The census looks again, and reads are checked. */
        private boolean mayHaveSizeOf(FileRef file) throws IOException {
            try {
                return ColdCalls.impatiently(() -> folder.hasSizeOf(file));
            } catch (ColdCalls.NoAnswerException _) {
                coldDiskHangs = true;
                return true;
            }
        }

        /** No replay makes such a file again. It reads it through, and fetches another if need be. */
        private static boolean isCarried(String name) {
            return name.endsWith(FileStore.ARCHIVE_SUFFIX)
                    && ArchiveNames.segmentOf(name).isEmpty();
        }

        private boolean isSkipped(FileRef file) {
            return skipped.contains(file) || file.equals(wholeParts.get(file.name()));
        }

        /** Keeps one line for an old day, so that neither memory nor a further round grows with the files of years. */
        private void summarize(FileRef part, Secured named) {
            for (FileRef file : named.here()) {
                present.remove(file.name());
                copied.remove(file.name());
            }
            if (named.lost().isEmpty()) {
                wholeParts.put(part.name(), part);
            } else if (lost.size() < MAX_LOST_OLD_FILES) {
                lost.addAll(named.lost());
            }
        }

        private static Set<FileRef> unsampledOldParts(List<FileRef> files) {
            Set<FileRef> old = new HashSet<>(oldParts(files));
            List<FileRef> oldestFirst = files.stream().filter(old::contains).toList();
            for (int i = 0; i < oldestFirst.size(); i += Math.ceilDiv(oldestFirst.size(), SAMPLED_PARTS)) {
                old.remove(oldestFirst.get(i));
            }
            return old;
        }

        private static Set<FileRef> oldParts(List<FileRef> files) {
            return files.reversed().stream()
                    .filter(CheckpointPart::isPart)
                    .skip(RECENT_PARTS)
                    .collect(Collectors.toSet());
        }
    }
}
