package clickledger.core.tokens;

import clickledger.core.io.Format;
import clickledger.core.io.Since;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the control shard answers about tokens. */
public final class TokenRequests {
    private TokenRequests() {}

    /** Fails with {@code CONFLICT} if a token with another hash has the name, or if there is no room. */
    @Format("tokens.create")
    public record Create(
            String name,
            Role role,
            @Nullable Long advertiserId,
            String sha256,
            String by,
            @Since(3) @Nullable Long expiresAtMs)
            implements Request<Token> {
        public Create(String name, Role role, @Nullable Long advertiserId, String sha256, String by) {
            this(name, role, advertiserId, sha256, by, null);
        }
    }

    /**
     * Fails with {@code NOT_FOUND} if no token has the name, and with {@code CONFLICT} for the last operator's.
     *
     * @param adminSha256 of this cluster's admin token. A restored table may hold the revocation of another's
     */
    @Format("tokens.revoke")
    public record Revoke(String name, String by, String adminSha256) implements Request<Token> {}

    /**
     * Repeats a revocation that a replica had to drop. It does nothing to a token that was created after it. For the last
     * operator's it fails with {@code CONFLICT}.
     *
     * @param adminSha256 given exactly if the name is the admin token's
     */
    @Format(value = "tokens.revoke-again", since = 2)
    public record RevokeAgain(
            String name, Token.Act act, @Nullable String adminSha256) implements Request<Done> {}

    /** The tokens whose names follow {@code afterName}, in order of name. */
    @Format("tokens.list-tokens")
    public record ListTokens(String afterName, int limit) implements Request<Tokens> {}

    /** A page. {@code suspended} names those that wait for {@link AcceptRestored}, and is null if none does. */
    @Format("tokens")
    public record Tokens(
            List<Token> tokens,
            boolean more,
            @Since(3) @Nullable List<String> suspended) {}

    /** Lets the tokens that a restore has suspended work again, unless they have been revoked. */
    @Format(value = "tokens.accept-restored", since = 3)
    public record AcceptRestored(String by) implements Request<Done> {}

    /**
     * The tokens that changed after a version of the table, for a node's cache. The empty table has version 0.
     *
     * @param linearizable if false, any replica answers with what it has
     */
    @Format("tokens.read-changes")
    public record ReadChanges(long afterVersion, boolean linearizable) implements Request<Changes> {}

    /**
     * Whoever applies these is at {@code version}.
     *
     * @param suspendedThrough tokens that were created up to this version are suspended. It only ever falls, to 0
     */
    @Format("tokens.changes")
    public record Changes(
            List<Token> tokens,
            long version,
            boolean more,
            @Since(3) long suspendedThrough) {
        public Changes(List<Token> tokens, long version, boolean more) {
            this(tokens, version, more, 0);
        }
    }
}
