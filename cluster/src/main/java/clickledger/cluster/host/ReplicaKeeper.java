package clickledger.cluster.host;

import clickledger.cluster.aside.Quarantine;
import clickledger.cluster.aside.ReplacedArchive;
import clickledger.cluster.compare.ReadDigests;
import clickledger.cluster.files.FileSet;
import clickledger.cluster.files.FileSource;
import clickledger.cluster.files.Outvoted;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.Membership;
import clickledger.cluster.group.PlaceReplicas;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.log.LogFolder;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Steps;
import clickledger.cluster.net.ReplicaReport;
import clickledger.core.io.DamagedFileException;
import clickledger.core.replica.Done;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.core.replica.SaveCheckpoint;
import clickledger.core.replica.ShardId;
import clickledger.raft.Base;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running on this node. Every kind of trouble has the same cure: stop the replica, put its folder right, and
 * start it again. Its Raft member goes on meanwhile, unless the trouble is with the log. It runs on the node's loop, except
 * where a method says otherwise.
 */
final class ReplicaKeeper implements FileSource.Holder {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaKeeper.class);
    private static final long FIRST_PAUSE_MS = 100;
    private static final long MAX_PAUSE_MS = 3000;
    private static final long RULING_TIMEOUT_MS = 2000;

    final ShardId shard;
    final ShardFolder folder;
    final Trust trust;

    /** Completes when nothing touches the folder any more, because the node is stopping or the replica has been removed. */
    final CompletableFuture<Done> finished = new CompletableFuture<>();

    private final HostServices services;
    private final NodeLoop loop;
    private final Supplier<Replica.Factory> factory;
    private final LeaderSpread spread;
    private final FileSet files;
    private final Recovery recovery;
    private final ForkWatch forks;

    /** Completes with {@code Closed} or {@code Removed}. */
    private final CompletableFuture<Ending> last = new CompletableFuture<>();

    private volatile @Nullable MemberWatch watch;
    private volatile @Nullable ReplicaRun run;
    private volatile boolean inTransit;

    private CompletableFuture<Done> pause = Steps.done();

    /** Where the log ended when it was last closed. */
    private Base lastEnd = Base.EMPTY;

    private boolean closed;
    private long invitedUntilMs;
    private long pauseMs = FIRST_PAUSE_MS;

    ReplicaKeeper(
            HostServices services,
            ShardId shard,
            Supplier<Replica.Factory> factory,
            LeaderSpread spread,
            boolean inTransit) {
        this.inTransit = inTransit;
        this.services = services;
        this.shard = shard;
        this.factory = factory;
        this.spread = spread;
        loop = services.loop();
        folder = new ShardFolder(services.machine().data(), shard);
        files = new FileSet(folder);
        trust = new Trust(services, folder);
        forks = new ForkWatch(services, this::forked);
        recovery = new Recovery(services, files, trust);
        invitedUntilMs = loop.elapsedMs();
    }

    /** Starts once {@code ready} has completed. */
    void start(CompletableFuture<?> ready) {
        Futures.whenDone(
                CompletableFuture.anyOf(ready, last)
                        .thenCompose(_ -> Steps.repeat(() -> !last.isDone(), this::runAndRest))
                        .thenCompose(_ -> closeMember())
                        .thenCompose(_ -> last.join() instanceof Ending.Removed ? deleteUntilDone() : Steps.done()),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.error("{} could not be put away", shard, failure);
                    }
                    finished.complete(Done.DONE);
                });
    }

    /** For any thread. */
    @Nullable
    ReplicaRun run() {
        return run;
    }

    /** Null while the log is closed. For any thread. */
    @Nullable
    RaftMember member() {
        MemberWatch current = watch;
        return current == null ? null : current.member;
    }

    @Override
    public FileSet files() {
        return files;
    }

    @Override
    public @Nullable StoredCheckpoint offer() {
        StoredCheckpoint own = folder.checkpoint();
        return trust.isDisowned() || folder.outvoted() != null ? null : own;
    }

    void invited() {
        invitedUntilMs = loop.elapsedMs() + Membership.INVITATION_MS;
    }

    /** The leader has ruled so, but it may not know yet of an invitation by another. */
    void unwanted() {
        if (!isInvited()) {
            end(new Ending.Removed());
        }
    }

    private boolean isInvited() {
        return loop.elapsedMs() < invitedUntilMs;
    }

    void close() {
        closed = true;
        end(new Ending.Closed());
    }

    void check() {
        MemberWatch current = watch;
        if (current != null && !last.isDone() && !current.member.failure().isDone()) {
            current.check(run);
            forks.check(current.member);
        }
    }

    private void forked(ForkWatch.Fork found) {
        RaftMember member = member();
        if (member != null) {
            member.setFrozen(true);
            recovery.fork = found;
            endRun(new Ending.Behind());
        }
    }

    /** For any thread. */
    CompletableFuture<?> handle(Request<?> request) {
        MemberWatch current = watch;
        ReplicaRun running = run;
        if (current == null || running == null) {
            return CompletableFuture.failedFuture(ReplicaRun.catchingUp(shard, services.self()));
        }
        return switch (request) {
            case Membership.Apply apply ->
                Steps.done().thenComposeAsync(_ -> current.lineage.judge(apply, current.membership), loop);
            case PlaceReplicas place -> Steps.done().thenComposeAsync(_ -> current.membership.step(place), loop);
            case ReadDigests read -> Steps.done().thenApplyAsync(_ -> running.detector.answer(read), loop);
            default -> running.handle(request);
        };
    }

    /**
     * Nothing for a replica that has yet to serve after a move here, or is leaving: the node is no less ready for it. For any
     * thread.
     */
    Optional<ReplicaReport> report() {
        ReplicaRun current = run;
        ReplicaReport report =
                current == null ? new ReplicaReport(shard, false, false, 0, -1, List.of()) : current.report();
        if (report.serving()) {
            inTransit = false;
        }
        return inTransit ? Optional.empty() : Optional.of(report);
    }

    private void end(Ending why) {
        last.complete(why);
        endRun(why);
        pause.complete(Done.DONE);
    }

    private void endRun(Ending why) {
        ReplicaRun current = run;
        if (current != null) {
            current.end(why);
        }
    }

    private CompletableFuture<Done> runAndRest() {
        long startMs = loop.elapsedMs();
        return openMember()
                .thenCompose(this::runOnce)
                .exceptionally(Ending.Failed::new)
                .thenCompose(ending -> {
                    if (ending instanceof Ending.Disowned wrong) {
                        services.incidents().replicaFailed();
                        disown(wrong);
                    }
                    return trust.store().thenApply(_ -> ending);
                })
                .thenCompose(ending -> {
                    RaftMember member = member();
                    if (member != null && member.failure().isDone()) {
                        return closeMember()
                                .thenCompose(_ -> rest(member.failure().join(), startMs));
                    }
                    return switch (ending) {
                        case Ending.Failed(Throwable cause) -> rest(cause, startMs);
                        case Ending.Disowned _ -> pause(startMs);
                        default -> Steps.done();
                    };
                })
                .thenCompose(_ -> leaveIfNoLogFits());
    }

    /** A disk with no room for a log has no member to be ruled on. So it asks as an incarnation that no log has. */
    private CompletableFuture<Done> leaveIfNoLogFits() {
        if (watch != null || last.isDone() || isInvited() || !hasNoRoomAndNoVote()) {
            return Steps.done();
        }
        Base end = lastEnd.index() > checkpointBase().index() ? lastEnd : checkpointBase();
        MemberId nobody = new MemberId(services.self(), Long.MAX_VALUE);
        long timeoutMs = RULING_TIMEOUT_MS + 2 * services.peers().distanceMs();
        return loop.adopt(Lineage.apply(services, shard, nobody, end, timeoutMs))
                .handle((ruling, failure) -> {
                    if (failure == null
                            && ruling.standing() == Membership.Standing.UNWANTED
                            && ruling.commitIndex() >= end.index()) {
                        unwanted();
                    }
                    return Done.DONE;
                });
    }

    private boolean hasNoRoomAndNoVote() {
        return services.space().freeBytes() < LogFolder.SEGMENT_BYTES
                && services.peers().nodes().stream()
                        .flatMap(node -> node.replicas().stream())
                        .noneMatch(replica -> replica.shard().equals(shard)
                                && replica.voters().contains(services.self()));
    }

    private void disown(Ending.Disowned wrong) {
        trust.disown(wrong);
        if (wrong.disguisedFile() != null) {
            files.markWrong(wrong.disguisedFile());
        }
    }

    /** The folder may show that it was outvoted before the node's restart. */
    private Trust.Level trustOnceLoaded() {
        Outvoted note = folder.outvoted();
        if (note != null && !trust.isDisowned()) {
            disown(new Ending.Disowned(note.kind(), note.reason(), true, note.disguisedFile()));
        }
        return trust.level();
    }

    private CompletableFuture<RaftMember> openMember() {
        RaftMember open = member();
        if (open != null && !open.failure().isDone()) {
            return CompletableFuture.completedFuture(open);
        }
        return closeMember()
                .thenCompose(_ -> recovery.load())
                .thenCompose(_ -> services.identity().openLog(shard, checkpointBase()))
                .thenApply(log -> {
                    services.identity()
                            .takeDamage(shard)
                            .ifPresent(damage -> trust.repaired(damage + ", so it set its log aside"));
                    RaftMember member = new RaftMember(
                            shard,
                            log,
                            services.machine(),
                            services.raft(),
                            dropped -> loop.blocking(
                                    () -> services.quarantine().keep(shard, ReplacedArchive.NONE, dropped)));
                    Futures.orLog(member.failure().thenAccept(cause -> endRun(new Ending.Failed(cause))));
                    member.restore(checkpointBase());
                    watch = new MemberWatch(services, this, member, spread);
                    return member;
                });
    }

    private Base checkpointBase() {
        StoredCheckpoint checkpoint = folder.checkpoint();
        return checkpoint == null ? Base.EMPTY : checkpoint.base();
    }

    private CompletableFuture<Done> closeMember() {
        MemberWatch current = watch;
        watch = null;
        recovery.fork = null;
        if (current == null) {
            return Steps.done();
        }
        lastEnd = current.lineage.end();
        return current.member.close();
    }

    private CompletableFuture<Ending> runOnce(RaftMember member) {
        BooleanSupplier cancelled = () -> last.isDone() || member.failure().isDone();
        return loop.blocking(factory::get)
                .thenCompose(replicas -> loop.blocking(folder::openStore).thenCompose(store -> {
                    CompletableFuture<Ending> ending = recovery.prepare(
                                    member,
                                    replicas,
                                    store,
                                    services.catchUpPace().until(cancelled),
                                    this::trustOnceLoaded)
                            .thenCompose(outcome -> {
                                trust.prepared(outcome);
                                return cancelled.getAsBoolean() || recovery.fork != null
                                        ? CompletableFuture.completedFuture(new Ending.Closed())
                                        : serve(new ReplicaRun(services, member, files, store), replicas);
                            });
                    return Steps.andFinally(
                            ending,
                            () -> loop.blocking(() -> {
                                store.close();
                                return Done.DONE;
                            }));
                }));
    }

    private CompletableFuture<Ending> serve(ReplicaRun current, Replica.Factory replicas) {
        run = current;
        current.start(replicas);
        return Steps.andFinally(loop.adopt(current.ending), () -> {
            run = null;
            services.incidents().runEnded(shard);
            return current.close();
        });
    }

    private CompletableFuture<Done> rest(Throwable failure, long startMs) {
        if (last.isDone()) {
            return Steps.done();
        }
        Throwable cause = Refusal.unwrap(failure);
        CompletableFuture<Done> rested = pause(startMs);
        if (cause instanceof DamagedFileException damage) {
            files.suspect(damage.file());
        }
        if (trust.isDisowned()) {
            trust.copyFailed(cause);
            return rested;
        }
        trust.runFailed(cause, loop.elapsedMs() - startMs);
        if (trust.level() == Trust.Level.DOUBTED) {
            // The others take it during the pause. If it ran, it would take the same, and never find a newer one.
            Futures.mayBeRefused(services.shards().callLeader(shard, new SaveCheckpoint(), MAX_PAUSE_MS));
        }
        services.incidents().replicaFailed();
        if (pauseMs == MAX_PAUSE_MS || cause instanceof IOException || cause instanceof DamagedFileException) {
            LOG.warn("{} stopped, and starts again in {} ms: {}", shard, pauseMs, cause.toString());
        } else {
            LOG.error("{} stopped, and starts again from its checkpoint in {} ms", shard, pauseMs, cause);
        }
        return rested;
    }

    private CompletableFuture<Done> pause(long startMs) {
        boolean repeated = loop.elapsedMs() - startMs < MAX_PAUSE_MS;
        pauseMs = repeated ? Math.min(MAX_PAUSE_MS, pauseMs * 2) : FIRST_PAUSE_MS;
        pause = last.isDone() ? Steps.done() : loop.after(pauseMs);
        return pause;
    }

    /** Only the next start would come back to it otherwise. A new invitation must not wait for it. */
    private CompletableFuture<Done> deleteUntilDone() {
        return delete().exceptionallyCompose(failure -> {
            if (closed || isInvited()) {
                return CompletableFuture.failedFuture(failure);
            }
            LOG.warn(
                    "{}: cannot delete its folder, and tries again: {}",
                    shard,
                    Refusal.unwrap(failure).toString());
            pause = loop.after(MAX_PAUSE_MS);
            return pause.thenCompose(_ -> deleteUntilDone());
        });
    }

    private CompletableFuture<Done> delete() {
        LOG.info("{} has no replica on this node any more, so its folder is deleted", shard);
        inTransit = true;
        Supplier<CompletableFuture<Done>> deleteFiles = () -> loop.blocking(() -> {
            folder.delete();
            return Done.DONE;
        });
        // The log goes after the files, because it is what makes a start come back to finish this.
        Quarantine quarantine = services.quarantine();
        return loop.blocking(() -> {
                    var _ = folder.undoCopy();
                    quarantine.takeState(shard);
                    return Done.DONE;
                })
                .thenCompose(_ -> deleteFiles.get())
                .thenCompose(_ -> services.identity().deleteLog(shard, path -> quarantine.takeLog(shard, path)))
                .thenCompose(_ -> CompletableFuture.anyOf(quarantine.check(shard), loop.after(MAX_PAUSE_MS)))
                .thenCompose(_ -> deleteFiles.get());
    }
}
