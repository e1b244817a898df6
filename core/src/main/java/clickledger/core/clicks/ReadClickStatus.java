package clickledger.core.clicks;

import clickledger.core.replica.Request;

/** Asks any replica of a click shard how far it is. The answer is that replica's own, and may be stale. */
public record ReadClickStatus() implements Request<ClickShardStatus> {}
