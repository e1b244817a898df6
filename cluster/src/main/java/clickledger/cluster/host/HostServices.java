package clickledger.cluster.host;

import clickledger.cluster.aside.Quarantine;
import clickledger.cluster.compare.Replays;
import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Placement;
import clickledger.cluster.files.DiskSpace;
import clickledger.cluster.files.FileServices;
import clickledger.cluster.group.RaftNetwork;
import clickledger.cluster.health.NodeHealth;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.machine.Machine;
import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.ReplicaReport;
import clickledger.cluster.net.Transport;
import clickledger.core.model.ShardMap;
import clickledger.core.replica.ShardId;
import clickledger.core.replica.Shards;
import java.util.List;
import java.util.Map;

/** What all the replicas of a node share. */
record HostServices(
        NodeConfig config,
        Placement placement,
        Machine machine,
        Transport transport,
        Peers peers,
        Shards shards,
        RaftNetwork raft,
        DiskIdentity identity,
        DiskSpace space,
        NodeHealth health,
        Incidents incidents,
        DutyCounts duties,
        MendHistory mends,
        Quarantine quarantine,
        FileServices files,
        Map<ShardId, Replays> replays) {

    /** On the node's loop. */
    Replays replaysOf(ShardId shard) {
        return replays.computeIfAbsent(
                shard,
                _ -> new Replays(shard, (kind, detail) -> {
                    incidents.replicaFailed();
                    mends.add(shard, kind, detail);
                }));
    }

    Pacer catchUpPace() {
        return files.copyPace();
    }

    ShardMap shardMap() {
        return peers.directory().shardMap().orElseGet(config.spec()::initialMap);
    }

    /** Those of the shard's voters that should lead it, for being near a majority. In one site all are. One that lacks old files is the last resort. */
    List<Integer> nearVoters(ShardId shard, List<Integer> voters) {
        List<Integer> near = peers.roundTrips()
                .nearestToMajority(
                        voters,
                        node -> {
                            ReplicaReport report = peers.replica(node, shard);
                            return report != null && report.serving();
                        },
                        node -> !peers.avoided().contains(node));
        return near.stream().anyMatch(node -> peers.hasOldFiles(node, shard))
                ? near.stream()
                        .filter(node -> !peers.lacksOldFiles(node, shard))
                        .toList()
                : near;
    }

    int self() {
        return transport.self();
    }

    NodeLoop loop() {
        return machine.loop();
    }

    long nowMs() {
        return machine.loop().elapsedMs();
    }
}
