package clickledger.cluster.time;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.SmallFile;
import clickledger.core.replica.Futures;
import java.io.IOException;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's cluster time stood. A node has one beside its configuration and one with its data, so that losing either folder loses no time. */
public final class ClockFile {
    private static final Logger LOG = LoggerFactory.getLogger(ClockFile.class);
    private static final String FILE = "clock";

    /** A file of its own, which 0.4.1 never opens. So the allowance holds before an upgrade is finished, and a node can go back. */
    private static final String LEAPS_FILE = "clock.leaps";

    private static final int FORMAT = 1;
    private static final long AGE_LEAPS_EVERY_MS = 5 * 60_000;

    private final Machine machine;
    private final Disk disk;

    // Confined to the node's loop.
    private NodeClock.@Nullable Kept unsaved;
    private boolean saving;
    private boolean failing;

    // Confined to the one write that is under way.
    private @Nullable RecentLeaps writtenLeaps;
    private long leapsWrittenAtMs;

    public ClockFile(Machine machine, Disk disk) {
        this.disk = disk;
        this.machine = machine;
    }

    /** Either folder may have been put back, or have been full. A confirmation may set the time back, so it counts first. */
    public static NodeClock.@Nullable Kept latestOf(ClockFile one, ClockFile other) throws IOException {
        Optional<RecentLeaps> leaps = Stream.concat(
                        one.read(LEAPS_FILE, RecentLeaps.class), other.read(LEAPS_FILE, RecentLeaps.class))
                .max(Comparator.comparingLong(RecentLeaps::totalMs));
        return Stream.concat(one.read(FILE, NodeClock.Saved.class), other.read(FILE, NodeClock.Saved.class))
                .max(Comparator.comparingLong(NodeClock.Saved::confirmations)
                        .thenComparingLong(NodeClock.Saved::timeMs))
                .map(time -> new NodeClock.Kept(time, leaps.orElseGet(() -> RecentLeaps.none(time.leaptMs()))))
                .orElse(null);
    }

    private <T> Stream<T> read(String file, Class<T> type) throws IOException {
        return SmallFile.readUnlessDamaged(disk, file, FORMAT, type).stream();
    }

    /** Returns at once. Of those that come during a write, only the last is written. */
    public void save(NodeClock.Kept saved) {
        machine.loop().execute(() -> {
            unsaved = saved;
            writeNext();
        });
    }

    /** The leaps come second: one that their file lacks counts as recent, and one that the time lacks would count twice. */
    private void write(NodeClock.Kept next) throws IOException {
        SmallFile.write(disk, FILE, FORMAT, next.time());
        RecentLeaps leaps = next.leaps();
        long sinceMs = Math.abs(next.time().timeMs() - leapsWrittenAtMs);
        if (writtenLeaps == null
                || leaps.totalMs() != writtenLeaps.totalMs()
                || leaps.ofLastDay().size() != writtenLeaps.ofLastDay().size()
                || sinceMs >= AGE_LEAPS_EVERY_MS) {
            SmallFile.write(disk, LEAPS_FILE, FORMAT, leaps);
            writtenLeaps = leaps;
            leapsWrittenAtMs = next.time().timeMs();
        }
    }

    private void writeNext() {
        NodeClock.Kept next = unsaved;
        if (saving || next == null) {
            return;
        }
        saving = true;
        unsaved = null;
        Futures.whenDone(
                machine.loop().blocking(() -> {
                    write(next);
                    return next;
                }),
                (_, failure) -> {
                    if (failure != null && !failing) {
                        LOG.warn("cannot save the cluster time in {}: {}", disk.describe(FILE), failure.toString());
                    }
                    failing = failure != null;
                    saving = false;
                    writeNext();
                });
    }
}
