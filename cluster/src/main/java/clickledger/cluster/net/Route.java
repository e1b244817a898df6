package clickledger.cluster.net;

import clickledger.core.replica.Request.Lane;
import java.util.List;
import java.util.function.Function;

/** The links to one machine that are chosen together, and all pass through one relay, or none. */
record Route(Link urgent, Link data, Link bulk) {
    /** For the calls on a route that is left though it works. */
    private static final long LINGER_MS = 30_000;

    static Route of(Function<Lane, Link> links) {
        return new Route(links.apply(Lane.URGENT), links.apply(Lane.DATA), links.apply(Lane.BULK));
    }

    Link of(Lane lane) {
        return switch (lane) {
            case PROBE -> throw new IllegalArgumentException("probes follow no route");
            case URGENT -> urgent;
            case DATA -> data;
            case BULK -> bulk;
        };
    }

    /** @param streamWaitMs for how long a stream from that machine has waited for a piece */
    Wiring.Gauge gauge(long streamWaitMs) {
        return new Wiring.Gauge(
                urgent.waitMs(),
                data.waitMs(),
                Math.max(streamWaitMs, bulk.isConnected() ? bulk.waitMs() : 0),
                urgent.sentBytes() + data.sentBytes() + bulk.sentBytes(),
                urgent.receivedBytes() + data.receivedBytes() + bulk.receivedBytes());
    }

    void reset() {
        List.of(urgent, data, bulk).forEach(Link::reset);
    }

    void retire(boolean gently) {
        List.of(urgent, data, bulk).forEach(link -> link.retire(gently ? LINGER_MS : 0));
    }
}
