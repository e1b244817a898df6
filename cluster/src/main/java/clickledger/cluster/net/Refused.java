package clickledger.cluster.net;

import clickledger.core.replica.Refusal;

/** A {@link Refusal} on its way to the caller. */
record Refused(Refusal.Code code, String message) {}
