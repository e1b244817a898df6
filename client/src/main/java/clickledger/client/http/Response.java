package clickledger.client.http;

/**
 * One HTTP answer.
 *
 * @param retryAfterMs the {@code Retry-After} header, or 0
 */
public record Response(int status, long retryAfterMs, byte[] body) {}
