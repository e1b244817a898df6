package clickledger.server.ingest;

import clickledger.core.model.RuleVerdictIds;
import clickledger.server.http.Problem;
import clickledger.server.http.Values;
import org.jspecify.annotations.Nullable;

/** The rules for a verdict's texts, which a preview shares with the write. A text that breaks them is a {@link Problem}. */
public final class VerdictTexts {
    static final int MAX_ID_CHARACTERS = 128;
    static final int MAX_REASON_CHARACTERS = 1_024;

    private VerdictTexts() {}

    public static void checkVoid(String verdictId, @Nullable String reason, @Nullable String publicReason) {
        String fault = faultOfVoidId(Values.text("verdict_id", verdictId, MAX_ID_CHARACTERS));
        if (fault != null) {
            throw Problem.invalid(fault);
        }
        checkReason("reason", reason);
        checkReason("public_reason", publicReason);
    }

    static @Nullable String faultOfVoidId(String verdictId) {
        return RuleVerdictIds.isOne(verdictId)
                ? "verdict_id " + verdictId
                        + " has the form rule-N-TIME, which is kept for the voids of rules; choose another"
                : null;
    }

    private static void checkReason(String field, @Nullable String reason) {
        if (reason != null) {
            Values.text(field, reason, MAX_REASON_CHARACTERS);
        }
    }
}
