package clickledger.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.ClickLedgerClient;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The stub is a TCP balancer that gave the first two connections to a node which is now cut off. */
@Timeout(60)
class BalancerTest {
    private final List<InetSocketAddress> callers = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> firstHasArrived = new CompletableFuture<>();
    private final CompletableFuture<Void> secondHasLeft = new CompletableFuture<>();

    @Test
    void theClientAlsoLeavesTheConnectionsThatWereBusyWhenItGaveUpOnTheirNode() throws IOException {
        HttpServer balancer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        balancer.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        balancer.createContext("/health/ready", call -> answer(call, 200));
        balancer.createContext("/v1/rules", this::serve);
        balancer.start();
        try (ClickLedgerClient client = ClickLedgerClient.to(
                        "http://127.0.0.1:" + balancer.getAddress().getPort())
                .routing(false)
                .open()) {
            var first = client.getAsync("/v1/rules");
            firstHasArrived.join();
            client.get("/v1/rules");
            secondHasLeft.complete(null);
            first.join();
        } finally {
            secondHasLeft.complete(null);
            balancer.stop(0);
        }

        assertThat(Collections.frequency(callers, callers.getFirst()))
                .as("the requests on the connection that was busy")
                .isOne();
    }

    private void serve(HttpExchange call) throws IOException {
        callers.add(call.getRemoteAddress());
        if (firstHasArrived.complete(null)) {
            secondHasLeft.join();
        }
        boolean isCutOff = callers.stream().distinct().limit(2).anyMatch(call.getRemoteAddress()::equals);
        answer(call, isCutOff ? 503 : 200);
    }

    private static void answer(HttpExchange call, int status) throws IOException {
        try (call) {
            call.sendResponseHeaders(status, 2);
            call.getResponseBody().write("{}".getBytes(UTF_8));
        }
    }
}
