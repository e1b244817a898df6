package clickledger.cluster.host;

import clickledger.cluster.files.DiskSpace;
import clickledger.cluster.files.FileSet;
import java.util.List;

/** Counts what has gone wrong on this node, for its {@link HostReport}. Safe for any thread. */
final class Incidents {
    private long replicaFailures;
    private long repairedFiles;
    private boolean coldDiskHangs;

    synchronized void replicaFailed() {
        replicaFailures++;
    }

    synchronized void repaired() {
        repairedFiles++;
    }

    synchronized void setColdDiskHangs(boolean hangs) {
        coldDiskHangs = hangs;
    }

    /** A replica that isn't running may be down for the very files that it lacks. */
    synchronized HostReport report(
            DiskSpace space,
            List<FileSet> all,
            List<FileSet> running,
            boolean clockAgrees,
            List<HostReport.Mended> mends,
            List<HostReport.Halt> halts) {
        // First, since a file that is found missing goes from the one state to the other.
        boolean isUnverified = running.stream().anyMatch(files -> files.status().isUnverified());
        return new HostReport(
                space.freeBytes(),
                space.reserveBytes(),
                space.isLow(),
                clockAgrees,
                replicaFailures,
                repairedFiles,
                all.stream()
                        .flatMap(files -> files.status().lacking().stream()
                                .map(name -> files.folder().shard() + "/" + name))
                        .sorted()
                        .toList(),
                mends,
                halts,
                isUnverified,
                coldDiskHangs,
                all.stream().mapToLong(files -> files.old().leftBytes()).sum());
    }
}
