package clickledger.core.clicks.outbox;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/**
 * Asks a click shard's leader to keep the batches that it delivers from now on, so that its next checkpoint fits a
 * ledger checkpoint that is taken meanwhile. It replaces any earlier hold, and the next leader knows nothing of it.
 */
@Format("click.hold-batches")
public record HoldBatches(long forMs) implements Request<Done> {}
