package clickledger.cluster.host;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;
import java.util.List;

/**
 * The state of a node's disk and clock, and the trouble that it has had since it started.
 *
 * @param clockAgrees whether its clock is within 2 s of a majority of the nodes that it hears
 * @param replicaFailures how often a replica has stopped by an error, and started again
 * @param repairedFiles how many damaged files were copied again from another replica while serving
 * @param damagedFiles those that no replica in reach could repair, as {@code shard/name}
 */
@Format("host.report")
public record HostReport(
        long diskFreeBytes,
        long diskReserveBytes,
        boolean diskLow,
        boolean clockAgrees,
        long replicaFailures,
        long repairedFiles,
        List<String> damagedFiles) {

    /** Asks a node. */
    @Format("host.read")
    public record Read() implements Request<HostReport> {}
}
