package clickledger.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.cluster.time.ClockStatus;
import clickledger.core.replica.Done;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.ShardId;
import clickledger.core.time.SetClock;
import clickledger.simulation.world.SimulatedNode;
import clickledger.simulation.world.World;
import java.util.concurrent.CompletableFuture;

/** Makes days pass: through the manual clock, or by moving every node's wall clock. */
final class Timekeeper {
    private static final long TIMEOUT_MS = 4000;
    private static final long RETRY_MS = 200;
    private static final long CONFIRM_EVERY_MS = 3000;

    private final World world;
    private long manualMs;
    private long aheadMs;
    private boolean operatorIsAway;

    Timekeeper(World world) {
        this.world = world;
        manualMs = world.spec().createdAtMs();
        if (!world.spec().manualClock()) {
            confirmLeaps();
        }
    }

    /** The true time. */
    long nowMs() {
        return world.spec().manualClock() ? manualMs : world.wallClockMs();
    }

    /** No shard should be further than this, but for the tolerated skew of a real clock. */
    long latestMs() {
        return nowMs() + aheadMs;
    }

    /** Before a false leap of that length. */
    void mayRunAheadBy(long leapMs) {
        aheadMs = leapMs;
    }

    /** The operator takes a false leap back, and the true time reaches the stamps that it has left. */
    void endRunningAhead() {
        if (aheadMs > 0) {
            CompletableFuture<ClockStatus> confirmed = confirmOnceClocksAreHeard();
            world.scheduler().runFor(TIMEOUT_MS);
            assertThat(confirmed).isCompleted();
            advanceTo(latestMs());
            aheadMs = 0;
        }
    }

    /** Just after the wall clocks have been skipped, a node rightly says that it hears none that agree with its own. */
    private CompletableFuture<ClockStatus> confirmOnceClocksAreHeard() {
        return world.outside()
                .callNode(world.nodes().getFirst().id(), new ClockStatus.Confirm(nowMs()), TIMEOUT_MS)
                .exceptionallyCompose(failure -> {
                    if (Refusal.of(failure).code() != Refusal.Code.UNAVAILABLE) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    CompletableFuture<Done> later = new CompletableFuture<>();
                    world.scheduler().after(RETRY_MS, () -> later.complete(Done.DONE));
                    return later.thenCompose(_ -> confirmOnceClocksAreHeard());
                });
    }

    void setOperatorAway(boolean away) {
        operatorIsAway = away;
    }

    void advanceTo(long timeMs) {
        world.scheduler().trace(() -> "the clock goes to " + timeMs);
        if (world.spec().manualClock()) {
            manualMs = Math.max(manualMs, timeMs);
            set(manualMs);
        } else {
            world.skipWallClocks(Math.max(0, timeMs - nowMs()));
        }
    }

    /** As an operator would, after days have passed while all nodes were down. A node whose wall clock is wrong refuses. */
    private void confirmLeaps() {
        world.scheduler().after(CONFIRM_EVERY_MS, this::confirmLeaps);
        if (operatorIsAway) {
            return;
        }
        world.nodes().stream().filter(SimulatedNode::clockLags).findFirst().ifPresent(node -> {
            var _ = world.outside().callNode(node.id(), new ClockStatus.Confirm(world.wallClockMs()), TIMEOUT_MS);
        });
    }

    private void set(long timeMs) {
        if (timeMs == manualMs) {
            world.outside()
                    .callLeader(ShardId.CONTROL, new SetClock(timeMs), TIMEOUT_MS)
                    .exceptionally(_ -> {
                        world.scheduler().after(RETRY_MS, () -> set(timeMs));
                        return null;
                    });
        }
    }
}
