package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/**
 * Stores valid attempts that a replica had to drop. One that is left out is answered as a duplicate.
 *
 * @param rows as in {@link StoreAttempts}
 * @param stampsMs the stamp that each had
 * @param committed whether they are known to have been committed. If not, they may have been
 */
@Format(value = "click.rescued-attempts", since = 2)
public record RescuedAttempts(byte[] rows, long[] stampsMs, boolean committed) implements Request<Stored> {}
