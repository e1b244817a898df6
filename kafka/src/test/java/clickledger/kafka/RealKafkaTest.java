package clickledger.kafka;

import static clickledger.kafka.Stack.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import clickledger.client.ClickLedgerClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The packaged plugin in a real worker, between a real broker and real nodes. A failure leaves their logs behind. */
@Tag("faults")
class RealKafkaTest {
    private static final Instant NOW = Instant.parse("2027-03-01T12:00:00Z");
    private static final JsonMapper JSON = new JsonMapper();
    private static final int VOIDS = 100;
    private static final String ISOLATION = "consumer.override.isolation.level";

    @AutoClose
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private Stack stack;
    private Topics topics;

    @Test
    void theSealedTotalIsTheTopicsThoughNodesTheWorkerAndTheBrokerAreKilled(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        stack = new Stack(directory);
        try (var _ = stack) {
            stack.start(NOW);
            topics = new Topics(stack.broker());
            try (var _ = topics) {
                topics.create("clicks", "verdicts", "dead");
                aBadRecordStopsTheTaskUntilThereIsADeadLetterTopic();
                sendClicksThroughFaults();
                sendVerdicts();
                checkTheDeadLetters();
                checkTheSeal();
                aDeadLetterThatIsTooLargeStopsTheTaskUntilItFits();
            }
        }
    }

    private void aBadRecordStopsTheTaskUntilThereIsADeadLetterTopic() throws Exception {
        Map<String, String> sink = sink("clicks", "ingest");
        sink.put(
                "clickledger.fields",
                "click_id=id,advertiser_id=/ad/owner,ad_id=/ad/id,event_time=at,cost_micros=price");
        // Slow fetches leave room for an empty poll after a rebalance, which moves Connect's own offsets too far.
        sink.put("consumer.override.fetch.min.bytes", "10000000");
        topics.send("clicks", "bad old", click("old", NOW.minus(Duration.ofHours(25)), 1));
        configure(sink, 200);
        eventually()
                .untilAsserted(
                        () -> assertThat(worker("GET", "clicks/status", "").body())
                                .contains("FAILED", "at offset 0 (too_old: "));
        assertThat(topics.committed("clicks")).isZero();

        sink.put("errors.tolerance", "all");
        assertThat(configure(sink, 400)).contains("would drop bad records");
        addDeadLetterTopic(sink);
        sink.put("clickledger.field", "source=site");
        assertThat(configure(sink, 400)).contains("clickledger.field: there is no such setting");
        sink.remove("clickledger.field");
        sink.remove(ISOLATION);
        assertThat(configure(sink, 400)).contains(ISOLATION + ": set it to read_committed");
        sink.put(ISOLATION, "read_committed");
        configure(sink, 200);
        topics.send("clicks", "bad future", click("future", NOW.plus(Duration.ofHours(1)), 1));
        topics.send("clicks", "bad cost", click("cost", NOW, -1));
        topics.send("clicks", "bad text", "{\"id\": ");
        topics.send("clicks", "bad empty", null);
        awaitAllCommitted("clicks");
    }

    private void sendClicksThroughFaults() throws Exception {
        Random random = new Random(1);
        AtomicInteger clicks = new AtomicInteger();
        try (var sender = Executors.newSingleThreadScheduledExecutor()) {
            sender.scheduleAtFixedRate(
                    () -> {
                        int number =
                                random.nextInt(10) == 0 ? random.nextInt(clicks.get() + 1) : clicks.getAndIncrement();
                        topics.send(
                                "clicks",
                                "c" + number,
                                click("c" + number, NOW.minusSeconds(number % 3600), 1000 + number));
                    },
                    0,
                    1,
                    MILLISECONDS);
            awaitProgress();
            stack.killNode(1);
            awaitProgress();
            killTheWorkerDuringAnOutage();
            awaitProgress();
            stack.killBroker();
            stack.startBroker();
            awaitProgress();
        }
        awaitAllCommitted("clicks");
    }

    private void killTheWorkerDuringAnOutage() throws Exception {
        stack.killNode(2);
        long mayBeConfirmed = topics.size("clicks");
        awaitFailedTries();
        long committed = topics.committed("clicks");
        assertThat(committed).isLessThanOrEqualTo(mayBeConfirmed);
        try (var _ = topics.joinConnector("clicks")) {
            awaitFailedTries();
        }
        awaitFailedTries();
        stack.killWorker();
        assertThat(topics.committed("clicks")).isLessThanOrEqualTo(mayBeConfirmed);
        stack.startWorker();
        stack.startNodes();
    }

    private void awaitFailedTries() throws IOException {
        long before = failedTries();
        eventually().until(() -> failedTries() >= before + 3);
    }

    private long failedTries() throws IOException {
        return stack.workerLog()
                .lines()
                .filter(line -> line.contains("records are not confirmed"))
                .count();
    }

    /** Voids the first clicks, and retracts every second void. These come as structs, through Connect's JSON converter. */
    private void sendVerdicts() throws Exception {
        Map<String, String> sink = sink("verdicts", "fraud");
        sink.put("clickledger.kind", "verdicts");
        sink.put("clickledger.fields", "click_id=click");
        sink.put("clickledger.ignore", "score");
        sink.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
        addDeadLetterTopic(sink);
        assertThat(configure(sink, 400)).contains("a record that fails there is lost");
        sink.put("clickledger.allow.skipped.records", "true");
        configure(sink, 200);
        for (int number = 0; number < VOIDS; number++) {
            topics.send("verdicts", "c" + number, verdict(number, "void", "score"));
            if (number % 2 == 1) {
                topics.send("verdicts", "c" + number, verdict(number, "retract", "score"));
            }
        }
        topics.send("verdicts", "bad part", verdict(VOIDS, "void", "percent"));
        awaitAllCommitted("verdicts");
    }

    private void checkTheDeadLetters() throws IOException {
        assertThat(topics.read("dead"))
                .map(letter -> letter.key() + " " + reason(letter).replaceFirst("(?s):.*", ""))
                .containsOnly(
                        "bad old too_old",
                        "bad future in_future",
                        "bad cost invalid",
                        "bad text invalid",
                        "bad empty invalid",
                        "bad part invalid");
        assertThat(stack.workerLog().lines().filter(line -> line.contains("came too late")))
                .isNotEmpty()
                .allMatch(line -> line.contains("ERROR"));
    }

    private static String reason(ConsumerRecord<String, String> letter) {
        return new String(
                letter.headers()
                        .lastHeader("__connect.errors.exception.message")
                        .value(),
                UTF_8);
    }

    private void checkTheSeal() {
        Map<String, Long> costs = new HashMap<>();
        topics.read("clicks").stream()
                .filter(record -> !record.key().startsWith("bad"))
                .forEach(record -> costs.put(
                        record.key(), JSON.readTree(record.value()).get("price").longValue()));
        for (int number = 0; number < VOIDS; number += 2) {
            assertThat(costs.remove("c" + number)).isNotNull();
        }
        try (var client =
                ClickLedgerClient.to(stack.nodeUrls()).token(stack.adminToken()).open()) {
            eventually()
                    .ignoreExceptions()
                    .untilAsserted(() -> client.post("/v1/clock", Map.of("now", "2027-03-02T07:00:00Z")));
            JsonNode period = eventually()
                    .ignoreExceptions()
                    .until(
                            () -> client.get("/v1/periods/2027-03-01"),
                            it -> it.get("state").asString().equals("sealed"));
            assertThat(period.get("clicks").longValue()).isEqualTo(costs.size());
            assertThat(period.get("cost_micros").longValue())
                    .isEqualTo(
                            costs.values().stream().mapToLong(Long::longValue).sum());
        }
    }

    private void aDeadLetterThatIsTooLargeStopsTheTaskUntilItFits() throws Exception {
        Map<String, String> sink =
                JSON.readValue(worker("GET", "clicks/config", "").body(), new TypeReference<>() {});
        sink.put("name", "large");
        sink.put("topics", "large");
        sink.put("producer.override.max.request.size", "5000");
        topics.create("large");
        topics.send("large", "bad large", "x".repeat(10_000));
        configure(sink, 200);
        eventually()
                .untilAsserted(
                        () -> assertThat(worker("GET", "large/status", "").body())
                                .contains("FAILED", "at offset 0", "could not be written to the dead-letter topic"));
        assertThat(topics.committed("large")).isZero();

        sink.remove("producer.override.max.request.size");
        configure(sink, 200);
        awaitAllCommitted("large");
        assertThat(topics.read("dead")).map(ConsumerRecord::key).contains("bad large");
    }

    private void awaitProgress() {
        long size = topics.size("clicks");
        eventually().until(() -> topics.committed("clicks") > size + 1000);
    }

    private void awaitAllCommitted(String topic) {
        topics.flush();
        long size = topics.size(topic);
        eventually().until(() -> topics.committed(topic) == size);
    }

    private Map<String, String> sink(String topic, String role) throws Exception {
        Map<String, String> sink = Manual.connector();
        sink.keySet().removeIf(name -> name.matches("(errors|clickledger)\\..*|.*max.poll.records"));
        sink.put("topics", topic);
        sink.put("tasks.max", "2");
        sink.put("clickledger.urls", String.join(",", stack.nodeUrls()));
        sink.put("clickledger.token", stack.tokenFor(role));
        sink.put("clickledger.timeout.ms", "1000");
        return sink;
    }

    private static void addDeadLetterTopic(Map<String, String> sink) {
        sink.put("errors.tolerance", "all");
        sink.put("errors.deadletterqueue.topic.name", "dead");
        sink.put("errors.deadletterqueue.context.headers.enable", "true");
    }

    /** A worker answers 404 while it starts, and 409 or 500 while it rebalances. */
    private String configure(Map<String, String> sink, int status) {
        HttpResponse<String> answer = eventually()
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(
                        () -> worker("PUT", sink.get("topics") + "/config", JSON.writeValueAsString(sink)),
                        it -> it.statusCode() <= 400);
        assertThat(answer.statusCode() / 100).as(answer.body()).isEqualTo(status / 100);
        return answer.body();
    }

    private HttpResponse<String> worker(String method, String path, String body) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(stack.workerUrl() + "/connectors/" + path))
                        .timeout(Duration.ofMinutes(2))
                        .header("Content-Type", "application/json")
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static String click(String id, Instant time, long costMicros) {
        return """
                {"id": "%s", "ad": {"owner": 17, "id": %d},
                 "at": "%s", "price": %d, "browser": "any"}
                """.formatted(id, 2 + costMicros % 5, time, costMicros);
    }

    private static String verdict(int click, String action, String note) {
        return """
                {"schema": {"type": "struct", "fields": [
                   {"field": "verdict_id", "type": "string"}, {"field": "click", "type": "string"},
                   {"field": "action", "type": "string"}, {"field": "%3$s", "type": "int32"},
                   {"field": "event_time", "type": "int64", "name": "org.apache.kafka.connect.data.Timestamp"}]},
                 "payload": {"verdict_id": "v%1$d", "click": "c%1$d", "action": "%2$s", "%3$s": 50, "event_time": %4$d}}
                """.formatted(click, action, note, NOW.minusSeconds(click).toEpochMilli());
    }
}
