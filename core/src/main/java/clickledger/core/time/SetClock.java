package clickledger.core.time;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/**
 * Asks the control shard's leader to move the manual clock, and is answered once every click shard has the time.
 * {@code CONFLICT} on a cluster with a real clock, {@code INVALID} for a time before the present one, and {@code
 * UNAVAILABLE} if a shard doesn't answer within 3 s; the time is then still handed on until it does.
 */
@Format("time.set-clock")
public record SetClock(long nowMs) implements Request<Done> {}
