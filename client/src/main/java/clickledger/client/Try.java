package clickledger.client;

/**
 * One of the HTTP requests that a batch took, with its answer.
 *
 * @param status such as 200, or 429 from a cluster at its capacity
 * @param elapsedNs until the answer came, including any wait for a connection
 */
public record Try(int status, int items, long elapsedNs) {}
