package clickledger.core.replica;

import clickledger.core.io.Format;
import clickledger.core.io.Tagged;

/**
 * A read on behalf of a user. The replica gives it a turn among that caller's other reads.
 *
 * @param caller the token's name
 */
@Format("replica.query")
public record Query<R>(String caller, @Tagged Request<R> request) implements Request<R> {
    /** Whose turns a read takes that comes without this wrapper. No token has this name. */
    public static final String CLUSTER = "";

    @Override
    public Lane lane() {
        return request.lane();
    }
}
