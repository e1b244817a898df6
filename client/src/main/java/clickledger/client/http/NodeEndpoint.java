package clickledger.client.http;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One node's connections and health.
 *
 * <p>Silence alone doesn't show that a node is stuck: a healthy one is silent too while it waits for an election. So
 * a silent node is asked a question that it can answer by itself. Nor does it show that if the client's own link is
 * slow, so its requests are given up only once another node, or another of its addresses, has answered much sooner.
 */
final class NodeEndpoint {
    private static final long SILENCE_NS = 100_000_000;
    private static final long LONGEST_CHECK_NS = 5_000_000_000L;

    private final Addresses addresses;
    private final List<ConnectionPool> pools;
    private final ConnectionPool checks;
    private final Duration stallTimeout;
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long waitingSinceNs = System.nanoTime();
    private volatile boolean healthy = true;

    // These belong to the thread that watches, which is also that of the checks.
    private boolean checking;
    private Duration checkTimeout;
    private @Nullable Check passed;
    private @Nullable Check missed;

    private record Check(long askedNs, long endedNs) {
        long tookNs() {
            return endedNs - askedNs;
        }

        /** Whether this one shows that the link was not why that one got no answer. */
        boolean outdid(Check missed) {
            return endedNs - missed.askedNs > 0 && 2 * tookNs() < missed.tookNs();
        }
    }

    NodeEndpoint(Addresses addresses, List<ConnectionPool> pools, ConnectionPool checks, Duration stallTimeout) {
        this.addresses = addresses;
        this.pools = pools;
        this.checks = checks;
        this.stallTimeout = stallTimeout;
        checkTimeout = stallTimeout;
    }

    boolean healthy() {
        return healthy;
    }

    boolean hasSeveralAddresses() {
        return addresses.several();
    }

    /** A request that has not left when {@code answer} completes never does. */
    void send(ApiRequest request, int turn, CompletableFuture<Response> answer) {
        if (!request.repeatable() || request.idempotencyKey() != null) {
            sendOnceAlive(request, turn, answer);
        } else {
            carry(request, turn, answer);
        }
    }

    /** A request can't be taken back from a paused node, which would act on it much later. So a check goes ahead. */
    private void sendOnceAlive(ApiRequest request, int turn, CompletableFuture<Response> answer) {
        CompletableFuture<Response> alive = new CompletableFuture<>();
        Callbacks.whenDone(alive, (response, failure) -> {
            if (response == null) {
                answer.completeExceptionally(
                        failure instanceof NotSentException
                                ? failure
                                : new NotSentException(String.valueOf(failure.getMessage()), failure));
            } else if (response.isProxyWithoutNode()) {
                answer.completeExceptionally(
                        new NotSentException("a proxy can't reach its node (HTTP " + response.status() + ")", null));
            } else {
                carry(request, turn, answer);
            }
        });
        carry(healthCheck(request.timeout()), turn, alive);
    }

    private void carry(ApiRequest request, int turn, CompletableFuture<Response> answer) {
        if (unanswered.getAndIncrement() == 0) {
            waitingSinceNs = System.nanoTime();
        }
        Callbacks.whenDone(answer, (response, failure) -> {
            unanswered.decrementAndGet();
            if (failure instanceof UnreachableException) {
                healthy = false;
            }
        });
        pools.get(turn % pools.size()).send(request, answer);
    }

    boolean isSilent() {
        return unanswered.get() > 0 && System.nanoTime() - silentSinceNs() > SILENCE_NS;
    }

    boolean wasHeardWithin(Duration time) {
        return pools.stream().anyMatch(pool -> System.nanoTime() - pool.heardNs() < time.toNanos());
    }

    private long silentSinceNs() {
        long sinceNs = waitingSinceNs;
        for (ConnectionPool pool : pools) {
            sinceNs += Math.max(0, pool.heardNs() - sinceNs);
        }
        return sinceNs;
    }

    /** Called at short intervals, from one thread. While any node is silent all are checked, to have a comparison. */
    void watch(boolean anyIsSilent, List<NodeEndpoint> all) {
        Check miss = missed;
        if (miss != null && outdid(miss)) {
            missed = null;
            pools.forEach(ConnectionPool::abandonFormerAddresses);
        } else if (miss != null && isSilentSince(miss) && all.stream().anyMatch(other -> other.outdid(miss))) {
            missed = null;
            pools.forEach(ConnectionPool::abandon);
        }
        if (!checking && (anyIsSilent || !healthy)) {
            check();
        }
    }

    private boolean outdid(Check miss) {
        return healthy && passed != null && passed.outdid(miss);
    }

    private boolean isSilentSince(Check miss) {
        return silentSinceNs() - miss.askedNs < 0 && (passed == null || passed.endedNs - miss.askedNs < 0);
    }

    private void check() {
        checking = true;
        long askedNs = System.nanoTime();
        CompletableFuture<Response> answer = new CompletableFuture<>();
        Callbacks.whenDone(answer, (response, failure) -> {
            Check check = new Check(askedNs, System.nanoTime());
            if (response != null) {
                healthy = !response.isUnavailable();
                passed = check;
            } else if (isSilentSince(check)) {
                healthy = false;
                // A refusal, unlike silence, is no fault of a slow link.
                missed = failure instanceof NoAnswerException ? check : new Check(askedNs, askedNs + LONGEST_CHECK_NS);
            }
            // On a slow link the checks get longer, until a sound node passes them.
            checkTimeout =
                    Duration.ofNanos(Math.max(stallTimeout.toNanos(), Math.min(2 * check.tookNs(), LONGEST_CHECK_NS)));
            checking = false;
        });
        checks.send(healthCheck(checkTimeout), answer);
    }

    private static ApiRequest healthCheck(Duration timeout) {
        return new ApiRequest("GET", "/health/ready", "", new byte[0], timeout, true);
    }
}
