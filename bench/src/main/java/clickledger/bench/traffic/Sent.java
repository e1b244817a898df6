package clickledger.bench.traffic;

/**
 * How much of the traffic was sent: always a beginning of it, even if the run was cut short.
 *
 * @param verdictsUntilMs the verdicts that were due before this offset were sent
 */
public record Sent(long attempts, long verdictsUntilMs) {}
