package clickledger.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A fraud verdict. Give the click's {@code eventTime} to void a click that is more than a day old. */
public record Verdict(
        String verdictId,
        String clickId,
        Action action,
        @Nullable String reason,
        @Nullable Instant eventTime) {

    public enum Action {
        VOID,
        /** Withdraws the void with the same verdict id and click id, for good. */
        RETRACT
    }
}
