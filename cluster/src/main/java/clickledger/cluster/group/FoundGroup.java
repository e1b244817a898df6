package clickledger.cluster.group;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import clickledger.raft.MemberId;
import java.util.List;

/**
 * Asks a node to run a replica of a shard that is founded while the cluster serves. It answers once that has a log.
 *
 * @param voters the first ones, as the control shard has logged them; none while it still gathers them
 */
@Format(value = "voters.found", since = 3)
public record FoundGroup(ShardId shard, List<MemberId> voters) implements Request<FoundGroup.Founder> {
    @Format(value = "voters.founder", since = 3)
    public record Founder(MemberId member) {}
}
