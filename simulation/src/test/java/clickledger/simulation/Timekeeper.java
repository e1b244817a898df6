package clickledger.simulation;

import clickledger.cluster.time.ClockStatus;
import clickledger.core.replica.ShardId;
import clickledger.core.time.SetClock;
import clickledger.simulation.world.Node;
import clickledger.simulation.world.World;

/** Makes days pass: through the manual clock, or by moving every node's wall clock. */
final class Timekeeper {
    private static final long TIMEOUT_MS = 4000;
    private static final long RETRY_MS = 200;
    private static final long CONFIRM_EVERY_MS = 3000;

    private final World world;
    private long manualMs;

    Timekeeper(World world) {
        this.world = world;
        manualMs = world.spec().createdAtMs();
        if (!world.spec().manualClock()) {
            confirmLeaps();
        }
    }

    /** No shard should be further than this, but for the tolerated skew of a real clock. */
    long nowMs() {
        return world.spec().manualClock() ? manualMs : world.wallClockMs();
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
        world.nodes().stream().filter(Node::clockLags).findFirst().ifPresent(node -> {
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
