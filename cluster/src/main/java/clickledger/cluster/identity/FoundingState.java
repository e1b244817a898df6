package clickledger.cluster.identity;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * How far the cluster's founding has come, as one node knows it.
 *
 * @param disks those that found it, one a founder. Before an operator's consent only the first founder names them, while it hears all
 * @param waitingFor the founders that offer no disk
 */
@Format(value = "disks.founding", since = 3)
public record FoundingState(boolean founded, List<String> disks, List<Integer> waitingFor) {
    /** A node asks only itself. */
    @Format(value = "disks.read-founding", since = 3)
    public record Read() implements Request<FoundingState> {}

    /** An operator's word that these disks, and no others, found the cluster. */
    @Format(value = "disks.consent", since = 3)
    public record Consent(List<String> disks) implements Request<FoundingState> {}
}
