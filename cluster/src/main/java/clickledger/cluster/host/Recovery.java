package clickledger.cluster.host;

import clickledger.cluster.group.RaftMember;
import clickledger.cluster.machine.NodeLoop;
import clickledger.core.io.CheckpointPart;
import clickledger.core.io.DamagedFileException;
import clickledger.core.io.FileRef;
import clickledger.core.io.FileStore;
import clickledger.core.replica.Checkpoint;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Replica;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Voters;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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

    /** The fate of old days' files decides nothing more once so many are lost, and the scrubber finds each again. */
    private static final int MAX_LOST_OLD_FILES = 10_000;

    private final HostServices services;
    private final NodeLoop loop;
    private final ShardId shard;
    private final ShardFolder folder;
    private final Set<String> suspects;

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

    /** Whatever took a file away may have taken old ones too. Wrong bytes in one file say nothing of the others. */
    private boolean missedAFile;

    Recovery(HostServices services, ShardId shard, ShardFolder folder, Set<String> suspects) {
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
                    Trust.Level trust = trustOnceLoaded.get();
                    return copying || trust == Trust.Level.FULL ? attempt.run(copying) : attempt.replace(trust);
                })
                .thenApply(_ -> {
                    present.clear();
                    copied.clear();
                    wholeParts.clear();
                    missedAFile = false;
                    return attempt.installed
                            ? Outcome.COPIED
                            : attempt.ownIsBroken ? Outcome.LACKS_FILES : Outcome.WHOLE;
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
    private record Secured(List<FileRef> here, List<FileRef> lost) {}

    private final class Attempt {
        private final RaftMember member;
        private final Replica.Factory factory;
        private final FileStore store;
        private final FileCheck check;
        private final FileCopier copier;

        /** What the last walk could neither find nor fetch. */
        private final List<FileRef> lost = new ArrayList<>();

        /** Whether its own checkpoint names files that are lost. Another replica may have other bytes under their names. */
        private boolean ownIsBroken;

        private boolean installed;

        /** Whether the walk is at the files of a part that is older than {@link #RECENT_PARTS}. */
        private boolean walksOldPart;

        /** Old parts of its own checkpoint. They and their files are left to the scrubber, so that age costs a start nothing. */
        private Set<FileRef> skipped = Set.of();

        Attempt(RaftMember member, Replica.Factory factory, FileStore store, Pacer.Pace pace) {
            this.member = member;
            this.factory = factory;
            this.store = store;
            check = new FileCheck(loop, folder, pace);
            copier = new FileCopier(services, shard, store, pace);
        }

        CompletableFuture<Done> run(boolean copying) {
            if (copying) {
                return copyCheckpoint(1);
            }
            StoredCheckpoint own = folder.checkpoint();
            if (own != null) {
                member.restore(own.base());
            }
            List<FileRef> listed = own == null ? List.of() : own.files();
            List<String> suspected = List.copyOf(suspects);
            return loop.blocking(() -> oldPartsWithout(suspected, listed))
                    .thenCompose(unsuspected -> {
                        skipped = unsuspected;
                        return repairFiles(own, suspected);
                    })
                    .thenCompose(_ -> needsCopy(own == null ? -1 : own.index()))
                    .thenCompose(needed -> needed ? copyCheckpoint(1) : dropDamagedCheckpoint());
        }

        /** It keeps the files that the other checkpoint names too, without reading them. */
        CompletableFuture<Done> replace(Trust.Level trust) {
            StoredCheckpoint own = folder.checkpoint();
            skipped = own == null ? Set.of() : oldParts(own.files());
            return walk(
                            own == null ? List.of() : own.files(),
                            file -> !suspects.contains(file.name())
                                    && !disguised.contains(file.name())
                                    && !CheckpointPart.isPart(file),
                            _ -> CompletableFuture.completedFuture(false))
                    // A part may be what can't be decoded.
                    .handle((_, _) -> ownIsBroken = !lost.isEmpty())
                    .thenCompose(_ -> {
                        if (trust == Trust.Level.NONE) {
                            return copyOr(
                                    -1,
                                    () -> CompletableFuture.failedFuture(
                                            new IOException("no replica in reach has a checkpoint that it can use")));
                        }
                        // A lost file explains the failures, and has cures of its own.
                        return ownIsBroken ? run(false) : copyOr(own == null ? -1 : own.index() + 1, () -> run(false));
                    });
        }

        private CompletableFuture<Done> copyOr(long minIndex, Supplier<CompletableFuture<Done>> otherwise) {
            return copier.newestCheckpoint(Math.max(minIndex, member.neededCheckpointIndex()), this::decodes)
                    .thenCompose(offer -> {
                        if (offer.isPresent()) {
                            return copyCheckpoint(1);
                        }
                        // The others may have none yet, or only older ones.
                        Futures.mayBeRefused(services.shards().callLeader(shard, new SaveCheckpoint(), ASK_TIMEOUT_MS));
                        return otherwise.get();
                    });
        }

        private boolean decodes(StoredCheckpoint offered) {
            try {
                factory.claims(shard, offered.checkpoint());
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
                    : loop.blocking(folder::deleteCheckpoint);
        }

        /** With no cure for lost files in reach it starts anyway: every read is checked, so it serves what it can and no more. */
        private CompletableFuture<Boolean> needsCopy(long ownIndex) {
            ownIsBroken = !lost.isEmpty();
            long minIndex = member.neededCheckpointIndex();
            return ownIndex < minIndex || lost.isEmpty()
                    ? CompletableFuture.completedFuture(ownIndex < minIndex)
                    : copier.hasCheckpointWithout(List.copyOf(lost), minIndex);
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
            Function<FileRef, CompletableFuture<Boolean>> fetch = file -> {
                LOG.warn("{}: {} is missing or damaged", shard, file.name());
                distrustedUntilMs = loop.elapsedMs() + DISTRUST_MS;
                return loop.blocking(() -> isGone(file))
                        .thenCompose(gone -> {
                            missedAFile |= gone;
                            return copier.copyFromAny(file, 0);
                        })
                        .thenApply(fetched -> {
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
                        boolean allKnown =
                                !folder.hasDamagedCheckpoint() && lost.stream().noneMatch(CheckpointPart::isPart);
                        doubted.stream()
                                .filter(name -> allKnown && folder.disk().exists(folder.pathOf(name)))
                                .forEach(store::delete);
                        suspects.clear();
                        return Done.DONE;
                    }))
                    .thenCompose(_ -> own == null || lost.isEmpty() ? Steps.done() : rebuild(own));
        }

        /** It removes an unvouched link, which may lead to a sound file of another cluster that passes every check of a reader. */
        private boolean isGone(FileRef file) {
            if (folder.disk().isUnvouched(folder.pathOf(file.name()))) {
                store.delete(file.name());
            }
            return !folder.disk().exists(folder.pathOf(file.name()));
        }

        /** None if a suspect isn't found: it will be deleted, so every part must show that it doesn't name it. */
        private Set<FileRef> oldPartsWithout(List<String> doubted, List<FileRef> listed) {
            Set<FileRef> old = new HashSet<>(oldParts(listed));
            for (String name : doubted) {
                NamedFile.find(store, listed, name).ifPresentOrElse(named -> old.remove(named.listed()), old::clear);
            }
            return old;
        }

        private CompletableFuture<Done> rebuild(StoredCheckpoint own) {
            LOG.warn("{}: no replica in reach has {} of its files, so it rebuilds those it can", shard, lost.size());
            List<FileRef> wanted = List.copyOf(lost);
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
                    .thenCompose(rest -> walk(rest, _ -> false, _ -> CompletableFuture.completedFuture(false)));
        }

        /** It goes on past a file that the source has dropped meanwhile, since the next round will need most of the rest. */
        private CompletableFuture<Done> copyCheckpoint(int round) {
            if (round > MAX_COPY_ROUNDS) {
                return giveUpCopy("no replica in reach can give all the files of its checkpoint");
            }
            long minIndex = member.neededCheckpointIndex();
            return copier.newestCheckpoint(minIndex, this::decodes).thenCompose(newest -> {
                if (newest.isEmpty()) {
                    return giveUpCopy("no replica in reach has a checkpoint past entry " + minIndex);
                }
                FileCopier.Offer offer = newest.get();
                long startMs = loop.elapsedMs();
                return walk(
                                offer.checkpoint().files(),
                                file -> file.equals(present.get(file.name())) || file.equals(copied.get(file.name())),
                                file -> copy(file, offer.node()))
                        .thenCompose(_ -> {
                            boolean fresh = loop.elapsedMs() - startMs < FRESH_COPY_MS || round > MAX_COPY_ROUNDS / 2;
                            return lost.isEmpty() && fresh ? install(offer) : copyCheckpoint(round + 1);
                        });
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

        /** Its own files are kept, since the source may be lost before the copy is whole. */
        private CompletableFuture<Boolean> copy(FileRef file, int node) {
            copied.remove(file.name());
            return loop.blocking(() -> {
                        if (ownIsBroken || folder.disk().exists(folder.pathOf(file.name()))) {
                            folder.displace(file.name());
                        }
                        return Done.DONE;
                    })
                    .thenCompose(_ -> copier.copyFromAny(file, node))
                    .thenApply(done -> {
                        if (done) {
                            copied.put(file.name(), file);
                            disguised.remove(file.name());
                        }
                        return done;
                    });
        }

        private CompletableFuture<Done> install(FileCopier.Offer offer) {
            StoredCheckpoint copy = offer.checkpoint();
            return loop.blocking(() -> {
                        folder.writeCheckpoint(copy);
                        return Done.DONE;
                    })
                    .thenApply(done -> {
                        suspects.clear();
                        disguised.clear();
                        installed = true;
                        member.restore(copy.base());
                        LOG.info(
                                "{} copied the checkpoint at entry {} from node {}", shard, copy.index(), offer.node());
                        return done;
                    });
        }

        /**
         * Makes sure of the files and of those that their parts name, and lists in {@link #lost} those that it can't have.
         *
         * @param trusted those that need only have the right size. It is called off the loop, but one call at a time.
         * @param fetch gets one that is missing or damaged, and says whether it could
         */
        private CompletableFuture<Done> walk(
                List<FileRef> files, Predicate<FileRef> trusted, Function<FileRef, CompletableFuture<Boolean>> fetch) {
            lost.clear();
            walksOldPart = false;
            Set<FileRef> old = oldParts(files);
            return secure(() -> files, trusted, fetch).thenCompose(top -> {
                lost.addAll(top.lost());
                Deque<FileRef> parts = new ArrayDeque<>(
                        top.here().stream().filter(CheckpointPart::isPart).toList());
                return Steps.drain(parts, part -> {
                    walksOldPart = old.contains(part);
                    return secure(() -> CheckpointPart.namedBy(store, part), trusted, fetch)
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
                Predicate<FileRef> trusted,
                Function<FileRef, CompletableFuture<Boolean>> fetch) {
            return loop.blocking(() -> files.call().stream()
                            .filter(file -> !isSkipped(file) || !folder.hasSizeOf(file))
                            .collect(Collectors.partitioningBy(file -> trusted.test(file) && folder.hasSizeOf(file))))
                    .thenCompose(sure -> {
                        Secured outcome =
                                new Secured(new ArrayList<>(sure.getOrDefault(true, List.of())), new ArrayList<>());
                        return Steps.drain(new ArrayDeque<>(sure.getOrDefault(false, List.of())), file -> {
                                    present.remove(file.name());
                                    wholeParts.remove(file.name());
                                    return check.isIntact(file)
                                            .thenCompose(intact -> intact && !disguised.contains(file.name())
                                                    ? CompletableFuture.completedFuture(true)
                                                    : fetch.apply(file))
                                            .thenAccept(have -> (have ? outcome.here() : outcome.lost()).add(file));
                                })
                                .thenApply(_ -> {
                                    outcome.here().forEach(file -> present.put(file.name(), file));
                                    return outcome;
                                });
                    });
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

        private static Set<FileRef> oldParts(List<FileRef> files) {
            return files.reversed().stream()
                    .filter(CheckpointPart::isPart)
                    .skip(RECENT_PARTS)
                    .collect(Collectors.toSet());
        }
    }
}
