package clickledger.cluster.net;

/** The first message on a connection. It keeps a node from answering for another node, or for another cluster. */
public record Hello(int protocol, String clusterId, int fromNode, int toNode) {
    static final int PROTOCOL = 2;
}
