package clickledger.server.http;

import clickledger.core.replica.Done;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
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

    /** The same, but a node that is cut off believes what it knew for longer, since clicks that it refuses may be lost. */
    default @Nullable Caller identifyToIngest(String token) {
        return identify(token);
    }

    /** The same, but a node that can't tell whether a token was revoked takes {@code admin} and those that it knew. */
    default @Nullable Caller identifyToDiagnose(String token) {
        return identify(token);
    }

    /** Whether identifying it would take too long for a network thread, until it has passed {@link #check}. Its request's body is dropped. */
    default boolean needsCheck(String token) {
        return false;
    }

    /** Does that work on another thread, unless nobody waits for it by then. May fail with a {@link Problem}. */
    default CompletableFuture<Done> check(String token, BooleanSupplier isAbandoned) {
        return CompletableFuture.completedFuture(Done.DONE);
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
