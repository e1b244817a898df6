package clickledger.client.http;

import java.time.Duration;

/**
 * One HTTP request.
 *
 * @param repeatable whether it is safe to abandon it and send it again
 */
public record ApiRequest(
        String method, String path, String contentType, byte[] body, Duration timeout, boolean repeatable) {}
