package clickledger.cluster.net;

import clickledger.core.io.Format;
import clickledger.core.replica.Refusal;

/** A {@link Refusal} on its way to the caller. */
@Format("refused")
record Refused(Refusal.Code code, String message) {}
