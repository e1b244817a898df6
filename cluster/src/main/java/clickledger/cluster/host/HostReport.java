package clickledger.cluster.host;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Request;
import clickledger.core.replica.ShardId;
import java.util.List;

/**
 * The state of a node's disk and clock, and the trouble that it has had since it started.
 *
 * @param clockAgrees whether its clock is within 2 s of a majority of the nodes that it hears
 * @param replicaFailures how often a replica has stopped by an error, and started again
 * @param repairedFiles how many missing or damaged files have been replaced
 * @param damagedFiles those that no other replica has given yet, as {@code shard/name}
 * @param checksFiles whether a replica has yet to see that all its old files are there
 * @param oldBytesLeft what its new replicas have yet to copy of the old days
 */
@Format("host.report")
public record HostReport(
        long diskFreeBytes,
        long diskReserveBytes,
        boolean diskLow,
        boolean clockAgrees,
        long replicaFailures,
        long repairedFiles,
        List<String> damagedFiles,
        List<Mended> mends,
        List<Halt> halts,
        @Since(2) boolean checksFiles,
        @Since(2) boolean coldDiskHangs,
        @Since(5) long oldBytesLeft) {

    /**
     * How often one replica has mended one kind of state, in all of the node's runs.
     *
     * @param kind a {@link clickledger.core.replica.Derived#label}, perhaps of a later release
     * @param lastAtMs by the machine's clock
     */
    public record Mended(ShardId shard, String kind, long count, long lastAtMs, String lastDetail) {}

    /** A replica that can't run from its own state, and has found no other to copy. */
    public record Halt(ShardId shard, String reason) {}

    /** Asks a node. */
    @Format("host.read")
    public record Read() implements Request<HostReport> {}
}
