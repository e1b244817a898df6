package clickledger.cluster.machine;

import clickledger.core.io.DamagedFileException;
import java.io.IOException;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * All that a node's replication knows of the world, besides the network. So the seeded simulation runs the same code as a
 * real node.
 */
public interface Machine {
    /** The data folder. */
    Disk data();

    /** The state folder, by default that of the configuration. It outlives the data disk and vouches for it. */
    Disk config();

    /** A folder that outlives the process, but no reboot, and that no copy of the machine's disks has. */
    Disk boot();

    /** Only whole segments of a log are trimmed, so a simulated machine's are small. */
    default int logSegmentBytes() {
        return 8 << 20;
    }

    NodeLoop loop();

    /**
     * A loop for one run of a replica. The listeners may be called on any thread.
     *
     * @param onFailure hears of a task that threw, which has stopped the loop
     * @param onDamage hears of each damaged file that work off the loop meets
     */
    ReplicaLoop newReplicaLoop(String name, Consumer<Throwable> onFailure, Consumer<DamagedFileException> onDamage);

    /** Whether the node's own work has filled its loop or its cores since the last call. Ask on the loop. */
    default boolean wasOverworked() {
        return false;
    }

    /** How long the loop has waited for a core for each 10 ms of its work, since the last call. Ask on the loop. */
    default long coreWaitMs() {
        return 0;
    }

    InstantSource wallClock();

    /** The time since the machine booted. Unlike the loop's, it can be compared between processes. */
    long uptimeMs() throws IOException;

    /** Differs between two starts if the first's {@link #boot} folder may live on elsewhere. It may also differ after a mere reboot. */
    String hostId() throws IOException;

    /** Whether a file's {@link Disk#writtenAtMs time} is known to lie between the launch of this process and now. */
    default boolean isSinceLaunch(long writtenAtMs) throws IOException {
        return false;
    }

    /** Whether any list of blank disks may found the cluster, as on a simulated machine, which has no operator. */
    default boolean foundsUnasked() {
        return false;
    }

    /** Unpredictable enough for ids. Safe for any thread. */
    RandomGenerator random();
}
