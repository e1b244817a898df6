package clickledger.core.time;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/**
 * Moves a click shard's manual clock to at least {@code nowMs}, and answers once that is committed. A cluster on the
 * real clock refuses with {@code CONFLICT}.
 */
@Format("click.advance-clock")
public record AdvanceClock(long nowMs) implements Request<Done> {}
