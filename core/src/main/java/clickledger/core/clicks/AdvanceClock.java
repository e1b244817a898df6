package clickledger.core.clicks;

import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/**
 * Moves a click shard's manual clock to at least {@code nowMs}, and answers once that is committed. A cluster on the
 * real clock refuses with {@code CONFLICT}.
 */
public record AdvanceClock(long nowMs) implements Request<Done> {}
