package clickledger.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.testkit.KnownIssue;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;

class PartitionTurnsTest {
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final byte[] TOO_EARLY = """
            {"accepted":0,"retry":1,"results":[{"index":0,"status":"retry","code":"unavailable",
            "detail":"an event_time is over 5 min ahead of the cluster time"}]}""".getBytes(UTF_8);

    /** By default two timeouts are the minute after which the cluster time passes a silent backlog. */
    @Test
    @KnownIssue(failsWith = "the time until the next partition's turn")
    void partitionsThatWaitForTheClusterTimeDoNotSilenceTheOthers() throws IOException {
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/clicks", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(503, TOO_EARLY.length);
                        exchange.getResponseBody().write(TOO_EARLY);
                    }
                });
        ClickLedgerSinkTask task = new ClickLedgerSinkTask();
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SinkTaskContext.class}, (_, _, _) -> null));
        node.start();
        try {
            task.start(Map.of(
                    "clickledger.urls", "http://127.0.0.1:" + node.getAddress().getPort(),
                    "clickledger.token", "secret",
                    "clickledger.timeout.ms", Long.toString(TIMEOUT.toMillis()),
                    "consumer.override.isolation.level", "read_committed",
                    "consumer.override.enable.auto.commit", "false",
                    "consumer.override.auto.offset.reset", "earliest"));
            long startNs = System.nanoTime();
            for (int partition = 0; partition < 8; partition++) {
                task.put(List.of(new SinkRecord("quiet", partition, null, null, null, Map.of("click_id", "c"), 0)));
            }

            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .as("the time until the next partition's turn")
                    .isLessThan(TIMEOUT.multipliedBy(2));
        } finally {
            task.stop();
            node.stop(0);
        }
    }
}
