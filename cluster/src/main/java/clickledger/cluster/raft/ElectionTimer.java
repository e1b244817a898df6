package clickledger.cluster.raft;

import clickledger.cluster.identity.PeerId;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;

/**
 * Has the followers of a silent leader stand in turn, so that they don't split the vote. Ratis's own timer sleeps for a
 * whole timeout before it looks, and so takes up to twice as long. It remains for the elections after a failed one.
 */
final class ElectionTimer {
    private final PeerId self;
    private final RaftServer.Division division;
    private final RaftInbox inbox;
    private final Supplier<Voters> voters;

    ElectionTimer(PeerId self, RaftServer.Division division, RaftInbox inbox, Supplier<Voters> voters) {
        this.self = self;
        this.division = division;
        this.inbox = inbox;
        this.voters = voters;
    }

    /** Called at each heartbeat. It sets a timer only if this member's turn would come before the next. */
    void check(ScheduledExecutorService timer, Executor blocking) {
        if (inbox.leaderSilenceMs() + RaftTiming.HEARTBEAT_MS < RaftTiming.FIRST_TURN_MS) {
            return;
        }
        long waitMs = untilTurnMs();
        if (waitMs <= RaftTiming.HEARTBEAT_MS) {
            timer.schedule(() -> blocking.execute(this::standIfDue), waitMs + 1, TimeUnit.MILLISECONDS);
        }
    }

    private void standIfDue() {
        synchronized (division) {
            if (untilTurnMs() <= 0) {
                RatisInternals.stand(division);
            }
        }
    }

    /** Never, unless it is a voter that follows a leader and has no message of that leader's in hand. */
    private long untilTurnMs() {
        DivisionInfo info = division.getInfo();
        RaftPeerId leader = info.getLeaderId();
        if (leader == null
                || !info.isFollower()
                || info.getLifeCycleState() != LifeCycle.State.RUNNING
                || inbox.isBusy()) {
            return Long.MAX_VALUE;
        }
        // Counted round from the leader, so that no node is first in every group.
        List<PeerId> ring = voters.get().current();
        int place = ring.indexOf(self);
        int turn = Math.floorMod(place - ring.indexOf(PeerId.parse(leader.toString())) - 1, ring.size());
        return place < 0
                ? Long.MAX_VALUE
                : RaftTiming.FIRST_TURN_MS + turn * RaftTiming.TURN_MS - inbox.leaderSilenceMs();
    }
}
