package clickledger.client;

import clickledger.client.http.Nodes;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/** Tells a listener at intervals why a request is still under way. One timer serves all requests. */
record DelayNotices(Nodes nodes, Collection<Retried<?>> underWay, Duration interval, Consumer<String> listener) {
    private static final Duration LOOK_INTERVAL = Duration.ofSeconds(1);

    void start() {
        lookAfter(interval);
    }

    private void look() {
        for (Retried<?> request : underWay) {
            if (request instanceof ApiCall call && call.hasTaken(interval)) {
                lookAfter(interval);
                listener.accept(call.obstacle());
                return;
            }
        }
        lookAfter(LOOK_INTERVAL);
    }

    private void lookAfter(Duration delay) {
        try {
            nodes.schedule(this::look, delay);
        } catch (RejectedExecutionException closed) {
            // Nothing is under way any more.
        }
    }
}
