package clickledger.faults.clients;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/** Drives a manual clock, at a few times real speed, through whichever nodes can be reached. */
public final class ManualTime implements ClusterTime {
    private static final long STEP_MS = 701;

    private final AtomicLong askedMs;
    private final AtomicLong confirmedMs;

    public ManualTime(Instant start) {
        askedMs = new AtomicLong(start.toEpochMilli());
        confirmedMs = new AtomicLong(start.toEpochMilli());
    }

    @Override
    public long earliestMs() {
        return confirmedMs.get();
    }

    @Override
    public long latestMs() {
        return askedMs.get();
    }

    @Override
    public void moveTo(long timeMs) {
        askedMs.accumulateAndGet(timeMs, Math::max);
    }

    @Override
    public void tick(Endpoint endpoint) {
        long timeMs = askedMs.addAndGet(STEP_MS);
        try {
            String body = "{\"now\": " + timeMs + "}";
            if (endpoint.post("/v1/clock", "application/json", body).statusCode() == 200) {
                confirmedMs.accumulateAndGet(timeMs, Math::max);
            }
        } catch (IOException _) {
            // The next tick asks for a later time.
        }
    }
}
