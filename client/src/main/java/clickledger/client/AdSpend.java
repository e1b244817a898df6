package clickledger.client;

import java.math.BigInteger;

/** One ad's total for a day so far. {@code clicks} and {@code costMicros} are net of voids. */
public record AdSpend(long advertiserId, long adId, long clicks, long voided, BigInteger costMicros) {}
