package clickledger.server.http;

import clickledger.core.replica.Refusal;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** Ends a request with an RFC 9457 problem document. Throw it from a handler, or fail the handler's future with it. */
public final class Problem extends RuntimeException {
    public static final String CONTENT_TYPE = "application/problem+json";

    private final int status;
    private final String code;
    private final String detail;

    /** Kept, since an overloaded node gives one problem to many requests. Two threads may each make it. */
    private transient @Nullable Reply reply;

    /** The document. Programs tell problems apart by {@code code}; {@code detail} is for people. */
    public record ProblemDocument(String type, String title, int status, String code, String detail) {}

    public Problem(int status, String code, String detail) {
        super(detail, null, false, false);
        this.status = status;
        this.code = code;
        this.detail = detail;
    }

    public static Problem invalid(String detail) {
        return new Problem(400, "invalid", detail);
    }

    public static Problem forbidden(String detail) {
        return new Problem(403, "forbidden", detail);
    }

    public static Problem notFound(String detail) {
        return new Problem(404, "not_found", detail);
    }

    public static Problem conflict(String detail) {
        return new Problem(409, "conflict", detail);
    }

    public static Problem tooLarge(String detail) {
        return new Problem(413, "too_large", detail);
    }

    public static Problem unsupported(String detail) {
        return new Problem(415, "unsupported_media_type", detail);
    }

    public static Problem overloaded(String detail) {
        return new Problem(429, "overloaded", detail);
    }

    public static Problem unavailable(String detail) {
        return new Problem(503, "unavailable", detail);
    }

    public static Problem abandoned() {
        return unavailable("the connection was closed before this read was done");
    }

    public static Problem of(Refusal refusal) {
        String detail = String.valueOf(refusal.getMessage());
        return switch (refusal.code()) {
            case NOT_LEADER, UNAVAILABLE, UNKNOWN, MOVED -> unavailable(detail);
            case OVERLOADED -> overloaded(detail);
            case INVALID -> invalid(detail);
            case NOT_FOUND -> notFound(detail);
            case CONFLICT -> conflict(detail);
        };
    }

    public int status() {
        return status;
    }

    public String detail() {
        return detail;
    }

    public Reply reply() {
        Reply made = reply;
        if (made == null) {
            String title = HttpResponseStatus.valueOf(status).reasonPhrase();
            made = Reply.of(
                    status, CONTENT_TYPE, Json.write(new ProblemDocument("about:blank", title, status, code, detail)));
            reply = made;
        }
        return made;
    }
}
