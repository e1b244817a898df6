package clickledger.simulation;

import clickledger.core.replica.ShardId;
import clickledger.core.time.SetClock;
import clickledger.simulation.world.World;

/** Makes days pass: through the manual clock, or by moving every node's wall clock. */
final class Timekeeper {
    private static final long TIMEOUT_MS = 4000;
    private static final long RETRY_MS = 200;

    private final World world;
    private long manualMs;

    Timekeeper(World world) {
        this.world = world;
        manualMs = world.spec().createdAtMs();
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
