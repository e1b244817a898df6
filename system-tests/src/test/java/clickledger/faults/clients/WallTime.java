package clickledger.faults.clients;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import tools.jackson.databind.JsonNode;

/** The time of a cluster on the real clock: this machine's, plus a shift that all sound nodes share. */
public final class WallTime implements ClusterTime {
    /** A leader may be 2 s from a majority, which it measures over the network. */
    private static final long SLACK_MS = 3000;

    private final LongConsumer shiftNodes;
    private volatile long leastShiftMs;
    private volatile long greatestShiftMs;
    private final AtomicReference<Duration> unconfirmedShift = new AtomicReference<>();

    /** Takes what sets every node's clock to this machine's plus some milliseconds, and returns once they have it. */
    public WallTime(LongConsumer shiftNodes) {
        this.shiftNodes = shiftNodes;
    }

    @Override
    public long earliestMs() {
        return System.currentTimeMillis() + leastShiftMs - SLACK_MS;
    }

    @Override
    public long latestMs() {
        return System.currentTimeMillis() + greatestShiftMs + SLACK_MS;
    }

    @Override
    public void moveTo(long timeMs) {
        long shiftMs = timeMs - System.currentTimeMillis();
        shift(shiftMs);
        unconfirmedShift.set(Duration.ofMillis(shiftMs));
    }

    /** The cluster time follows no leap of the wall clocks until an operator confirms it. */
    @Override
    public void tick(Endpoint endpoint) {
        Duration shift = unconfirmedShift.get();
        if (shift == null) {
            return;
        }
        try {
            long nowMs = System.currentTimeMillis() + shift.toMillis();
            JsonNode clock = endpoint.order("/v1/clock/confirm", "{\"now\": " + nowMs + "}");
            // A short leap can be confirmed before the nodes have noticed it.
            if (Instant.parse(clock.required("now").asString()).toEpochMilli() >= nowMs - SLACK_MS) {
                unconfirmedShift.compareAndSet(shift, null);
            }
        } catch (IOException _) {
            // The next tick asks again.
        }
    }

    /** The lower bound only ever falls, because a write that is under way may meet either clock. */
    public void shift(long shiftMs) {
        leastShiftMs = Math.min(leastShiftMs, shiftMs);
        greatestShiftMs = Math.max(greatestShiftMs, shiftMs);
        shiftNodes.accept(shiftMs);
    }
}
