package clickledger.client.http;

/**
 * One HTTP answer.
 *
 * @param mediaType the {@code Content-Type} in lower case and without parameters, or empty
 * @param retryAfterMs the {@code Retry-After} header, or 0
 */
public record Response(int status, String mediaType, long retryAfterMs, byte[] body) {
    /** Whether another node may do better. */
    public boolean isUnavailable() {
        return status == 503 || isProxyWithoutNode();
    }

    public boolean isOverloaded() {
        return status == 429;
    }

    /** Whether the node itself had no room, and not just some item's shard. */
    boolean isRefusedWhole() {
        return isOverloaded() && mediaType.equals("application/problem+json");
    }

    /** A 504, in contrast, may come of a node that is only slow. */
    boolean isProxyRefused() {
        return status == 502;
    }

    /** Edge networks have codes of their own for it, from 520 on. */
    boolean isProxyWithoutNode() {
        return status == 502 || status == 504 || status >= 520;
    }
}
