package clickledger.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.core.tokens.Role;
import clickledger.server.http.Authenticator;
import clickledger.server.http.Caller;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/** Knows the token that was made with the cluster. */
public final class AdminToken implements Authenticator {
    private static final Caller ADMIN = new Caller("admin", Role.OPERATOR, null);

    private final byte[] sha256;

    public AdminToken(byte[] sha256) {
        this.sha256 = sha256.clone();
    }

    @Override
    public @Nullable Caller identify(String token) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(token.getBytes(UTF_8));
            return MessageDigest.isEqual(hash, sha256) ? ADMIN : null;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java runtime has SHA-256", e);
        }
    }
}
