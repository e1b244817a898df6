package clickledger.client.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a late read or batch of clicks again through another node. A copy costs work, and helps nothing if the shard itself
 * is slow. So being late is not enough: a later request to its node must have overtaken it, as after a lost packet, or that node must
 * seem gone. Thread-safe.
 */
final class Hedges {
    private static final long LOOK_INTERVAL_MS = 10;
    private static final long LEAST_WAIT_NS = MILLISECONDS.toNanos(15);

    /** By then a node that only waits for its shards has answered a health check. */
    private static final long SILENCE_NS = MILLISECONDS.toNanos(180);

    /** A larger one is late because of its size. */
    private static final int MAX_BYTES = 256 << 10;

    private static final int ANSWERS_PER_HEDGE = 20;
    private static final int MOST_SAVED_ANSWERS = 100 * ANSWERS_PER_HEDGE;
    private static final int ANSWERS_IN_THE_MEAN = 16;

    private final Steering steering;
    private final ObjLongConsumer<Runnable> scheduleInMs;
    private final List<Watched> watched = new ArrayList<>();

    /**
     * What one node's answers have earned. With one account for all, the slowest of thirty nodes would get a copy of every batch, just
     * when it can least take them. Guarded by the {@link Hedges}.
     */
    static final class Account {
        private int savedAnswers;
        private long meanNs = LEAST_WAIT_NS;

        /** When the latest request that the node has confirmed was sent. */
        private long confirmedSentNs = System.nanoTime();
    }

    private static final class Watched {
        final long sentNs = System.nanoTime();
        final ApiRequest request;
        final NodeEndpoint node;
        final Account account;
        final Race race;
        boolean wasLate;

        Watched(ApiRequest request, NodeEndpoint node, Race race) {
            this.request = request;
            this.node = node;
            account = node.hedgesOf(request);
            this.race = race;
        }
    }

    Hedges(Steering steering, ObjLongConsumer<Runnable> scheduleInMs) {
        this.steering = steering;
        this.scheduleInMs = scheduleInMs;
    }

    /** Called as the first try leaves. */
    void watch(ApiRequest request, NodeEndpoint node, Race race) {
        if (request.body().length > MAX_BYTES) {
            return;
        }
        Watched one = new Watched(request, node, race);
        Callbacks.whenDone(race.first, (response, failure) -> ended(one, response));
        synchronized (this) {
            watched.add(one);
            if (watched.size() == 1) {
                scheduleInMs.accept(this::look, LOOK_INTERVAL_MS);
            }
        }
    }

    private synchronized void ended(Watched one, @Nullable Response response) {
        Account account = one.account;
        if (Race.confirmsAll(response)) {
            account.savedAnswers = Math.min(account.savedAnswers + 1, MOST_SAVED_ANSWERS);
            // The late ones must not make lateness seem usual.
            account.meanNs += (Math.min(System.nanoTime() - one.sentNs, 3 * account.meanNs) - account.meanNs)
                    / ANSWERS_IN_THE_MEAN;
            account.confirmedSentNs += Math.max(0, one.sentNs - account.confirmedSentNs);
        } else if (response != null && response.isOverloaded()) {
            account.savedAnswers = 0;
        }
    }

    private synchronized void look() {
        long nowNs = System.nanoTime();
        watched.removeIf(one -> one.race.first.isDone() || (staysLate(one, nowNs) && hedge(one)));
        if (!watched.isEmpty()) {
            scheduleInMs.accept(this::look, LOOK_INTERVAL_MS);
        }
    }

    /** It takes two looks, since after a pause the answers come together, in any order. */
    private boolean staysLate(Watched one, long nowNs) {
        boolean wasLate = one.wasLate;
        one.wasLate = nowNs - one.sentNs > Math.max(LEAST_WAIT_NS, 2 * one.account.meanNs)
                && (one.account.confirmedSentNs - one.sentNs > 0 || one.node.seemsGone(SILENCE_NS));
        return wasLate && one.wasLate;
    }

    private boolean hedge(Watched one) {
        NodeEndpoint other = one.account.savedAnswers < ANSWERS_PER_HEDGE ? null : steering.freeNodeOtherThan(one.node);
        CompletableFuture<Response> answer = other == null ? null : one.race.startHedge();
        if (other == null || answer == null) {
            return false;
        }
        one.account.savedAnswers -= ANSWERS_PER_HEDGE;
        other.send(one.request, answer);
        return true;
    }
}
