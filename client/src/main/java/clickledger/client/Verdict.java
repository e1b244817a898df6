package clickledger.client;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A fraud verdict. A verdict that is sent again with other content needs a new {@code verdictId}.
 *
 * @param reason for staff only
 * @param eventTime the click's; a click that is more than a day old needs it
 * @param advertiserId if given, a void touches only this advertiser's click
 * @param publicReason what the advertiser is told
 */
public record Verdict(
        String verdictId,
        String clickId,
        Action action,
        @Nullable String reason,
        @Nullable Instant eventTime,
        @Nullable Long advertiserId,
        @Nullable String publicReason) {

    /** One for any advertiser's click, with no public reason. */
    public Verdict(
            String verdictId, String clickId, Action action, @Nullable String reason, @Nullable Instant eventTime) {
        this(verdictId, clickId, action, reason, eventTime, null, null);
    }

    public enum Action {
        VOID,
        /** Withdraws the void with the same verdict id and click id, for good. */
        RETRACT,
        /**
         * The same, but rejected as {@code no_void} if there is no such void. It then cancels none that comes later, and nor
         * does its repeat, which is rejected as {@code void_came_later}, or as {@code may_be_repeat} if the cluster can't tell.
         */
        RETRACT_IF_FOUND
    }
}
