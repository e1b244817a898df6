package clickledger.core.model;

import org.jspecify.annotations.Nullable;

/** One well-formed delivery of a click. Hot paths use {@link AttemptRows} instead. */
public record Attempt(
        String clickId,
        long advertiserId,
        long adId,
        long eventTimeMs,
        long costMicros,
        @Nullable String source) {}
