package clickledger.cluster.files;

import clickledger.cluster.machine.NodeLoop;
import clickledger.cluster.machine.Pacer;
import clickledger.cluster.net.Peers;
import clickledger.cluster.net.Transport;

/**
 * What the files of all a node's replicas share.
 *
 * @param copyPace holds repairs and copies of checkpoints to {@code copy.rate}
 * @param scrubPace holds the scrubbers to {@code scrub.rate}
 */
public record FileServices(
        NodeLoop loop, Transport transport, Peers peers, DiskSpace space, Pacer copyPace, Pacer scrubPace) {
    int self() {
        return transport.self();
    }
}
