package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.client.http.ApiRequest;
import clickledger.client.http.Connector;
import clickledger.client.http.Nodes;
import clickledger.client.http.Response;
import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A thread-safe client of one cluster. It spreads requests over the nodes, and repeats writes with the same ids until
 * they are confirmed.
 *
 * <p>Futures complete on the client's I/O threads. Code chained to them must not block, so it must not write either:
 * use {@code thenAcceptAsync} for that.
 */
public final class ClickLedgerClient implements AutoCloseable {
    private final Nodes nodes;
    private final SendBuffer buffer;
    private final Duration writeTimeout;
    private final Duration readTimeout;
    private final Batcher clicks;
    private final Batcher verdicts;

    ClickLedgerClient(ClientOptions options) {
        nodes = new Nodes(
                options.urls,
                new Connector(options.token, options.caFile),
                new Nodes.Limits(
                        options.ioThreads, options.minConnections, options.maxConnections, options.stallTimeout));
        buffer = new SendBuffer(options.bufferBytes);
        writeTimeout = options.writeTimeout;
        readTimeout = options.readTimeout;
        clicks = new Batcher(nodes, Batch.Kind.CLICKS, options, this::deliver);
        verdicts = new Batcher(nodes, Batch.Kind.VERDICTS, options, this::deliver);
    }

    /** Starts to describe a client of the cluster with these nodes. */
    public static ClientOptions to(List<URI> urls) {
        return new ClientOptions(urls);
    }

    public static ClientOptions to(String... urls) {
        return to(Arrays.stream(urls).map(URI::create).toList());
    }

    /** Queues a click for the next batch. Blocks while the buffer is full. */
    public CompletableFuture<Outcome> submit(Click click) {
        return submit(clicks, ClientJson.encode(click));
    }

    /** Queues a verdict for the next batch. Blocks while the buffer is full. */
    public CompletableFuture<Outcome> submit(Verdict verdict) {
        return submit(verdicts, ClientJson.encode(verdict));
    }

    private CompletableFuture<Outcome> submit(Batcher batcher, byte[] json) {
        int lineBytes = json.length + 1;
        buffer.reserve(lineBytes);
        try {
            return releaseAfter(batcher.add(json), lineBytes);
        } catch (IllegalArgumentException tooLarge) {
            buffer.release(lineBytes);
            throw tooLarge;
        }
    }

    /**
     * Sends a batch now. Blocks while the buffer is full. The future fails with an {@link ApiException} only if the
     * request is refused for good, as it is with a wrong token.
     */
    public CompletableFuture<BatchResult> send(Batch batch) {
        if (batch.size() == 0) {
            return CompletableFuture.completedFuture(new BatchResult(List.of(), 0));
        }
        buffer.reserve(batch.body.length);
        return releaseAfter(deliver(batch), batch.body.length);
    }

    private CompletableFuture<BatchResult> deliver(Batch batch) {
        return Delivery.start(nodes, batch, writeTimeout);
    }

    /** The caller's future completes first, so that {@link #flush} never returns ahead of it. */
    private <T> CompletableFuture<T> releaseAfter(CompletableFuture<T> write, int bytes) {
        CompletableFuture<T> callers = new CompletableFuture<>();
        write.whenComplete((value, failure) -> {
            if (failure == null) {
                callers.complete(value);
            } else {
                callers.completeExceptionally(failure);
            }
            buffer.release(bytes);
        });
        return callers;
    }

    /** Sends what is queued, and waits until no write is without an outcome. */
    public void flush() {
        clicks.send();
        verdicts.send();
        buffer.awaitEmpty();
    }

    /** Reads a path such as {@code /v1/periods?limit=10}. Throws {@link ApiException} unless the answer is 2xx. */
    public JsonNode get(String path) {
        return join(getAsync(path));
    }

    public CompletableFuture<JsonNode> getAsync(String path) {
        return call("GET", path, null, true).thenApply(ClickLedgerClient::parse);
    }

    /** The elements of a paged list, such as {@code list("/v1/periods", "periods")}. Pages are fetched on demand. */
    public Stream<JsonNode> list(String path, String field) {
        return Stream.iterate(get(path), Objects::nonNull, page -> nextPage(path, page))
                .flatMap(page -> page.required(field).valueStream());
    }

    private @Nullable JsonNode nextPage(String path, JsonNode page) {
        String cursor = page.path("next_cursor").stringValue(null);
        if (cursor == null) {
            return null;
        }
        return get(path + (path.contains("?") ? "&" : "?") + "cursor=" + URLEncoder.encode(cursor, UTF_8));
    }

    /** Posts a map, a record or a JSON tree. It is not repeated once it may have taken effect. */
    public JsonNode post(String path, Object body) {
        return parse(request("POST", path, body));
    }

    /** Posts what has the same effect however often it is sent, and so may be sent again to another node. */
    public JsonNode postRepeatable(String path, Object body) {
        return parse(join(call("POST", path, body, true)));
    }

    public JsonNode delete(String path) {
        return parse(request("DELETE", path, null));
    }

    /** Any request, with an optional body to encode as JSON. Returns the answer whatever its status and type. */
    public Response request(String method, String path, @Nullable Object body) {
        return join(call(method, path, body, !method.equals("POST")));
    }

    private CompletableFuture<Response> call(String method, String path, @Nullable Object body, boolean repeatable) {
        byte[] bytes = body == null ? new byte[0] : ClientJson.MAPPER.writeValueAsBytes(body);
        return ApiCall.start(nodes, new ApiRequest(method, path, "application/json", bytes, readTimeout, repeatable));
    }

    private static JsonNode parse(Response response) {
        if (response.status() / 100 != 2) {
            throw ApiException.of(response);
        }
        return ClientJson.MAPPER.readTree(response.body());
    }

    private static <T> T join(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Waits for the outcomes of all writes, and disconnects. */
    @Override
    public void close() {
        buffer.close();
        try {
            flush();
        } finally {
            nodes.close();
        }
    }
}
