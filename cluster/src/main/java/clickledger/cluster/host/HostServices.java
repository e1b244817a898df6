package clickledger.cluster.host;

import clickledger.cluster.config.NodeConfig;
import clickledger.cluster.config.Placement;
import clickledger.cluster.identity.DiskIdentity;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;
import clickledger.cluster.raft.RaftNetwork;
import clickledger.core.replica.Shards;

/** What all the replicas of a node share. */
record HostServices(
        NodeConfig config,
        Placement placement,
        Transport transport,
        Peers peers,
        Shards shards,
        RaftNetwork raft,
        DiskIdentity identity,
        DiskSpace space,
        Incidents incidents,
        Workers workers,
        Pacer catchUpPace) {

    int self() {
        return transport.self();
    }
}
