package clickledger.cluster.net;

import clickledger.core.replica.Request;
import clickledger.core.replica.Request.Lane;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The links to one machine that are chosen together, and all pass through one relay, or none.
 *
 * @param entries for the data that wants no answer, which is log entries above all. It is {@code data} itself unless this is a detour. There
 *     TCP may take many seconds to reach their rate, and clicks and batches must not wait behind a follower's backlog
 */
record PeerRoute(Link urgent, Link data, Link entries, Link bulk) {
    /** For the calls on a route that is left though it works. */
    private static final long LINGER_MS = 30_000;

    static PeerRoute of(Function<Lane, Link> links, boolean isDetour) {
        Link data = links.apply(Lane.DATA);
        return new PeerRoute(
                links.apply(Lane.URGENT), data, isDetour ? links.apply(Lane.DATA) : data, links.apply(Lane.BULK));
    }

    /** A ping judges the route, so it joins the longer queue. */
    Link of(Request<?> request, boolean wantsAnswer) {
        return switch (request.lane()) {
            case PROBE -> throw new IllegalArgumentException("probes follow no route");
            case URGENT -> urgent;
            case DATA ->
                !wantsAnswer || (request instanceof Detours.Ping && entries.waitMs() > data.waitMs()) ? entries : data;
            case BULK -> bulk;
        };
    }

    /** @param streamWaitMs for how long a stream from that machine has waited for a piece */
    Wiring.Gauge gauge(long streamWaitMs) {
        return new Wiring.Gauge(
                urgent.waitMs(),
                Math.max(data.waitMs(), entries.waitMs()),
                Math.max(streamWaitMs, bulk.isConnected() ? bulk.waitMs() : 0),
                links().mapToLong(Link::sentBytes).sum(),
                links().mapToLong(Link::receivedBytes).sum());
    }

    void reset() {
        links().forEach(Link::reset);
    }

    void retire(boolean gently) {
        links().forEach(link -> link.retire(gently ? LINGER_MS : 0));
    }

    private Stream<Link> links() {
        return Stream.of(urgent, data, entries, bulk).distinct();
    }
}
