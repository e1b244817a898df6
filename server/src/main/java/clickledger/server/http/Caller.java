package clickledger.server.http;

import clickledger.core.tokens.Role;
import java.util.List;

/**
 * Who sent a request.
 *
 * @param name the token's name, which is no secret
 * @param advertiserIds those that an {@link Role#ADVERTISER} token may see. Only a signed one has several
 * @param modest whether others make this node's load just now; see {@link TokenShares}
 */
public record Caller(String name, Role role, List<Long> advertiserIds, boolean modest) {
    /** Stands for those without a token. No token has this name. */
    static final String NOBODY = "";

    public Caller(String name, Role role, List<Long> advertiserIds) {
        this(name, role, advertiserIds, false);
    }

    Caller asModest() {
        return new Caller(name, role, advertiserIds, true);
    }

    /** Refuses a token that is tied to another advertiser. */
    public void requireAdvertiser(long wanted) {
        if (role == Role.ADVERTISER && !advertiserIds.contains(wanted)) {
            throw Problem.forbidden("this token may read only "
                    + (advertiserIds.size() == 1
                            ? "advertiser " + advertiserIds.getFirst()
                            : "the advertisers that it names"));
        }
    }
}
