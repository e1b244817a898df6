package clickledger.core.mending;

import clickledger.core.io.Format;
import clickledger.core.io.Tagged;
import clickledger.core.replica.Request;

/** A request that a click replica refuses with {@code CONFLICT} until it has checked its decisions through a period. */
@Format("mending.after-check")
public record AfterCheck<R>(int period, @Tagged Request<R> request) implements Request<R> {
    @Override
    public Lane lane() {
        return request.lane();
    }
}
