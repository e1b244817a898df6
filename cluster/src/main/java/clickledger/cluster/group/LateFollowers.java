package clickledger.cluster.group;

import clickledger.cluster.machine.NodeLoop;
import clickledger.raft.MemberId;
import clickledger.raft.RaftLeader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one term, when the followers that only store are {@linkplain Leader#setLate late}. That saves a third of a
 * shard's syncs and half of its Raft messages. They are late only while the others are a quick quorum, so if one of those
 * stalls, one write or read waits a few milliseconds for it. No safety rests on this. It runs on the node's loop.
 */
final class LateFollowers {
    /** A quorum is quick if it takes no more than this beyond one and a half times the usual. */
    static final long SLACK_MS = 2;

    private static final double MEDIAN_STEP_MS = 0.25;

    /** After a slow quorum, this many in a row must be quick. */
    static final int QUICK_STREAK = 16;

    private final RaftLeader leader;
    private final NodeLoop loop;
    private final Consumer<Runnable> steps;
    private List<MemberId> storing = List.of();

    private @Nullable Timed timed;
    private int streak;

    /** A running median of how long any quorum takes. It can't rise while some are late, since they might have been quicker. */
    private double usualMs;

    /** What the computing members have yet to store and answer. One is timed at a time. */
    private final class Timed {
        final RaftLeader.Awaited awaited = leader.awaited();
        final long sinceMs = loop.elapsedMs();
        final NodeLoop.Alarm alarm =
                loop.alarm(SLACK_MS + (long) (1.5 * usualMs), () -> steps.accept(LateFollowers.this::hurry));
        boolean isMet;
    }

    LateFollowers(RaftLeader leader, NodeLoop loop, Consumer<Runnable> steps) {
        this.leader = leader;
        this.loop = loop;
        this.steps = steps;
    }

    /** Call it within a step of the member. */
    void setStoring(List<MemberId> followers) {
        if (!followers.equals(storing)) {
            storing = followers;
            hurry();
        }
    }

    /** Follows each call of the core. */
    void settle() {
        if (timed != null && !timed.isMet && leader.isMetBy(timed.awaited, _ -> true)) {
            timed.isMet = true;
            usualMs += Math.clamp(
                    loop.elapsedMs() - timed.sinceMs - usualMs,
                    -MEDIAN_STEP_MS,
                    streak < QUICK_STREAK ? MEDIAN_STEP_MS : 0);
        }
        if (timed != null && timed.isMet && leader.isMetBy(timed.awaited, this::computes)) {
            timed.alarm.cancel();
            timed = null;
            if (streak < QUICK_STREAK && ++streak == QUICK_STREAK) {
                leader.setLate(storing);
            }
        }
        if (timed == null && !storing.isEmpty() && !leader.isMetBy(leader.awaited(), this::computes)) {
            timed = new Timed();
        }
    }

    private boolean computes(MemberId member) {
        return !storing.contains(member);
    }

    private void hurry() {
        streak = 0;
        leader.setLate(List.of());
    }
}
