package clickledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import clickledger.blocks.PackedBody;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;

/** A scripted node on a free port of the loopback address. It passes health checks, knows no routes, and records the other requests. */
final class StubNode implements AutoCloseable {
    static final Answer ALL_ACCEPTED = new Answer(200, "{\"accepted\":ITEMS,\"results\":[]}");

    /** The body is lines of JSON, however it came. */
    record Received(String target, String authorization, String body, boolean isPacked) {
        List<String> clickIds() {
            return body.lines()
                    .map(line ->
                            ClientJson.MAPPER.readTree(line).get("click_id").asString())
                    .toList();
        }
    }

    record Answer(int status, String body) {}

    final List<Received> received = new CopyOnWriteArrayList<>();
    volatile Supplier<Answer> health = () -> new Answer(200, "{}");
    volatile Supplier<Answer> routes = () -> new Answer(404, "{}");
    private final HttpServer server;

    StubNode(Function<Received, Answer> script) throws IOException {
        this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), script);
    }

    StubNode(InetSocketAddress address, Function<Received, Answer> script) throws IOException {
        this(HttpServer.create(address, 0), script);
    }

    StubNode(HttpServer server, Function<Received, Answer> script) {
        this.server = server;
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/health/ready", exchange -> reply(exchange, health.get()));
        server.createContext("/v1/routes", exchange -> reply(exchange, routes.get()));
        server.createContext("/", exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            boolean isPacked =
                    PackedBody.MEDIA_TYPE.equals(exchange.getRequestHeaders().getFirst("Content-Type"));
            Received request = new Received(
                    exchange.getRequestURI().toString(),
                    exchange.getRequestHeaders().getFirst("Authorization"),
                    isPacked ? new PackedBody(body, body.length, Batch.MAX_ITEMS).toString() : new String(body, UTF_8),
                    isPacked);
            received.add(request);
            Answer answer = script.apply(request);
            String items = Long.toString(request.body().lines().count());
            reply(exchange, new Answer(answer.status, answer.body.replace("ITEMS", items)));
        });
        server.start();
    }

    /** Gives these answers in turn, and then the last one for ever. */
    static StubNode answering(Answer... answers) throws IOException {
        int[] next = {0};
        return new StubNode(_ -> answers[Math.min(next[0]++, answers.length - 1)]);
    }

    String url() {
        return (server instanceof HttpsServer ? "https" : "http") + "://127.0.0.1:" + port();
    }

    int port() {
        return server.getAddress().getPort();
    }

    private static void reply(HttpExchange exchange, Answer answer) throws IOException {
        byte[] body = answer.body.getBytes(UTF_8);
        exchange.sendResponseHeaders(answer.status, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
