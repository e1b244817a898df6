package clickledger.core.model;

import org.jspecify.annotations.Nullable;

/**
 * One well-formed fraud verdict.
 *
 * @param eventTimeMs the click's event time, which lets a void find it past the dedupe horizon
 * @param author the name of the token or rule that gave it
 */
public record Verdict(
        String verdictId,
        String clickId,
        Action action,
        @Nullable String reason,
        @Nullable Long eventTimeMs,
        String author) {

    /** A retraction withdraws the void that has the same verdict id and click id. */
    public enum Action {
        VOID,
        RETRACT
    }
}
