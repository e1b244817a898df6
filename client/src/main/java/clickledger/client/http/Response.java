package clickledger.client.http;

/**
 * One HTTP answer.
 *
 * @param mediaType the {@code Content-Type} in lower case and without parameters, or empty
 * @param retryAfterMs the {@code Retry-After} header, or 0
 */
public record Response(int status, String mediaType, long retryAfterMs, byte[] body) {}
