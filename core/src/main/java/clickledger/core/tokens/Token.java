package clickledger.core.tokens;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster keeps of a token: everything but the secret.
 *
 * @param name never used twice, because verdicts and the audit log name their author by it
 * @param advertiserId set exactly for the role {@link Role#ADVERTISER}
 * @param sha256 of the secret, in hex. Secrets are random and long, so a slow hash would add nothing
 * @param expiresAtMs in real time, on a manual clock too. Each node judges it, so the table never changes for it
 */
@Format("tokens.token")
public record Token(
        String name,
        Role role,
        @Nullable Long advertiserId,
        String sha256,
        Act created,
        @Nullable Act revoked,
        @Since(3) @Nullable Long expiresAtMs) {

    /** The name of the token that creation made. The table has it only once it is revoked. */
    public static final String ADMIN = "admin";

    /** When something was done to a token, and with which other token. */
    public record Act(long atMs, String by) {}

    /** One that never expires. */
    public Token(
            String name, Role role, @Nullable Long advertiserId, String sha256, Act created, @Nullable Act revoked) {
        this(name, role, advertiserId, sha256, created, revoked, null);
    }

    /** A cluster always keeps such a token, or time alone would lock its operators out. */
    public boolean isLastingOperator() {
        return role == Role.OPERATOR && revoked == null && expiresAtMs == null;
    }

    Token revokedBy(Act act) {
        return new Token(name, role, advertiserId, sha256, created, act, expiresAtMs);
    }
}
