package clickledger.cluster.host;

import clickledger.core.replica.ShardId;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Counts what has gone wrong on this node, for its {@link HostReport}. Safe for any thread. */
final class Incidents {
    private long replicaFailures;
    private long repairedFiles;
    private Set<String> damaged = new TreeSet<>();
    private Set<String> damagedInThisPass = new TreeSet<>();

    synchronized void replicaFailed() {
        replicaFailures++;
    }

    synchronized void repaired(ShardId shard, String file) {
        repairedFiles++;
        damaged.remove(shard + "/" + file);
        damagedInThisPass.remove(shard + "/" + file);
    }

    synchronized void cannotRepair(ShardId shard, String file) {
        damaged.add(shard + "/" + file);
        damagedInThisPass.add(shard + "/" + file);
    }

    /** Forgets the damage that a whole pass has not met again, since that file is sound or no longer needed. */
    synchronized void scrubPassEnded() {
        damaged = damagedInThisPass;
        damagedInThisPass = new TreeSet<>();
    }

    synchronized HostReport report(
            DiskSpace space, boolean clockAgrees, List<HostReport.Mended> mends, List<HostReport.Halt> halts) {
        return new HostReport(
                space.freeBytes(),
                space.reserveBytes(),
                space.isLow(),
                clockAgrees,
                replicaFailures,
                repairedFiles,
                List.copyOf(damaged),
                mends,
                halts);
    }
}
