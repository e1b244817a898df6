package clickledger.cluster.host;

import clickledger.cluster.compare.ReadDigests;
import clickledger.cluster.files.FileSet;
import clickledger.cluster.files.FileSource;
import clickledger.cluster.files.Outvoted;
import clickledger.cluster.files.ShardFolder;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.Membership;
import clickledger.cluster.group.PlaceReplicas;
import clickledger.cluster.group.RaftMember;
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
import java.io.IOException;
import java.util.List;
import java.util.Objects;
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
    private static final long COMPARISON_PAUSE_MS = 1000;

    /** A shard that takes no writes must not keep its nodes from answering reads. */
    private static final long RESCUE_PATIENCE_MS = 60_000;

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
    final Rescue rescue;
    private final ForkWatch forks;

    /** Completes with {@code Closed} or {@code Removed}. */
    private final CompletableFuture<Ending> last = new CompletableFuture<>();

    private volatile @Nullable MemberWatch watch;
    private volatile @Nullable ReplicaRun run;
    private volatile boolean inTransit;

    /** From the start of a run until what it has rescued is stored. */
    private volatile boolean rescuing;

    private long notServingMs;
    private CompletableFuture<Done> pause = Steps.done();
    private CompletableFuture<?> leaving = Steps.done();

    /** Belongs to the member. */
    private @Nullable Departure departure;

    /** Whether the next run is left out, so that its folder stays as it is for the {@link Departure}. */
    private boolean standsDown;

    private boolean leavesWithoutLog;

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
        rescue = new Rescue(services, shard, factory);
        forks = new ForkWatch(services, this::forked);
        recovery = new Recovery(services, files, trust, rescue);
        invitedUntilMs = loop.elapsedMs();
    }

    /** Starts once {@code ready} has completed. */
    void start(CompletableFuture<?> ready) {
        Futures.whenDone(
                CompletableFuture.anyOf(ready, last)
                        .thenCompose(_ -> Steps.repeat(() -> !last.isDone(), this::runAndRest))
                        .thenCompose(_ -> closeMember())
                        .thenCompose(_ -> rescue.close())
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
        Departure current = departure;
        if (current == null || isInvited() || !leaving.isDone()) {
            return;
        }
        leaving = current.examine().thenRun(() -> {
            if (isInvited() || !current.equals(departure)) {
                return;
            }
            if (current.isSettled() && rescue.isIdle()) {
                end(new Ending.Removed());
            } else if (current.needsComparison()) {
                standsDown = true;
                endRun(new Ending.Behind());
            }
        });
        Futures.mayBeRefused(leaving);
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
            rescue.check(current.member.log());
            forks.check(current.member);
            checkRescuing(current);
        } else if (leavesWithoutLog) {
            rescue.offerLots();
        }
    }

    /** For any thread. */
    boolean isRescuing() {
        return rescuing && !inTransit;
    }

    /** Until a leader has found an entry that they share, a replica may seem to have caught up by a history that has lost. */
    private void checkRescuing(MemberWatch watched) {
        ReplicaRun current = run;
        if (current == null || !current.isServing()) {
            notServingMs = loop.elapsedMs();
            return;
        }
        boolean follows = current.isLeading() || watched.member.acknowledgedIndex() >= 0;
        boolean isStuck = loop.elapsedMs() - Math.max(notServingMs, rescue.lastStoredMs()) >= RESCUE_PATIENCE_MS;
        if (rescuing && (isStuck || (follows && watched.retiredLogs.isSettled() && !rescue.isDue()))) {
            rescuing = false;
            services.peers().announce();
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
                .thenCompose(member -> standsDown ? compareOnce(member) : runOnce(member))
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
                        case Ending.Failed _ when standsDown -> Steps.done();
                        case Ending.Failed(Throwable cause) -> rest(cause, startMs);
                        case Ending.Disowned _ -> pause(startMs);
                        default -> Steps.done();
                    };
                })
                .thenCompose(_ -> leaveIfNoLogFits());
    }

    private CompletableFuture<Done> leaveIfNoLogFits() {
        BooleanSupplier cancelled = () -> last.isDone() || isInvited();
        if (watch != null || cancelled.getAsBoolean() || !DepartureWithoutLog.isCalledFor(services, shard)) {
            return Steps.done();
        }
        leavesWithoutLog = true;
        Base end = lastEnd.index() > checkpointBase().index() ? lastEnd : checkpointBase();
        return new DepartureWithoutLog(services, folder, rescue, end)
                .mayGo(cancelled)
                .thenApply(mayGo -> {
                    leavesWithoutLog = false;
                    if (mayGo) {
                        end(new Ending.Removed());
                    }
                    return Done.DONE;
                });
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
                            dropped -> rescue.keep(null, dropped, null));
                    Futures.orLog(member.failure().thenAccept(cause -> endRun(new Ending.Failed(cause))));
                    member.restore(checkpointBase());
                    departure = new Departure(services, member, folder, rescue);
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
        departure = null;
        recovery.fork = null;
        if (current == null) {
            return Steps.done();
        }
        lastEnd = current.lineage.end();
        return current.member.close();
    }

    /** The replica runs again after the pause, unless the leader has ruled against it once more by then. */
    private CompletableFuture<Ending> compareOnce(RaftMember member) {
        BooleanSupplier cancelled = () -> last.isDone() || member.failure().isDone() || isInvited();
        // A new term would need room in its log.
        member.setFrozen(true);
        return Objects.requireNonNull(departure)
                .compare(services.catchUpPace().until(cancelled))
                .thenCompose(_ -> {
                    standsDown = false;
                    pause = cancelled.getAsBoolean() ? Steps.done() : loop.after(COMPARISON_PAUSE_MS);
                    return pause.thenApply(_ -> {
                        member.setFrozen(recovery.fork != null);
                        return new Ending.Behind();
                    });
                });
    }

    private CompletableFuture<Ending> runOnce(RaftMember member) {
        BooleanSupplier cancelled = () -> last.isDone() || member.failure().isDone() || standsDown;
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

        rescuing = !inTransit && shard.kind() != ShardId.Kind.LEDGER;
        notServingMs = loop.elapsedMs();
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
        return deleteFiles
                .get()
                .thenCompose(_ -> services.identity().deleteLog(shard))
                .thenCompose(_ -> deleteFiles.get());
    }
}
