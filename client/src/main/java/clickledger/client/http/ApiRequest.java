package clickledger.client.http;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request.
 *
 * @param repeatable whether it is safe to abandon it and send it again
 * @param idempotencyKey lets a node tell a late try of this request from a new one
 */
public record ApiRequest(
        String method,
        String path,
        String contentType,
        byte[] body,
        Duration timeout,
        boolean repeatable,
        @Nullable String idempotencyKey) {
    public ApiRequest(
            String method, String path, String contentType, byte[] body, Duration timeout, boolean repeatable) {
        this(method, path, contentType, body, timeout, repeatable, null);
    }

    public boolean isRead() {
        return method.equals("GET");
    }

    public ApiRequest withTimeout(Duration other) {
        return new ApiRequest(method, path, contentType, body, other, repeatable, idempotencyKey);
    }
}
