package clickledger.cluster.members;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * What the {@link Healer} has done and waits for.
 *
 * @param lost the nodes whose replicas it has given to others
 * @param blocked the nodes that have been down for long enough, and whose replicas can't move yet
 * @param notes a sentence for each node that is lost, or active and down
 */
@Format(value = "roster.healing", since = 5)
public record Healing(List<Integer> lost, List<Integer> blocked, List<String> notes) {
    /** Asks the control shard's leader. */
    @Format(value = "roster.read-healing", since = 5)
    public record Read() implements Request<Healing> {}
}
