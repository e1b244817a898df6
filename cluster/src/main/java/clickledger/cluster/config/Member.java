package clickledger.cluster.config;

import clickledger.core.io.Since;

/**
 * One node of the cluster, as the others know it.
 *
 * @param peerAddress the {@code host:port} at which other nodes reach it
 * @param url where clients reach it
 * @param zone nodes of one zone may fail together
 * @param generation how often the node's machine has been replaced
 */
public record Member(
        int id,
        String peerAddress,
        String url,
        String zone,
        @Since(1) int generation) {
    public Member(int id, String peerAddress, String url, String zone) {
        this(id, peerAddress, url, zone, 0);
    }

    /** A node that is given no zone is a zone of its own. */
    public static String ownZone(int id) {
        return "node-" + id;
    }
}
