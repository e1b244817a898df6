package clickledger.core.replica;

/**
 * A {@linkplain Request#mayBeWitnessed() read} for which the replica takes no read barrier. Only its own host sends it, and passes the
 * answer on as a claim that has yet to be confirmed.
 */
public record Unconfirmed<R>(String caller, Request<R> request) implements Request<R> {}
