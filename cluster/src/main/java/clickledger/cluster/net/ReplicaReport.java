package clickledger.cluster.net;

import clickledger.core.io.Since;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * What a node tells the others about one of its replicas.
 *
 * @param serving false while it starts, catches up or is repaired
 * @param leading true once it leads and can take requests
 * @param voters the nodes that vote in its group, as far as it knows
 * @param failing whether it has failed more than once since it last served, or has not served for ten minutes, so that nobody should wait for its start
 * @param building see {@link Duty#BUILDING}
 * @param lacksOldFiles whether it has begun with the recent days, and has yet to copy the rest
 */
public record ReplicaReport(
        ShardId shard,
        boolean serving,
        boolean leading,
        long term,
        long appliedIndex,
        List<Integer> voters,
        @Since(3) boolean storing,
        @Since(3) boolean warming,
        @Since(4) boolean failing,
        @Since(5) boolean building,
        @Since(5) boolean lacksOldFiles) {

    public ReplicaReport(
            ShardId shard, boolean serving, boolean leading, long term, long appliedIndex, List<Integer> voters) {
        this(shard, serving, leading, term, appliedIndex, voters, false, false, false, false, false);
    }

    public Duty duty() {
        return storing ? Duty.STORING : warming ? Duty.WARMING : building ? Duty.BUILDING : Duty.COMPUTING;
    }

    /** Whether it has the shard's present state. */
    public boolean computes() {
        return serving && !storing && !warming;
    }

    /** Whether it computes, and could take the lead at once. */
    public boolean canLead() {
        return serving && duty() == Duty.COMPUTING;
    }

    public boolean hasOldFiles() {
        return serving && !lacksOldFiles;
    }

    public ReplicaReport notServing() {
        return new ReplicaReport(
                shard, false, false, term, appliedIndex, voters, storing, warming, failing, building, lacksOldFiles);
    }

    public ReplicaReport asBuilding() {
        return new ReplicaReport(
                shard, serving, false, term, appliedIndex, voters, false, false, failing, true, lacksOldFiles);
    }

    public ReplicaReport asFailing() {
        return new ReplicaReport(
                shard, false, false, term, appliedIndex, voters, storing, warming, true, building, lacksOldFiles);
    }

    public ReplicaReport lackingOldFiles() {
        return new ReplicaReport(
                shard, serving, leading, term, appliedIndex, voters, storing, warming, failing, building, true);
    }
}
