package clickledger.faults.clients;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node's HTTP API, through the JDK's client: the product's own would hide refusals and retries. */
public record Endpoint(int node, String url, String token, HttpClient http) {
    private static final Duration CALL_LIMIT = Duration.ofSeconds(8);
    private static final Duration DOWNLOAD_LIMIT = Duration.ofMinutes(1);

    /** A call that was answered with another status than 200. */
    public static final class Declined extends IOException {
        final int status;

        Declined(String path, int status, Object body) {
            super(path + " answered " + status + " " + body);
            this.status = status;
        }
    }

    public JsonNode get(String path) throws IOException {
        HttpResponse<String> answer = call(request(path), BodyHandlers.ofString(), CALL_LIMIT);
        if (answer.statusCode() != 200) {
            throw new Declined(path, answer.statusCode(), answer.body());
        }
        return json(answer);
    }

    /** Every page of a list. */
    List<JsonNode> pages(String path) throws IOException {
        String first = path + (path.contains("?") ? "&" : "?") + "limit=10000";
        List<JsonNode> pages = new ArrayList<>(List.of(get(first)));
        while (pages.getLast().hasNonNull("next_cursor")) {
            pages.add(
                    get(first + "&cursor=" + pages.getLast().get("next_cursor").asString()));
        }
        return pages;
    }

    static List<JsonNode> items(List<JsonNode> pages, String field) {
        return pages.stream()
                .flatMap(page -> page.required(field).valueStream())
                .toList();
    }

    byte[] download(String path) throws IOException {
        HttpResponse<byte[]> answer = call(request(path), BodyHandlers.ofByteArray(), DOWNLOAD_LIMIT);
        if (answer.statusCode() != 200) {
            throw new Declined(path, answer.statusCode(), "");
        }
        return answer.body();
    }

    HttpResponse<String> post(String path, String contentType, String body) throws IOException {
        return call(
                request(path).header("Content-Type", contentType).POST(BodyPublishers.ofString(body)),
                BodyHandlers.ofString(),
                CALL_LIMIT);
    }

    /** A POST that must succeed. */
    public JsonNode order(String path, String body) throws IOException {
        HttpResponse<String> answer = post(path, "application/json", body);
        if (answer.statusCode() != 200) {
            throw new Declined(path, answer.statusCode(), answer.body());
        }
        return json(answer);
    }

    static JsonNode json(HttpResponse<String> answer) {
        return JsonMapper.shared().readTree(answer.body());
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create(url + path)).header("Authorization", "Bearer " + token);
    }

    /** The limit covers the body too, which a node that is paused in mid-answer never finishes. */
    private <T> HttpResponse<T> call(HttpRequest.Builder request, BodyHandler<T> body, Duration limit)
            throws IOException {
        Future<HttpResponse<T>> answer = http.sendAsync(request.build(), body);
        try {
            return answer.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            answer.cancel(true);
            throw new IOException("node " + node + " did not answer", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException(e);
        }
    }
}
