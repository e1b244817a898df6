package clickledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One node's API through the JDK's HTTP client, with no retries and none of our own client's code. */
public record Api(String url, String token) {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    public record Answer(int status, String text) {
        public JsonNode json() {
            return JsonMapper.shared().readTree(text);
        }
    }

    public static Map<String, Object> click(String id, long advertiser, long ad, Object eventTime, long costMicros) {
        Object time = eventTime instanceof Instant instant ? instant.toString() : eventTime;
        return Map.of(
                "click_id",
                id,
                "advertiser_id",
                advertiser,
                "ad_id",
                ad,
                "event_time",
                time,
                "cost_micros",
                costMicros);
    }

    public static Map<String, Object> verdict(String id, String clickId, String action) {
        return Map.of("verdict_id", id, "click_id", clickId, "action", action);
    }

    /** Each element's values of some fields, joined by spaces. */
    public static List<String> rows(Iterable<JsonNode> elements, String... fields) {
        List<String> rows = new ArrayList<>();
        elements.forEach(element -> rows.add(row(element, fields)));
        return rows;
    }

    public static String row(JsonNode element, String... fields) {
        return String.join(
                " ",
                List.of(fields).stream()
                        .map(field -> element.required(field).asString())
                        .toList());
    }

    public Api as(String otherToken) {
        return new Api(url, otherToken);
    }

    public Answer get(String path) {
        return send("GET", path, null).join();
    }

    public Answer post(String path, Object body) {
        return send("POST", path, body).join();
    }

    /** A read that must succeed. */
    public JsonNode read(String path) {
        Answer answer = get(path);
        assertThat(answer.status()).as(answer.text()).isEqualTo(200);
        return answer.json();
    }

    /** A whole list, read in pages of the given size. */
    public List<JsonNode> list(String path, String field, int limit) {
        List<JsonNode> all = new ArrayList<>();
        String first = path + (path.contains("?") ? "&" : "?") + "limit=" + limit;
        for (String next = first; next != null; ) {
            JsonNode page = read(next);
            assertThat(page.required(field).size()).isLessThanOrEqualTo(limit);
            page.get(field).forEach(all::add);
            JsonNode cursor = page.required("next_cursor");
            next = cursor.isNull() ? null : first + "&cursor=" + cursor.stringValue();
        }
        return all;
    }

    /** The advertiser's clicks, net of voids, over all time. */
    public long clicksOf(long advertiser) {
        return read("/v1/advertisers/" + advertiser + "/ads?from=2020-01-01T00:00:00Z&to=2040-01-01T00:00:00Z")
                .get("ads")
                .valueStream()
                .mapToLong(ad -> ad.get("clicks").longValue())
                .sum();
    }

    public CompletableFuture<Answer> send(String method, String path, Object body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .timeout(Duration.ofSeconds(30))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(
                                        JsonMapper.shared().writeValueAsBytes(body)))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new Answer(response.statusCode(), response.body()));
    }
}
