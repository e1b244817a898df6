package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link Routes} fresh. It asks in proportion to the client's own requests, so that many small clients cost the nodes
 * little, and an idle or short-lived one nothing. It belongs to the thread that watches the nodes.
 */
final class RouteWatch {
    private static final int REQUESTS_PER_ASKING = 20;

    /** The routes of many nodes cost as much as a request for each. */
    private static final int REQUESTS_PER_ASKING_AND_NODE = 4;

    private static final long BUSY_INTERVAL_NS = MILLISECONDS.toNanos(500);
    private static final long QUIET_INTERVAL_NS = SECONDS.toNanos(10);
    private static final long TROUBLED_INTERVAL_NS = MILLISECONDS.toNanos(200);

    /** How long routes last when no node renews them, and how long the client then does without. */
    private static final long PATIENCE_NS = SECONDS.toNanos(30);

    private static final int FORBIDDEN = 403;
    private static final ApiRequest REQUEST =
            new ApiRequest("GET", "/v1/routes", "", new byte[0], Duration.ofSeconds(5), true);

    private final Steering steering;
    private long askedNs = System.nanoTime() - BUSY_INTERVAL_NS;
    private long notBeforeNs = askedNs;
    private long heardNs = askedNs;
    private long requestsWhenAsked;
    private boolean forbidden;
    private @Nullable Asking asking;
    private volatile boolean troubled;

    private record Asking(BaseUrl url, CompletableFuture<Response> answer) {}

    RouteWatch(Steering steering) {
        this.steering = steering;
    }

    /** A request has failed. Callable from any thread. */
    void troubled() {
        troubled = true;
    }

    /** {@code requests} counts those that routes could have steered. */
    void watch(long requests) {
        long nowNs = System.nanoTime();
        Asking asked = asking;
        if (asked != null && asked.answer.isDone()) {
            asking = null;
            if (!asked.answer.isCompletedExceptionally()) {
                take(asked.url, asked.answer.join(), nowNs);
            }
            if (nowNs - heardNs > PATIENCE_NS) {
                steering.forgetRoutes();
            }
        } else if (asked == null && isDue(requests - requestsWhenAsked, nowNs)) {
            askedNs = nowNs;
            requestsWhenAsked = requests;
            troubled = false;
            NodeEndpoint node = steering.choose(Way.NEXT_NODE);
            asking = new Asking(node.url, new CompletableFuture<>());
            node.send(REQUEST, asking.answer);
        }
    }

    private boolean isDue(long requests, long nowNs) {
        int enough = Math.max(
                REQUESTS_PER_ASKING,
                REQUESTS_PER_ASKING_AND_NODE * steering.routes().nodeCount());
        long intervalNs = requests >= enough ? BUSY_INTERVAL_NS : QUIET_INTERVAL_NS;
        if (troubled && steering.routes().areKnown()) {
            intervalNs = TROUBLED_INTERVAL_NS;
        }
        return requests > 0 && !forbidden && nowNs - notBeforeNs >= 0 && nowNs - askedNs >= intervalNs;
    }

    private void take(BaseUrl asked, Response response, long nowNs) {
        if (response.status() >= 500 || response.isOverloaded()) {
            return;
        }
        // A token's role never changes, and a node logs each such refusal.
        forbidden = response.status() == FORBIDDEN;
        Routes routes = parse(response);
        if (routes.cameStraightFrom(asked)) {
            if (routes.seeAMajority()) {
                heardNs = nowNs;
                steering.follow(routes);
            }
        } else if (!steering.routes().areKnown()) {
            notBeforeNs = nowNs + PATIENCE_NS;
        }
    }

    /** A proxy may answer with anything. */
    private static Routes parse(Response response) {
        try {
            return Routes.parse(response.body());
        } catch (RuntimeException notRoutes) {
            return Routes.NONE;
        }
    }
}
