package clickledger.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says when a member that doesn't lead should stand. */
final class ElectionTimer {
    private final Tuning tuning;
    private final MemberEffects effects;
    private int ticksLeft;

    ElectionTimer(Tuning tuning, MemberEffects effects) {
        this.tuning = tuning;
        this.effects = effects;
    }

    /** Says whether the time is up. */
    boolean tick() {
        ticksLeft = Math.max(0, ticksLeft - 1);
        return ticksLeft == 0;
    }

    /** The turns go round from the leader, so that no node is first in every group. Those who don't vote come last. */
    void awaitTurn(MemberId self, @Nullable MemberId leader, Voters voters) {
        List<MemberId> ring = voters.current();
        int place = ring.indexOf(self);
        int leaderPlace = leader == null ? -1 : ring.indexOf(leader);
        int turn = place < 0 ? ring.size() : Math.floorMod(place - leaderPlace - 1, ring.size());
        ticksLeft = tuning.electionTicks() - effects.hasteTicks() + effects.turn(turn) * tuning.turnTicks();
    }

    /** The wait is random, so that two members that have split a vote don't do so again. */
    void awaitElection() {
        int ticks = tuning.electionTicks() + effects.distanceTicks();
        ticksLeft = ticks + effects.random(ticks / 2 + 1);
    }
}
