package clickledger.client.http;

/** Which node a request should go to. While no {@link Routes} are known, every way takes the nodes in turn. A way through a gateway may name it as its leader. */
public record Way(Kind kind, int leader) {
    /** For a request whose answer may depend on the node that the user has named. */
    public static final Way GIVEN_NODE = new Way(Kind.GIVEN_NODE, Routes.NO_NODE);

    /** For a try after a failure: the other nodes hear of a new leader before the client does. */
    public static final Way NEXT_NODE = new Way(Kind.NEXT_NODE, Routes.NO_NODE);

    public enum Kind {
        GIVEN_NODE,
        NEXT_NODE,
        GATEWAY,
        LEADER
    }

    /** Through a gateway if it is {@link Routes#NO_NODE}. */
    public static Way to(int leader) {
        return new Way(leader == Routes.NO_NODE ? Kind.GATEWAY : Kind.LEADER, leader);
    }
}
