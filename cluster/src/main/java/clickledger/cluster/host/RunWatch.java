package clickledger.cluster.host;

import clickledger.cluster.config.Setting;
import clickledger.cluster.net.Elapsed;
import clickledger.cluster.raft.Leadership;
import clickledger.cluster.raft.RaftMember;
import clickledger.cluster.raft.Voters;
import clickledger.core.replica.Done;
import clickledger.core.replica.ShardId;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The regular checks on a running replica: may it serve, should it lead, does it still vote, can its log be trimmed. */
final class RunWatch {
    private static final Logger LOG = LoggerFactory.getLogger(RunWatch.class);
    private static final long SECOND_MS = 1000;
    private static final long LEADER_SILENCE_MS = 3000;
    private static final long UNFIT_AFTER_STALL_MS = 10_000;
    private static final long MAX_FIT_BACKLOG_BYTES = 16 << 20;

    /** Kept behind the checkpoint, since catching up by files makes a replica load all its state again. */
    private static final long KEEP_LOG_BYTES = 32 << 20;

    private final HostServices services;
    private final ReplicaRun run;
    private final RaftMember member;
    private final Leadership leadership;
    private final Recovery recovery;
    private final LeaderSpread spread;
    private final LongSupplier invitedMs;
    private CompletableFuture<Boolean> transfer = CompletableFuture.completedFuture(true);
    private CompletableFuture<?> application = CompletableFuture.completedFuture(null);
    private CompletableFuture<?> trimming = CompletableFuture.completedFuture(null);
    private boolean caughtUp;
    private long targetIndex = -1;
    private long stalledMs = Elapsed.nowMs() - UNFIT_AFTER_STALL_MS;
    private long nextSlowCheckMs;

    RunWatch(HostServices services, ReplicaRun run, Recovery recovery, LeaderSpread spread, LongSupplier invitedMs) {
        this.services = services;
        this.run = run;
        this.recovery = recovery;
        this.spread = spread;
        this.invitedMs = invitedMs;
        member = run.member;
        leadership = member.leadership();
        nextSlowCheckMs = Elapsed.nowMs();
    }

    /** Little about a follower that serves is urgent. */
    long intervalMs() {
        return caughtUp && !leadership.isElected() ? 500 : 200;
    }

    void check() throws IOException {
        if (!member.isAlive()) {
            if (member.voters().current().contains(member.self())) {
                throw new IOException("Raft has closed this member");
            }
            run.end(new Ending.Unseated());
            return;
        }
        boolean slowCheckDue = Elapsed.nowMs() >= nextSlowCheckMs;
        checkStanding();
        checkCaughtUp(slowCheckDue);
        checkLeading();
        if (slowCheckDue) {
            nextSlowCheckMs = Elapsed.nowMs() + SECOND_MS;
            trimLog();
        }
    }

    private void checkStanding() {
        services.identity().vetting().objection(run.shard).ifPresent(why -> run.end(new Ending.Retired(why)));
        boolean votes = member.voters().contains(member.self());
        if (votes) {
            recovery.joined();
        }
        boolean inDoubt = !votes || (!leadership.isElected() && member.leaderSilenceMs() > LEADER_SILENCE_MS);
        if (inDoubt && application.isDone()) {
            application = services.shards()
                    .callLeader(run.shard, new Membership.Apply(member.self(), recovery.isNewcomer()), SECOND_MS)
                    .thenAccept(ruling -> accept(ruling.standing()));
        }
    }

    private void accept(Membership.Standing standing) {
        if (standing == Membership.Standing.RETIRED) {
            run.end(new Ending.Retired("the leader no longer counts " + member.self() + " among the voters"));
        } else if (standing == Membership.Standing.UNWANTED
                && Elapsed.nowMs() - invitedMs.getAsLong() >= Membership.INVITATION_MS) {
            run.end(new Ending.Removed());
        }
    }

    /** It has caught up once it has applied what a leader had committed within the last second or so. */
    private void checkCaughtUp(boolean newTarget) throws IOException {
        if (caughtUp) {
            return;
        }
        if (newTarget || targetIndex < 0) {
            targetIndex = member.leaderCommitIndex();
        }
        boolean followsClosely = targetIndex >= 0 && run.applier.appliedIndex() >= targetIndex;
        // Until the change that admits it is complete, the group cannot yet spare another voter.
        Voters voters = member.voters();
        boolean admitted =
                voters.contains(member.self()) && voters.outgoing().isEmpty() && voters.index() <= member.commitIndex();
        if (run.isLeading() || (followsClosely && run.isOpen() && admitted)) {
            caughtUp = true;
            run.setCaughtUp();
            run.folder.dropRetiredLog();
        }
    }

    private void checkLeading() {
        String flaw = flaw();
        boolean elected = leadership.isElected();
        run.setHealth(
                flaw == null && member.backlogBytes() < MAX_FIT_BACKLOG_BYTES,
                elected ? leadership.quorumLacksRoom() : services.space().isLow());
        if (!elected || !transfer.isDone()) {
            return;
        }
        if (leadership.isCutOff()) {
            LOG.info("{} steps down: it hears no majority", run.shard);
            transfer = leadership.transfer(null);
        } else if (flaw != null) {
            spread.successor(run.shard, leadership).ifPresent(successor -> {
                LOG.info("{} passes its lead to node {}: {}", run.shard, successor.node(), flaw);
                transfer = leadership.transfer(successor);
            });
        } else {
            spread.betterLeader(run.shard, leadership)
                    .ifPresent(successor -> transfer = leadership.transfer(successor));
        }
    }

    /** Why another replica should lead, if there is one without a flaw. */
    private @Nullable String flaw() {
        if (member.isDiskStalled()) {
            stalledMs = Elapsed.nowMs();
        }
        if (Elapsed.nowMs() - stalledMs < UNFIT_AFTER_STALL_MS) {
            return "its disk has stalled";
        }
        if (spread.isLeaving()) {
            return "its node is stopping";
        }
        if (services.space().isLow()) {
            return "its disk is nearly full";
        }
        boolean stamps = run.shard.kind() != ShardId.Kind.LEDGER
                && !services.config().spec().manualClock();
        if (stamps && services.peers().trustedNowMs(member.voters().nodes()).isEmpty()) {
            return "its clock is not within 2 s of a majority's";
        }
        return run.isServing() ? null : "it is still catching up";
    }

    /** On another thread, or a slow disk would delay the very check that finds it. */
    private void trimLog() {
        Manifest manifest = run.folder.manifest();
        if (manifest == null || !trimming.isDone()) {
            return;
        }
        long mostBytes =
                services.space().isLow() ? 0 : services.config().settings().get(Setting.LOG_KEEP);
        long keepBytes = leadership.isAwaited(manifest.index()) ? mostBytes : Math.min(mostBytes, KEEP_LOG_BYTES);
        if (member.canTrim(manifest.index(), keepBytes)) {
            trimming = run.loop.blocking(() -> {
                member.trim(manifest.base(), keepBytes);
                return Done.DONE;
            });
            run.loop.orStop(trimming);
        }
    }
}
