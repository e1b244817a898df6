package clickledger.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.testkit.KnownIssue;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;

class DeadLettersTest {
    private static final byte[] PENDING = """
            {"accepted":0,"pending":1,"results":[{"index":0,"status":"pending"}]}""".getBytes(UTF_8);

    @Test
    @KnownIssue(failsWith = "the dead letters of a void that came too late")
    void aVoidWithNoTimeThatLaggedByOverADayAndFindsNoClickIsADeadLetter() throws IOException {
        HttpServer node = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/verdicts", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(200, PENDING.length);
                        exchange.getResponseBody().write(PENDING);
                    }
                });
        List<SinkRecord> deadLetters = new ArrayList<>();
        ErrantRecordReporter reporter = (record, _) -> {
            deadLetters.add(record);
            return new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
        };
        ClickLedgerSinkTask task = new ClickLedgerSinkTask();
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SinkTaskContext.class},
                (_, method, _) -> method.getName().equals("errantRecordReporter") ? reporter : null));
        Map<String, String> value = Map.of("verdict_id", "v", "click_id", "c", "action", "void");
        long longAgoMs = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
        SinkRecord late = new SinkRecord("voids", 0, null, null, null, value, 0, longAgoMs, TimestampType.CREATE_TIME);
        node.start();
        try {
            task.start(settings("http://127.0.0.1:" + node.getAddress().getPort()));
            task.put(List.of(late));
        } finally {
            task.stop();
            node.stop(0);
        }

        assertThat(deadLetters)
                .as("the dead letters of a void that came too late")
                .contains(late);
    }

    /** Connect would create it with the broker's 7 days, and a backfill may come after 14. */
    @Test
    @KnownIssue(failsWith = "the manual sets a retention")
    void theManualsDeadLetterTopicHasARetentionOfItsOwn() throws IOException {
        assertThat(Files.readString(Path.of("../docs/kafka.md")).contains("retention.ms"))
                .as("the manual sets a retention")
                .isTrue();
    }

    /** Connect doesn't wait for the dead letter of a record that fails there. */
    @Test
    @KnownIssue(failsWith = "the objections to tolerating a transform's errors")
    void aTransformIsRefusedWhereItsFailureCouldSkipARecord() {
        Map<String, String> settings = settings("http://127.0.0.1");
        settings.put("transforms", "rename");

        assertThat(objectionsTo(settings))
                .as("the objections to tolerating a transform's errors")
                .isNotEmpty();
    }

    @Test
    @KnownIssue(failsWith = "the objections to the worker's own consumer settings")
    void aConnectorIsRefusedIfItsWorkerMayCommitOrSkipRecords() {
        assertThat(objectionsTo(settings("http://127.0.0.1")))
                .as("the objections to the worker's own consumer settings")
                .isNotEmpty();
    }

    private static List<String> objectionsTo(Map<String, String> settings) {
        return new ClickLedgerSink()
                .validate(settings).configValues().stream()
                        .flatMap(value -> value.errorMessages().stream())
                        .toList();
    }

    private static Map<String, String> settings(String url) {
        return new HashMap<>(Map.of(
                "clickledger.urls", url,
                "clickledger.token", "secret",
                "clickledger.kind", "verdicts",
                "consumer.override.isolation.level", "read_committed",
                "errors.tolerance", "all",
                "errors.deadletterqueue.topic.name", "dead"));
    }
}
