package clickledger.server.ingest;

import clickledger.server.http.Caller;

/**
 * Keeps a flood from getting other tokens refused. While the usual way to the shards is crowded, modest tokens have messages and limits
 * of their own. Otherwise all share them, which is cheaper.
 */
final class FairLanes<P extends Part> {
    private final Intake<P> usual;
    private final Intake<P> modest;

    FairLanes(Intake<P> usual, Intake<P> modest) {
        this.usual = usual;
        this.modest = modest;
    }

    Intake<P> laneOf(Caller caller) {
        return caller.modest() && usual.isCrowded() ? modest : usual;
    }

    int unansweredItems() {
        return usual.unansweredItems() + modest.unansweredItems();
    }

    boolean hasQueue() {
        return usual.hasQueue();
    }

    GatewayReport report() {
        return usual.report().plus(modest.report());
    }
}
