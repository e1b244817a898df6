package clickledger.server.ingest;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/**
 * How a node's gateway is coping.
 *
 * @param refusedRequests the writes that it has refused whole for lack of room in a shard, since it started
 * @param refusing whether it has done so, or refused a full shard's items, in the last few seconds
 */
@Format("gateway.report")
public record GatewayReport(long refusedRequests, boolean refusing) {
    /** Asks a node. */
    @Format("gateway.read")
    public record Read() implements Request<GatewayReport> {}

    GatewayReport plus(GatewayReport other) {
        return new GatewayReport(refusedRequests + other.refusedRequests, refusing || other.refusing);
    }
}
