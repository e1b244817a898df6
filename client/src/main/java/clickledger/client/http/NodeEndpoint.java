package clickledger.client.http;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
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
    private static final int WRITES_IN_THE_MEAN = 64;
    private static final long LONGEST_CHECK_NS = 5_000_000_000L;
    private static final long LONGEST_CHECK_INTERVAL_NS = 1_000_000_000;

    final BaseUrl url;
    private final Hedges.Account hedgedWrites = new Hedges.Account();
    private final Hedges.Account hedgedReads = new Hedges.Account();
    private final Addresses addresses;
    private final List<ConnectionPool> pools;
    private final ConnectionPool checks;
    private final Duration stallTimeout;
    private final NodeWindow ownClicks;
    private final NodeWindow forwardedClicks;
    private final NodeWindow verdicts;
    private final Lateness lateness = new Lateness();
    private final AtomicInteger turns = new AtomicInteger();
    private final AtomicInteger unanswered = new AtomicInteger();
    private volatile long waitingSinceNs = System.nanoTime();
    private volatile boolean healthy;
    private volatile boolean down;
    private volatile boolean advised = true;

    /** Two threads may lose each other's update, which costs one sample. */
    private volatile long usualWriteNs;

    // These belong to the thread that watches, which is also that of the checks.
    private boolean checking;
    private long healthyAtNs = System.nanoTime();
    private long checkedNs = healthyAtNs;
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

    NodeEndpoint(
            BaseUrl url,
            Addresses addresses,
            List<ConnectionPool> pools,
            ConnectionPool checks,
            Duration stallTimeout,
            ObjLongConsumer<Runnable> scheduleInMs,
            boolean healthy) {
        this.url = url;
        this.healthy = healthy;
        this.addresses = addresses;
        this.pools = pools;
        this.checks = checks;
        this.stallTimeout = stallTimeout;
        checkTimeout = stallTimeout;
        ownClicks = new NodeWindow(Response::isOverloaded, scheduleInMs);
        // One full shard must not hold up a gateway, nor one long search all verdicts.
        forwardedClicks = new NodeWindow(Response::isRefusedWhole, scheduleInMs);
        verdicts = new NodeWindow(Response::isRefusedWhole, scheduleInMs);
    }

    /** Otherwise one that was never checked would get every try, while those that are known not to be ready get none. */
    void awaitCheck() {
        healthy = false;
    }

    boolean healthy() {
        return healthy;
    }

    /** Whether it took no connection when it was last tried, from this client or from a proxy. */
    boolean isDown() {
        return down;
    }

    private void noteWhetherDown(@Nullable Response response, @Nullable Throwable failure) {
        boolean found = response == null ? failure instanceof UnreachableException : response.isProxyRefused();
        if (down != found) {
            down = found;
        }
    }

    /** Whether neither the routes nor the client's own experience speak against it. */
    boolean isGood() {
        long nowNs = System.nanoTime();
        for (ConnectionPool pool : pools) {
            if (pool.isParting(nowNs)) {
                return false;
            }
        }
        return healthy && advised && !lateness.isSlow() && !seemsGone(SILENCE_NS);
    }

    boolean isFree() {
        return isGood() && !hasQueue();
    }

    boolean hasQueue() {
        for (ConnectionPool pool : pools) {
            if (pool.hasQueue()) {
                return true;
            }
        }
        return false;
    }

    void advise(boolean toUse) {
        advised = toUse;
    }

    long distanceNs() {
        return lateness.distanceNs();
    }

    boolean wasLate() {
        return lateness.isSuspect();
    }

    NodeWindow windowFor(Cargo cargo, Way way) {
        if (cargo == Cargo.VERDICTS) {
            return verdicts;
        }
        return way.kind() == Way.Kind.LEADER ? ownClicks : forwardedClicks;
    }

    /** Reads and writes take different times, so that one overtakes the other shows nothing. */
    Hedges.Account hedgesOf(ApiRequest request) {
        return request.isRead() ? hedgedReads : hedgedWrites;
    }

    int batchesAsGateway() {
        return forwardedClicks.requests() + verdicts.requests();
    }

    /** For a node that has left the cluster. */
    void disconnect() {
        pools.forEach(ConnectionPool::abandon);
        checks.abandon();
    }

    boolean hasSeveralAddresses() {
        return addresses.several();
    }

    /** A request that has not left when {@code answer} completes never does. */
    void send(ApiRequest request, CompletableFuture<Response> answer) {
        if (!request.repeatable() || request.idempotencyKey() != null) {
            sendOnceAlive(request, answer);
        } else {
            carry(request, answer);
        }
    }

    /** A request can't be taken back from a paused node, which would act on it much later. So a check goes ahead. */
    private void sendOnceAlive(ApiRequest request, CompletableFuture<Response> answer) {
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
                carry(request, answer);
            }
        });
        carry(healthCheck(request.timeout()), alive);
    }

    private void carry(ApiRequest request, CompletableFuture<Response> answer) {
        long sentNs = System.nanoTime();
        if (unanswered.getAndIncrement() == 0) {
            waitingSinceNs = sentNs;
        }
        Callbacks.whenDone(answer, (response, failure) -> {
            unanswered.decrementAndGet();
            noteWhetherDown(response, failure);
            if (failure instanceof UnreachableException) {
                healthy = false;
            } else if (Race.confirmsAll(response) && !request.isRead()) {
                long usualNs = usualWriteNs;
                usualWriteNs = usualNs + (System.nanoTime() - sentNs - usualNs) / WRITES_IN_THE_MEAN;
            }
        });
        pools.get(Math.floorMod(turns.getAndIncrement(), pools.size())).send(request, answer);
    }

    boolean isSilent() {
        return unanswered.get() > 0 && System.nanoTime() - silentSinceNs() > SILENCE_NS;
    }

    /** Whether it owes answers, and has sent nothing for this long, not even to a check. */
    boolean seemsGone(long forNs) {
        long nowNs = System.nanoTime();
        return unanswered.get() > 0 && nowNs - silentSinceNs() > forNs && nowNs - checks.heardNs() > forNs;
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
        } else if (miss != null
                && isSilentSince(miss)
                && !mayBeMerelyBusy()
                && all.stream().anyMatch(other -> other.outdid(miss))) {
            missed = null;
            pools.forEach(ConnectionPool::abandon);
        }
        long nowNs = System.nanoTime();
        healthyAtNs = healthy ? nowNs : healthyAtNs;
        // The longer it has been away, the less often it is asked. Each time may cost it a handshake.
        boolean isDue = nowNs - checkedNs >= Math.min((nowNs - healthyAtNs) / 8, LONGEST_CHECK_INTERVAL_NS);
        if (anyIsSilent || (!healthy && isDue)) {
            check(all);
        }
    }

    /** An overloaded node answers in bursts. It would still store all that is taken from it, so the cluster would do that work twice. */
    private boolean mayBeMerelyBusy() {
        return System.nanoTime() - silentSinceNs() < Math.min(4 * usualWriteNs, LONGEST_CHECK_NS);
    }

    private boolean outdid(Check miss) {
        return healthy && passed != null && passed.outdid(miss);
    }

    private boolean isSilentSince(Check miss) {
        return silentSinceNs() - miss.askedNs < 0 && (passed == null || passed.endedNs - miss.askedNs < 0);
    }

    /** Called from the thread that watches. */
    void check(List<NodeEndpoint> all) {
        if (checking) {
            return;
        }
        checking = true;
        long askedNs = System.nanoTime();
        checkedNs = askedNs;
        CompletableFuture<Response> answer = new CompletableFuture<>();
        Callbacks.whenDone(answer, (response, failure) -> {
            Check check = new Check(askedNs, System.nanoTime());
            noteWhetherDown(response, failure);
            if (response != null || failure instanceof NoAnswerException) {
                lateness.checked(check.tookNs(), usualCheckNs(all));
            }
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

    /** The median, so that a slow link or a busy cluster makes no node seem slow. */
    private static long usualCheckNs(List<NodeEndpoint> all) {
        return all.stream().mapToLong(node -> node.lateness.lastNs()).sorted().toArray()[(all.size() - 1) / 2];
    }

    private static ApiRequest healthCheck(Duration timeout) {
        return new ApiRequest("GET", "/health/ready", "", new byte[0], timeout, true);
    }
}
