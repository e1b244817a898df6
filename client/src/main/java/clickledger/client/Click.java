package clickledger.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A click to report. Make its id once, where the click happens, and keep it for every retry.
 *
 * @param currency if given, the click is rejected unless the cluster bills in it
 */
public record Click(
        String clickId,
        long advertiserId,
        long adId,
        Instant eventTime,
        long costMicros,
        @Nullable String source,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String currency) {

    /** In the cluster's currency, whichever that is. */
    public Click(
            String clickId, long advertiserId, long adId, Instant eventTime, long costMicros, @Nullable String source) {
        this(clickId, advertiserId, adId, eventTime, costMicros, source, null);
    }
}
