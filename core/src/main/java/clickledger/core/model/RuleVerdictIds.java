package clickledger.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.io.Sha256;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The verdict ids of rules' voids. A sender's verdict that took such a key first would leave the rule's without effect. Senders
 * may not use the form, and a rule's salt keeps it clear of the ids that they stored before that was so.
 */
public final class RuleVerdictIds {
    private static final int SALT_DIGITS = 16;
    private static final Pattern FORM = Pattern.compile("rule-[0-9]+-[0-9]+(?:-([0-9a-f]{" + SALT_DIGITS + "}))?");

    private RuleVerdictIds() {}

    /**
     * Only rules from before format version 3 have no salt.
     *
     * @param round how many voids the rule has given this click before. It is spelt in zeros, since only this form was kept from senders
     */
    public static String of(long ruleId, long eventTimeMs, @Nullable String salt, int round) {
        return "rule-" + ruleId + "-" + "0".repeat(round) + eventTimeMs + (salt == null ? "" : "-" + salt);
    }

    /** From the key of the request that makes the rule, which no other rule has. */
    public static String newSalt(String key, long nowMs) {
        return Sha256.hex(List.of((key + "\n" + nowMs).getBytes(UTF_8))).substring(0, SALT_DIGITS);
    }

    public static boolean isOne(String verdictId) {
        return FORM.matcher(verdictId).matches();
    }

    public static @Nullable String saltOf(String verdictId) {
        Matcher parts = FORM.matcher(verdictId);
        return parts.matches() ? parts.group(1) : null;
    }
}
