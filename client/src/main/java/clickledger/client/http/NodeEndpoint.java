package clickledger.client.http;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * One node's connections and health.
 *
 * <p>Silence alone doesn't show that a node is stuck: a healthy one is silent too while it waits for an election. So
 * a silent node is asked a question that it can answer by itself, and is given up only if it doesn't.
 */
final class NodeEndpoint {
    private static final long SILENCE_NS = 100_000_000;

    private final List<ConnectionPool> pools;
    private final ConnectionPool checks;
    private final ApiRequest healthCheck;
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long silentSinceNs = System.nanoTime();
    private volatile boolean healthy = true;
    private volatile boolean checking;

    NodeEndpoint(List<ConnectionPool> pools, ConnectionPool checks, Duration stallTimeout) {
        this.pools = pools;
        this.checks = checks;
        this.healthCheck = new ApiRequest("GET", "/health/ready", "", new byte[0], stallTimeout, true);
    }

    boolean healthy() {
        return healthy;
    }

    CompletableFuture<Response> send(ApiRequest request, int turn) {
        if (unanswered.getAndIncrement() == 0) {
            silentSinceNs = System.nanoTime();
        }
        CompletableFuture<Response> answer = new CompletableFuture<>();
        CompletableFuture<Response> callers = new CompletableFuture<>();
        Callbacks.whenDone(answer, (response, failure) -> {
            unanswered.decrementAndGet();
            if (response != null) {
                silentSinceNs = System.nanoTime();
                callers.complete(response);
            } else {
                if (failure instanceof UnreachableException) {
                    healthy = false;
                }
                callers.completeExceptionally(failure);
            }
        });
        pools.get(turn % pools.size()).send(request, answer);
        return callers;
    }

    /** Checks a node that is silent or was given up. Called at short intervals, from one thread. */
    void watch(BooleanSupplier anotherIsHealthy) {
        long askedNs = System.nanoTime();
        boolean silent = unanswered.get() > 0 && askedNs - silentSinceNs > SILENCE_NS;
        if (checking || (healthy && !silent)) {
            return;
        }
        checking = true;
        CompletableFuture<Response> answer = new CompletableFuture<>();
        Callbacks.whenDone(answer, (response, _) -> {
            if (response != null) {
                healthy = response.status() != 503;
            } else if (silentSinceNs - askedNs < 0) {
                healthy = false;
                if (anotherIsHealthy.getAsBoolean()) {
                    pools.forEach(ConnectionPool::abandon);
                }
            }
            checking = false;
        });
        checks.send(healthCheck, answer);
    }
}
