package clickledger.core.model;

import org.jspecify.annotations.Nullable;

/**
 * One well-formed fraud verdict.
 *
 * @param reason for staff only, like the author
 * @param eventTimeMs the click's event time, which lets a void find it past the dedupe horizon
 * @param author the name of the token or rule that gave it
 * @param advertiserId if given, a void touches only this advertiser's click
 * @param publicReason what the advertiser is told
 * @param rulesVersion the version of the rules of counting by which it is judged, for ever
 */
public record FraudVerdict(
        String verdictId,
        String clickId,
        Action action,
        @Nullable String reason,
        @Nullable Long eventTimeMs,
        String author,
        @Nullable Long advertiserId,
        @Nullable String publicReason,
        int rulesVersion) {
    /** A rule's number follows. No token's name has a colon. */
    public static final String RULE_AUTHOR_PREFIX = "rule:";

    /** One under the present rules, for any advertiser's click and with no public reason. */
    public FraudVerdict(
            String verdictId,
            String clickId,
            Action action,
            @Nullable String reason,
            @Nullable Long eventTimeMs,
            String author) {
        this(verdictId, clickId, action, reason, eventTimeMs, author, null, null, ClickRules.VERSION);
    }

    /** A retraction withdraws the void that has the same verdict id and click id. */
    public enum Action {
        VOID,
        RETRACT
    }
}
