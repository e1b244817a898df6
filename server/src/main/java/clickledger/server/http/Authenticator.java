package clickledger.server.http;

import org.jspecify.annotations.Nullable;

/** Tells whose a bearer token is. It is called on network threads, for each request, and must not block. */
public interface Authenticator {
    /**
     * The token's owner, or null if it is unknown or revoked.
     *
     * @throws Problem if this node can't tell now
     */
    @Nullable
    Caller identify(String token);

    /** The same, but a node that can't tell whether a token was revoked takes {@code admin} and those that it knew. */
    default @Nullable Caller identifyToDiagnose(String token) {
        return identify(token);
    }

    /** For the audit log: the name of a token that {@link #identify} has refused, if it once was valid. */
    default @Nullable String revokedName(String token) {
        return null;
    }
}
