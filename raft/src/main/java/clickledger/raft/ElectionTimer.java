package clickledger.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says when a member that doesn't lead should stand. */
final class ElectionTimer {
    private static final int TERMS_BEFORE_BACKING_OFF = 2;
    private static final int MAX_DOUBLINGS = 3;

    private final Tuning tuning;
    private final Effects effects;
    private int ticksLeft;
    private int termsWithoutLeader;

    ElectionTimer(Tuning tuning, Effects effects) {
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
        ticksLeft = tuning.electionTicks() + turn * tuning.turnTicks();
        termsWithoutLeader = 0;
    }

    /**
     * The wait grows while terms pass with no leader, since disks may need longer to store a vote than it lasts. So does its
     * spread, since two members split the vote if one stands while the other still stores its ballot.
     */
    void awaitElection() {
        int ticks =
                tuning.electionTicks() << Math.clamp(termsWithoutLeader - TERMS_BEFORE_BACKING_OFF, 0, MAX_DOUBLINGS);
        ticksLeft = ticks + effects.random(ticks - tuning.electionTicks() / 2 + 1);
    }

    void termBegan() {
        termsWithoutLeader++;
    }
}
