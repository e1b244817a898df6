package clickledger.client;

import clickledger.client.http.Response;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster refused a request, or could not be reached. */
public final class ApiException extends RuntimeException {
    private final int status;
    private final @Nullable String code;

    ApiException(int status, String message) {
        this(status, null, message);
    }

    private ApiException(int status, @Nullable String code, String message) {
        super(message);
        this.status = status;
        this.code = code;
    }

    /** The failure that an answer other than 2xx stands for. */
    public static ApiException of(Response response) {
        String code = ClientJson.readOrMissing(response.body()).path("code").stringValue(null);
        return new ApiException(response.status(), code, explain(response));
    }

    /** A success that is not what was asked for. A proxy's sign-in page, for one, comes with status 200. */
    public static ApiException notFromANode(Response response, String expected) {
        String type = response.mediaType().isEmpty() ? "of no stated type" : response.mediaType();
        return new ApiException(
                response.status(),
                "expected " + expected + " from a clickledger node, but the answer (HTTP " + response.status() + ", "
                        + type + ") is something else; check the URL, and any proxy on the way");
    }

    /** The HTTP status, or 0 if no node answered. */
    public int status() {
        return status;
    }

    /** Whether the same request may succeed later: nobody answered, or a node or a proxy could not serve it now. */
    public boolean isTemporary() {
        return status == 0 || isTemporary(status);
    }

    static boolean isTemporary(int status) {
        return status >= 500 || status == 429 || status == 408;
    }

    /** The {@code code} of the problem document, such as {@code not_found}. A proxy's error page has none. */
    public @Nullable String code() {
        return code;
    }

    static String explain(Response response) {
        JsonNode problem = ClientJson.readOrMissing(response.body());
        String reason = problem.path(problem.has("detail") ? "detail" : "title").asString("");
        return (reason.isEmpty() ? "the request was refused" : reason) + " (HTTP " + response.status() + ")";
    }
}
