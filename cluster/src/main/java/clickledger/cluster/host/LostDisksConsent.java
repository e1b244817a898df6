package clickledger.cluster.host;

import clickledger.cluster.machine.Disk;
import clickledger.cluster.machine.Machine;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's word that the disks which are lost now won't come back. It comes as a file, but is kept only in memory, so that
 * neither a restart nor a copy of the folder carries it to a later loss. It runs on the node's loop.
 */
final class LostDisksConsent {
    private static final Logger LOG = LoggerFactory.getLogger(LostDisksConsent.class);
    private static final String FILE = "lost-disks-are-gone";

    /** Long enough for the other nodes to start. */
    private static final long LASTS_MINUTES = 10;

    private record Seat(ShardId shard, int node) {}

    private final Machine machine;
    private final Set<ShardId> usedUp = new HashSet<>();

    /** The log with which each node has first answered. The consent gives up none of these. */
    private final Map<Seat, MemberId> present = new HashMap<>();

    private long lookedMs;
    private long endMs = Long.MIN_VALUE;

    /** It waits for the disk, and discards a file from before the process. */
    LostDisksConsent(Machine machine) throws IOException {
        this.machine = machine;
        lookedMs = machine.loop().elapsedMs();
        Disk data = machine.data();
        if (data.exists(FILE) && !machine.isSinceLaunch(data.writtenAtMs(FILE))) {
            data.delete(FILE);
            LOG.warn(
                    "deleted {}, which is from before this start; create it again if disks are lost now",
                    data.describe(FILE));
        }
    }

    /** Takes a new file, if there is one. */
    CompletableFuture<?> look() {
        // A file may have waited since the last look, however long the process was paused.
        long earliestMs = lookedMs;
        long nowMs = machine.loop().elapsedMs();
        return machine.loop().blocking(this::takeFile).thenAccept(given -> {
            lookedMs = nowMs;
            if (given) {
                LOG.warn(
                        "took {}: for up to {} minutes, shards may go on without the disks that are lost now",
                        FILE,
                        LASTS_MINUTES);
                endMs = earliestMs + LASTS_MINUTES * 60_000;
                usedUp.clear();
                present.clear();
            }
        });
    }

    boolean holdsFor(ShardId shard) {
        return machine.loop().elapsedMs() < endMs && !usedUp.contains(shard);
    }

    void useUp(ShardId shard) {
        usedUp.add(shard);
    }

    /** A node that answers with a second log, or with none after one, has had another loss. */
    void noteAnswer(ShardId shard, int node, @Nullable MemberId log) {
        MemberId first = present.computeIfAbsent(new Seat(shard, node), _ -> log);
        if (!Objects.equals(first, log) && usedUp.add(shard)) {
            LOG.warn("{} no longer holds for {}, since node {} has lost the log that it had", FILE, shard, node);
        }
    }

    private boolean takeFile() throws IOException {
        boolean given = machine.data().exists(FILE);
        if (given) {
            machine.data().delete(FILE);
        }
        return given;
    }
}
