package clickledger.cluster.host;

import clickledger.core.replica.ShardId;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts what has gone wrong on this node, for its {@link HostReport}. Safe for any thread. */
final class Incidents {
    private long replicaFailures;
    private long repairedFiles;
    private boolean coldDiskHangs;
    private boolean getsNoEntries;
    private final Map<ShardId, Map<Finder, List<String>>> unrepaired = new HashMap<>();
    private final Set<ShardId> unchecked = new LinkedHashSet<>();
    private final Set<ShardId> withHungReads = new HashSet<>();

    /** Who knows that a file is missing or damaged. */
    enum Finder {
        SCRUB,
        CENSUS,
        REPLICA
    }

    synchronized void replicaFailed() {
        replicaFailures++;
    }

    synchronized void repaired() {
        repairedFiles++;
    }

    /** Replaces what that finder last said of the replica's files. */
    synchronized void unrepaired(ShardId shard, Finder finder, List<String> files) {
        unrepaired
                .computeIfAbsent(shard, _ -> new EnumMap<>(Finder.class))
                .put(finder, files.stream().map(file -> shard + "/" + file).toList());
    }

    /** Whether the replica has yet to see that all its files are there. */
    synchronized void unchecked(ShardId shard, boolean isUnchecked) {
        if (isUnchecked) {
            unchecked.add(shard);
        } else {
            unchecked.remove(shard);
        }
    }

    synchronized void setColdDiskHangs(boolean hangs) {
        coldDiskHangs = hangs;
    }

    synchronized void setGetsNoEntries(boolean none) {
        getsNoEntries = none;
    }

    /** Whether most leaders' entries fail to arrive, though their heartbeats do. */
    synchronized boolean getsNoEntries() {
        return getsNoEntries;
    }

    synchronized void setReadHangs(ShardId shard, boolean hangs) {
        if (hangs) {
            withHungReads.add(shard);
        } else {
            withHungReads.remove(shard);
        }
    }

    /** Of any replica's files. Such reads use up the threads that all share, and the others' then never begin. */
    synchronized boolean aReadHangs() {
        return !withHungReads.isEmpty();
    }

    synchronized void runEnded(ShardId shard) {
        withHungReads.remove(shard);
        unrepaired.remove(shard);
        unchecked.remove(shard);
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
                unrepaired.values().stream()
                        .flatMap(found -> found.values().stream().flatMap(List::stream))
                        .distinct()
                        .sorted()
                        .toList(),
                mends,
                halts,
                !unchecked.isEmpty(),
                coldDiskHangs);
    }
}
