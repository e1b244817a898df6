package clickledger.core.model;

import java.util.regex.Pattern;

/** The verdict ids of rules' voids. A sender's verdict that took such a key first would leave the rule's without effect. */
public final class RuleVerdictIds {
    private static final Pattern FORM = Pattern.compile("rule-[0-9]+-[0-9]+");

    private RuleVerdictIds() {}

    public static String of(long ruleId, long eventTimeMs) {
        return "rule-" + ruleId + "-" + eventTimeMs;
    }

    public static boolean isOne(String verdictId) {
        return FORM.matcher(verdictId).matches();
    }
}
