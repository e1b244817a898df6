package clickledger.server.admin.health;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Setting;
import clickledger.cluster.machine.NodeThreads;
import clickledger.cluster.net.Transport;
import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the free space of the disks that a node writes to besides its data disk. It has its own thread, because a cold
 * folder may be on a network that hangs.
 */
public final class SideDisks implements AutoCloseable {
    private static final long INTERVAL_MS = 1_000;
    /** The files there take a few KiB, and each is written beside the one that it replaces. */
    private static final long LEAST_CONFIG_BYTES = 256 << 10;
    /** A cold disk is low at {@code disk.reserve}, or at this share of its size if that is less. */
    private static final int SMALL_DISK_DIVISOR = 20;

    private final ScheduledExecutorService thread = NodeThreads.own(Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("side-disks").daemon().factory()));
    private final Path stateDir;
    private final Path coldDir;
    private final long reserveBytes;
    private volatile List<Space> spaces = List.of();

    public enum Use {
        CONFIG,
        COLD
    }

    public record Space(Use use, String path, long freeBytes, boolean low) {}

    /** With why the cold disk is taken to be absent, if it is. */
    @Format("side-disks.report")
    public record Report(
            List<Space> disks, @Since(2) @Nullable String coldAbsence) {}

    /** Asks a node. */
    @Format("side-disks.read")
    public record Read() implements Request<Report> {}

    private SideDisks(NodeConfig config) {
        stateDir = config.stateDir().toAbsolutePath();
        coldDir = config.dataDir()
                .resolve(config.settings().get(Setting.COLD_DIR))
                .normalize();
        reserveBytes = config.settings().get(Setting.DISK_RESERVE);
    }

    public static SideDisks start(NodeConfig config, Transport transport, Supplier<@Nullable String> coldAbsence) {
        SideDisks disks = new SideDisks(config);
        var _ = disks.thread.scheduleWithFixedDelay(disks::measure, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
        transport.serve(
                Read.class, (_, _) -> CompletableFuture.completedFuture(new Report(disks.spaces, coldAbsence.get())));
        return disks;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private void measure() {
        long configFree = stateDir.toFile().getUsableSpace();
        // The cold folder is made when its first file comes, on the disk of its nearest parent.
        File cold = coldDir.toFile();
        while (!cold.exists() && cold.getParentFile() != null) {
            cold = cold.getParentFile();
        }
        long coldFree = cold.getUsableSpace();
        long leastCold = Math.max(1, Math.min(reserveBytes, cold.getTotalSpace() / SMALL_DISK_DIVISOR));
        spaces = List.of(
                new Space(Use.CONFIG, stateDir.toString(), configFree, configFree < LEAST_CONFIG_BYTES),
                new Space(Use.COLD, coldDir.toString(), coldFree, coldFree < leastCold));
    }
}
