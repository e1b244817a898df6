package clickledger.core.clicks;

import clickledger.core.io.Format;
import clickledger.core.replica.Request;

/** Asks any replica of a click shard how far it is. The answer is that replica's own, and may be stale. */
@Format("click.read-click-status")
public record ReadClickStatus() implements Request<ClickShardStatus> {}
