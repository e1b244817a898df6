package clickledger.core.mending;

import clickledger.core.io.Format;
import clickledger.core.replica.Done;
import clickledger.core.replica.Request;

/** Tells the control shard's leader that a replica had some of a period's clicks wrong, so that rules may have too. */
@Format("mending.review-rules")
public record ReviewRules(int period) implements Request<Done> {}
