package clickledger.client;

import clickledger.client.http.Response;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The cluster refused a request, or could not be reached. */
public final class ApiException extends RuntimeException {
    private final int status;

    ApiException(int status, String message) {
        super(message);
        this.status = status;
    }

    /** The failure that an answer other than 2xx stands for. */
    public static ApiException of(Response response) {
        return new ApiException(response.status(), explain(response));
    }

    /** The HTTP status, or 0 if no node answered. */
    public int status() {
        return status;
    }

    static String explain(Response response) {
        String reason;
        try {
            JsonNode problem = ClientJson.MAPPER.readTree(response.body());
            reason = problem.path(problem.has("detail") ? "detail" : "title").asString("");
        } catch (JacksonException notJson) {
            reason = "";
        }
        return (reason.isEmpty() ? "the request was refused" : reason) + " (HTTP " + response.status() + ")";
    }
}
