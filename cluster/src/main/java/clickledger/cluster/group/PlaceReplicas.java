package clickledger.cluster.group;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * Asks a shard's leader to take one step towards having its replicas on exactly these nodes. Send it about once a
 * second until the answer says that it is done. New replicas are added one at a time before any is removed, and each
 * votes only once it has caught up. A node deletes a replica by itself once it has been removed.
 */
@Format("host.place-replicas")
public record PlaceReplicas(List<Integer> nodes) implements Request<PlaceReplicas.Placed> {
    @Format("host.placed")
    public record Placed(boolean done, List<Integer> voters) {}
}
