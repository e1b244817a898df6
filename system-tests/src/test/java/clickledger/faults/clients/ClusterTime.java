package clickledger.faults.clients;

/** What the clients know of the cluster's time, without trusting any answer that the checks will judge. */
public interface ClusterTime {
    /** No shard stamps anything earlier from now on. */
    long earliestMs();

    /** No shard has stamped anything later. */
    long latestMs();

    /** Makes the cluster's time reach this one, sooner or later. */
    void moveTo(long timeMs);

    /** Called a few times a second for each node. */
    default void tick(Endpoint endpoint) {}
}
