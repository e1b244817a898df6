package clickledger.server.http;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Tells whose a bearer token is. It is called on network threads, for each request, and must not block. */
public interface Authenticator {
    /** The end of a token that has not been revoked. */
    record Expiry(String name, Instant at) {}

    /**
     * The token's owner, or null if it is unknown, revoked or expired.
     *
     * @throws Problem if this node can't tell now
     */
    @Nullable
    Caller identify(String token);

    /** The same, but a node that can't tell whether a token was revoked takes {@code admin} and those that it knew. */
    default @Nullable Caller identifyToDiagnose(String token) {
        return identify(token);
    }

    /** For the audit log: the name of a token that {@link #identify} has refused, if it was revoked. */
    default @Nullable String revokedName(String token) {
        return null;
    }

    /** For a token that {@link #identify} has refused: its end, if that was the reason. */
    default @Nullable Expiry expiry(String token) {
        return null;
    }
}
