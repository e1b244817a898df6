package clickledger.cluster.host;

import clickledger.core.replica.ShardId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts what has gone wrong on this node, for its {@link HostReport}. Safe for any thread. */
final class Incidents {
    private long replicaFailures;
    private long repairedFiles;
    private final Map<ShardId, List<String>> unrepaired = new HashMap<>();

    synchronized void replicaFailed() {
        replicaFailures++;
    }

    synchronized void repaired() {
        repairedFiles++;
    }

    /** All of a replica's files that are damaged now. */
    synchronized void unrepaired(ShardId shard, List<String> files) {
        unrepaired.put(shard, files.stream().map(file -> shard + "/" + file).toList());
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
                unrepaired.values().stream().flatMap(List::stream).sorted().toList(),
                mends,
                halts);
    }
}
