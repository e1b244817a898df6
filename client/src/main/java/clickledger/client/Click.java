package clickledger.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A click to report. Make its id once, where the click happens, and keep it for every retry. */
public record Click(
        String clickId,
        long advertiserId,
        long adId,
        Instant eventTime,
        long costMicros,
        @Nullable String source) {}
