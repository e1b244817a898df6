package clickledger.cluster.host;

import clickledger.cluster.config.Setting;
import clickledger.cluster.files.StoredCheckpoint;
import clickledger.cluster.group.Fitness;
import clickledger.cluster.group.Leadership;
import clickledger.cluster.group.Membership;
import clickledger.cluster.group.RaftMember;
import clickledger.cluster.health.NodeHealth;
import clickledger.cluster.health.Vitals;
import clickledger.cluster.life.Event;
import clickledger.cluster.machine.Steps;
import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The regular checks on a member and its replica: does it vote, may it serve, should it lead, can its log be trimmed. They run
 * on the node's loop.
 */
final class MemberWatch {
    private static final Logger LOG = LoggerFactory.getLogger(MemberWatch.class);
    private static final long SECOND_MS = 1000;
    private static final long LEADER_SILENCE_MS = 3000;

    /** A transfer waits for the last commit, which may need a follower that lacks entries from the stalled disk. */
    private static final long STEP_DOWN_MS = 1500;

    /** A large entry gets the time that it would take at 10 Mbit/s. */
    private static final long THIN_LINK_BYTES_PER_MS = 1250;

    /** No copy of files keeps a disk or a replica from all else for so long. */
    private static final long HUNG_MS = 10_000;

    private static final long MAX_FIT_BACKLOG_BYTES = 16 << 20;
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    /** While a replica opens and replays, its log must keep up with the leader's, or it would have to start over. */
    private static final long MAX_OPENING_BACKLOG_BYTES = 2L << 30;

    /** Kept behind the checkpoint, since catching up by files makes a replica load all its state again. */
    private static final long KEEP_LOG_BYTES = 32 << 20;

    final RaftMember member;
    final Membership membership;
    final Lineage lineage;

    private final HostServices services;
    private final ReplicaKeeper keeper;
    private final Leadership leadership;
    private final LeaderSpread spread;
    private final NodeHealth health;
    private CompletableFuture<?> application = Steps.done();

    /** A leader's word that this member votes, with what was committed by then. */
    private @Nullable Admission admission;

    private long nextTrimMs;
    private long dropRetiredAtMs = Long.MIN_VALUE;
    private boolean hasServed;

    private record Admission(long commitIndex, long atMs) {}

    MemberWatch(HostServices services, ReplicaKeeper keeper, RaftMember member, LeaderSpread spread) {
        this.services = services;
        this.keeper = keeper;
        this.member = member;
        this.spread = spread;
        leadership = member.leadership();
        lineage = new Lineage(services, member);
        health = services.health();
        membership = new Membership(
                member,
                services.loop(),
                services.transport(),
                node -> services.shards().servingNodes(keeper.shard).contains(node),
                keeper::areOldDaysSafeWith,
                apply -> services.identity()
                        .knowsTheVoters(keeper.shard, apply.member().node(), apply.marks()));
        nextTrimMs = services.nowMs();
        // On a full disk the log is opened again and again, and its first letters must not claim room.
        member.setFitness(new Fitness(false, services.space().isLow(), false, false), MAX_OPENING_BACKLOG_BYTES);
    }

    Vitals vitals(@Nullable ReplicaInstance instance) {
        return new Vitals(
                keeper.shard,
                member.disk().unsyncedForMs(),
                member.log().lastIndex(),
                member.log().commitIndex(),
                member.acknowledgedIndex(),
                instance == null || !instance.isOpen()
                        ? null
                        : new Vitals.Work(
                                instance.isLeading(),
                                instance.hasCaughtUp(),
                                instance.appliedIndex(),
                                instance.loop.tasksEnded(),
                                instance.loop.tasksBegun(),
                                instance.files.oldestRead()));
    }

    void check(@Nullable ReplicaInstance instance) {
        member.timing().setDistance(services.peers().distanceMs());
        member.timing().setNoise(health.noiseMs());
        if (instance != null && !instance.hasCaughtUp()) {
            checkCaughtUp(instance);
        }
        if (instance != null && instance.hasCaughtUp() && services.nowMs() >= dropRetiredAtMs) {
            dropRetiredLogs();
        }
        checkStanding(instance != null && instance.hasCaughtUp());
        checkLeading(instance);
        membership.dropIdleLearners();
        if (services.nowMs() >= nextTrimMs) {
            nextTrimMs = services.nowMs() + SECOND_MS;
            trimLog(instance);
        }
    }

    /** It has caught up once it has applied what a leader had committed within the last second or so, and has those entries' files. */
    private void checkCaughtUp(ReplicaInstance instance) {
        Admission known = admission;
        if (known != null && services.nowMs() - known.atMs() > 2 * SECOND_MS) {
            admission = null;
        } else if ((instance.isLeading()
                        || (known != null && instance.isOpen() && instance.appliedIndex() >= known.commitIndex()))
                && !instance.awaitsFiles()
                && !keeper.duty.hidesBuild()
                && member.isProven()) {
            admission = null;
            keeper.on(new Event.CaughtUp());
        }
    }

    /** Once is enough, since no log is retired while the member lives. */
    private void dropRetiredLogs() {
        dropRetiredAtMs = Long.MAX_VALUE;
        ShardId shard = keeper.shard;
        Futures.whenDone(
                services.identity()
                        .dropRetiredLog(shard, path -> services.quarantine().takeLog(shard, path)),
                (_, failure) -> {
                    if (failure != null) {
                        LOG.warn(
                                "{} cannot drop its retired log: {}",
                                shard,
                                Refusal.of(failure).getMessage());
                        dropRetiredAtMs = services.nowMs() + 10 * SECOND_MS;
                    }
                });
    }

    private void checkStanding(boolean serving) {
        boolean inDoubt = !serving
                || !member.log().voters().contains(member.self())
                || member.leaderSilenceMs() > LEADER_SILENCE_MS;
        if (((inDoubt && !leadership.isElected()) || lineage.hearsOfLaterLeader()) && application.isDone()) {
            // A failure only means that there is no leader in reach, and the next check asks again.
            application = lineage.apply(SECOND_MS + 2 * services.peers().distanceMs())
                    .thenAcceptAsync(this::accept, services.loop());
        }
    }

    private void accept(Membership.Ruling ruling) {
        if (!member.equals(keeper.member()) || !lineage.believes(ruling)) {
            return;
        }
        if (ruling.standing() == Membership.Standing.UNWANTED) {
            keeper.on(new Event.Unwanted());
        } else if (ruling.standing() == Membership.Standing.VOTER && admission == null) {
            admission = new Admission(ruling.commitIndex(), services.nowMs());
        }
    }

    private void checkLeading(@Nullable ReplicaInstance instance) {
        long standingMs = health.standingMs(keeper.shard);
        if (commitsNothing() && leadership.othersAreFit()) {
            health.noteStall(keeper.shard, "its entries do not reach the others");
            LOG.warn("{} gives up its lead: {}", keeper.shard, health.stall(keeper.shard));
            leadership.stepDown();
        }
        String flaw = whyUnfit(instance);
        boolean diskLow = services.space().isLow();
        hasServed |= instance != null && instance.hasCaughtUp();
        member.setFitness(
                new Fitness(flaw == null, diskLow, hasServed || standingMs >= HUNG_MS, health.isAvoided()),
                instance != null && instance.hasCaughtUp() ? MAX_BACKLOG_BYTES : MAX_OPENING_BACKLOG_BYTES);
        if (instance != null) {
            instance.setLacksRoom(leadership.isElected() ? leadership.quorumLacksRoom(diskLow) : diskLow);
        }
        if (!leadership.isElected() || leadership.isTransferring()) {
            return;
        }
        if (flaw == null) {
            spread.betterLeader(
                            keeper.shard,
                            leadership,
                            node -> instance == null || instance.detector.couldShowAtOnce(node))
                    .ifPresent(leadership::transfer);
        } else {
            spread.successor(keeper.shard, leadership).ifPresent(successor -> {
                LOG.info("{} passes its lead to node {}: {}", keeper.shard, successor.node(), flaw);
                if (standingMs < STEP_DOWN_MS) {
                    leadership.transfer(successor);
                } else {
                    leadership.stepDown();
                }
            });
        }
    }

    private boolean commitsNothing() {
        long overdueMs =
                leadership.stalledMs() - STEP_DOWN_MS - services.peers().distanceMs();
        return overdueMs >= 0 && overdueMs >= services.raft().awaitedBytes() / THIN_LINK_BYTES_PER_MS;
    }

    /** What the replica lacks of all that a leader needs. */
    private @Nullable String whyUnfit(@Nullable ReplicaInstance instance) {
        String stall = health.stall(keeper.shard);
        if (stall != null) {
            return stall;
        }
        if (health.isStopping()) {
            return "its node is stopping";
        }
        if (services.space().isLow()) {
            return "its disk is nearly full";
        }
        boolean stamps = keeper.shard.kind() != ShardId.Kind.LEDGER
                && !services.config().spec().manualClock();
        if (stamps
                && services.peers().trustedNowMs(member.status().voterNodes()).isEmpty()) {
            return "its clock is not within 2 s of a majority's";
        }
        boolean ready = instance != null
                && instance.isOpen()
                && !instance.isSlowToOpen()
                && !keeper.duty.hidesBuild()
                && (instance.hasCaughtUp() || !instance.awaitsFiles())
                && (instance.isLeading() || member.backlogBytes() < MAX_FIT_BACKLOG_BYTES);
        return ready || keeper.duty.isSwitching() ? null : "it is still catching up";
    }

    /** Only while the replica runs, since Recovery goes by where the log begins. */
    private void trimLog(@Nullable ReplicaInstance instance) {
        member.disk().setLacksRoom(services.space().isLow());
        StoredCheckpoint checkpoint = keeper.folder.checkpoint();
        if (instance != null && checkpoint != null) {
            if (instance.isLogWhole()
                    && checkpoint.files().stream().anyMatch(keeper.files().offloaded()::covers)) {
                // A new replica replays a whole log, and would need the buckets for that.
                member.trimAll(checkpoint.index());
            }
            long mostBytes =
                    services.space().isLow() ? 0 : services.config().settings().get(Setting.LOG_KEEP);
            member.trim(
                    checkpoint.index(),
                    leadership.isAwaited(checkpoint.index()) ? mostBytes : Math.min(mostBytes, KEEP_LOG_BYTES));
        }
    }
}
