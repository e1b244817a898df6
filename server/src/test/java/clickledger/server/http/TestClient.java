package clickledger.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Plain HTTP calls to one node, with one token or none. */
public record TestClient(int port, String token) {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    public record Answer(int status, HttpHeaders headers, String text) {
        public JsonNode json() {
            return parse(text);
        }

        public String header(String name) {
            return headers.firstValue(name).orElse(null);
        }

        public String detail() {
            return json().get("detail").asString();
        }
    }

    public static JsonNode parse(String json) {
        return JsonMapper.shared().readTree(json);
    }

    public static String click(String id) {
        return click(id, FakeCluster.NOW_MS);
    }

    public static String click(String id, long eventTimeMs) {
        return "{\"click_id\":\"" + id + "\",\"advertiser_id\":17,\"ad_id\":4211,\"event_time\":" + eventTimeMs
                + ",\"cost_micros\":250000}";
    }

    public static byte[] gzip(byte[] bytes) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    public TestClient as(String otherToken) {
        return new TestClient(port, otherToken);
    }

    public Answer get(String path) {
        return send("GET", path, new byte[0]).join();
    }

    public byte[] download(String path) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .header("Authorization", "Bearer " + token)
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                .join()
                .body();
    }

    public Answer post(String path, String json) {
        return post(path, json.getBytes(UTF_8), "Content-Type", "application/json");
    }

    public Answer post(String path, byte[] body, String... headers) {
        return send("POST", path, body, headers).join();
    }

    public CompletableFuture<Answer> send(String method, String path, byte[] body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
                .timeout(Duration.ofSeconds(60))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        if (headers.length > 0) {
            request.headers(headers);
        }
        return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> new Answer(response.statusCode(), response.headers(), response.body()));
    }
}
