package clickledger.cluster.group;

import clickledger.cluster.config.Tolerance;
import clickledger.raft.MemberEffects;
import clickledger.raft.Tuning;
import java.util.function.IntUnaryOperator;

/** How long one member waits before it stands for election. No safety rests on it. It runs on the node's loop. */
public final class ElectionTiming {
    /** The silence after which the first follower stands: on a quiet network, and on a noisy one. */
    private static final int LEAST_SILENT_TICKS = 8;

    private static final int MOST_SILENT_TICKS = 16;

    private long distanceMs;
    private int silentTicks = MOST_SILENT_TICKS;
    private IntUnaryOperator turns = IntUnaryOperator.identity();

    ElectionTiming() {}

    /** How much longer than usual it is to wait for votes, and for a follower's first answer. */
    public void setDistance(long allowanceMs) {
        distanceMs = allowanceMs;
    }

    /** See {@link MemberEffects#turn}. */
    public void setTurns(IntUnaryOperator byPlace) {
        turns = byPlace;
    }

    /** How late a sound leader's heartbeat may be. It is given twice that. */
    public void setNoise(long lateMs) {
        silentTicks = Math.clamp(
                RaftNetwork.HEARTBEAT_TICKS + 2 * lateMs / RaftNetwork.TICK_MS, LEAST_SILENT_TICKS, MOST_SILENT_TICKS);
    }

    /** In ticks of 20 ms: followers stand 40 ms apart, and a leader gives up after 600 ms. */
    static Tuning tuning(long memoryBytes) {
        return new Tuning(
                MOST_SILENT_TICKS,
                2,
                LEAST_SILENT_TICKS - 1,
                30,
                10,
                Math.min(1 << 20, memoryBytes),
                Math.min(32 << 20, memoryBytes));
    }

    int turn(int byPlace, boolean isAvoided) {
        return turns.applyAsInt(byPlace) + (isAvoided ? Tolerance.MAX_REPLICAS : 0);
    }

    int hasteTicks() {
        return MOST_SILENT_TICKS - silentTicks;
    }

    int distanceTicks() {
        return (int) (distanceMs / RaftNetwork.TICK_MS);
    }
}
