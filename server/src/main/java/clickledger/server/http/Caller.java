package clickledger.server.http;

import clickledger.core.tokens.Role;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request.
 *
 * @param name the token's name, which is no secret
 * @param advertiserId the one advertiser that an {@link Role#ADVERTISER} token may see
 */
public record Caller(String name, Role role, @Nullable Long advertiserId) {
    /** Stands for those without a token. No token has this name. */
    static final String NOBODY = "";

    /** Refuses a token that is tied to another advertiser. */
    public void requireAdvertiser(long wanted) {
        if (advertiserId != null && advertiserId != wanted) {
            throw Problem.forbidden("this token may read only advertiser " + advertiserId);
        }
    }
}
