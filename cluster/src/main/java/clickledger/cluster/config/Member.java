package clickledger.cluster.config;

/**
 * One node of the cluster, as the others know it.
 *
 * @param peerAddress the {@code host:port} at which other nodes reach it
 * @param url where clients reach it
 * @param zone nodes of one zone may fail together
 */
public record Member(int id, String peerAddress, String url, String zone) {
    /** A node that is given no zone is a zone of its own. */
    public static String ownZone(int id) {
        return "node-" + id;
    }
}
