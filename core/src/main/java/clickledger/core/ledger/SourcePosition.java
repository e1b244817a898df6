package clickledger.core.ledger;

/** The last {@link DeltaBatch} of a click shard that a ledger shard has applied. */
public record SourcePosition(long batch, long throughMs, long endPosition) {}
