package clickledger.server.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells the <em>modest</em> tokens from those that make a node's load. A token is modest while it asks for clearly less than the token
 * to which the average byte belongs. So a token that is alone is not, nor is one of many equal ones, and thousands of small ones take
 * nothing from another's share. Refused requests count too, since they must be read. Safe for any thread.
 */
final class TokenShares {
    /** A request costs a network loop about as much as this much of a body. */
    static final int BYTES_A_REQUEST = 4 << 10;

    private static final long STEP_MS = 100;

    /** That halves a token's load in a second, so a flood that was told to stay away for nine is still known when it returns. */
    private static final double KEPT_A_STEP = 15.0 / 16;

    private static final double MODEST_SHARE = 0.75;

    private static final class Load {
        final LongAdder newBytes = new LongAdder();

        /** Guarded by the shares. */
        double recentBytes;

        volatile boolean modest = true;
    }

    /** By the token's name. One that has been silent for some seconds is dropped. */
    private final Map<String, Load> loads = new ConcurrentHashMap<>();

    private final AtomicLong steppedMs;

    TokenShares(long nowMs) {
        steppedMs = new AtomicLong(nowMs);
    }

    /** Counts a request, and says whether its token is modest. A new one is, for a step. */
    boolean countRequest(String token, long nowMs) {
        long lastMs = steppedMs.get();
        if (nowMs - lastMs >= STEP_MS && steppedMs.compareAndSet(lastMs, nowMs)) {
            step(Math.pow(KEPT_A_STEP, (double) (nowMs - lastMs) / STEP_MS));
        }
        return count(token, BYTES_A_REQUEST).modest;
    }

    void countBody(String token, long bytes) {
        var _ = count(token, bytes);
    }

    private Load count(String token, long bytes) {
        Load load = loads.computeIfAbsent(token, _ -> new Load());
        load.newBytes.add(bytes);
        return load;
    }

    private synchronized void step(double kept) {
        double sum = 0;
        double squares = 0;
        for (Load load : loads.values()) {
            load.recentBytes = (load.recentBytes + load.newBytes.sumThenReset()) * kept;
            sum += load.recentBytes;
            squares += load.recentBytes * load.recentBytes;
        }
        loads.values().removeIf(load -> load.recentBytes < BYTES_A_REQUEST / 4.0);
        for (Load load : loads.values()) {
            load.modest = load.recentBytes * sum < MODEST_SHARE * squares;
        }
    }
}
