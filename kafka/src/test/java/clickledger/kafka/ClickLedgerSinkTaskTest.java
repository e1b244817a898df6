package clickledger.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import clickledger.blocks.PackedBody;
import clickledger.client.Batch;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

/** A task before a stub of a node, which answers each click as its id says. */
class ClickLedgerSinkTaskTest {
    private static final JsonMapper JSON = new JsonMapper();
    private static final TopicPartition PARTITION = new TopicPartition("clicks", 3);

    private final ClickLedgerSinkTask task = new ClickLedgerSinkTask();
    private final Map<String, String> settings = new HashMap<>();
    private final List<String> deadLetters = new ArrayList<>();
    private final List<Object> rewinds = new ArrayList<>();
    private final List<String> received = new CopyOnWriteArrayList<>();
    private boolean brokerRefuses;
    private int writesThatEndAtOnce;
    private HttpServer node;
    private volatile boolean shardIsDown = true;
    private long nextOffset;

    /** Ends when the task waits for it. */
    private final class WriteUnderWay extends CompletableFuture<Void> {
        @Override
        public Void get() throws ExecutionException {
            if (brokerRefuses) {
                throw new ExecutionException(new IOException());
            }
            return null;
        }
    }

    @BeforeEach
    void prepare() throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/v1/", this::answer);
        node.start();
        settings.putAll(Manual.connector());
        settings.remove("clickledger.ca.file");
        settings.remove("clickledger.fields");
        settings.put("clickledger.urls", "http://127.0.0.1:" + node.getAddress().getPort());
        settings.put("clickledger.token", "secret");
        ErrantRecordReporter reporter = (record, why) -> {
            deadLetters.add(record.kafkaOffset() + " " + why.getMessage());
            return writesThatEndAtOnce-- > 0 ? CompletableFuture.completedFuture(null) : new WriteUnderWay();
        };
        task.initialize((SinkTaskContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SinkTaskContext.class}, (_, method, arguments) -> {
                    if (method.getName().equals("offset")) {
                        rewinds.add(arguments[0]);
                    }
                    return method.getName().equals("errantRecordReporter") ? reporter : null;
                }));
    }

    @AfterEach
    void stop() {
        task.stop();
        node.stop(0);
    }

    @Test
    void anUnconfirmedRecordHoldsBackItsOffsetAndIsAllThatIsSentAgain() {
        settings.put("clickledger.timeout.ms", "1000");
        task.start(settings);
        task.put(records("good"));
        List<SinkRecord> records = records("down", "too_old", "fine");

        task.put(records);
        task.put(List.of());
        task.put(records.subList(0, 2));
        assertThat(committable()).containsExactly(1L);
        assertThat(rewinds).containsExactly(Map.of(PARTITION, 1L), Map.of(PARTITION, 1L));

        shardIsDown = false;
        task.put(records);
        assertThat(committable()).containsExactly(4L);
        assertThat(deadLetters).containsExactly("2 too_old: why");
        assertThat(received).filteredOn(line -> !line.contains("down")).hasSize(3);
    }

    @Test
    void theRightRecordsAreDeadLettersAcrossBatches() {
        task.start(settings);
        List<SinkRecord> records = new ArrayList<>(List.of(record(null)));
        String[] ids = new String[Batch.MAX_ITEMS + 2];
        Arrays.fill(ids, "good");
        ids[1] = "too_old";
        ids[Batch.MAX_ITEMS] = "too_old";
        records.addAll(records(ids));

        task.put(records);

        assertThat(deadLetters)
                .containsExactly(
                        "0 invalid: the record has no value",
                        "2 too_old: why",
                        (Batch.MAX_ITEMS + 1) + " too_old: why");
        assertThat(committable()).containsExactly(nextOffset);
    }

    @Test
    void offsetsAreThoseFromBeforeATransformAndGoWithTheirPartition() {
        task.start(settings);
        SinkRecord record = records("good").getFirst();
        task.put(List.of(record.newRecord("routed", 0, null, null, null, record.value(), null)));
        assertThat(committable()).containsExactly(1L);

        task.close(List.of(PARTITION));
        assertThat(committable()).isEmpty();
    }

    @Test
    void aRejectionStopsATaskWithNoDeadLetterTopic() {
        settings.remove("errors.tolerance");
        settings.remove("errors.deadletterqueue.topic.name");
        assertStops("clicks-3 at offset 1 (too_old: why)");
    }

    @Test
    void aFailedDeadLetterStopsTheTask() {
        brokerRefuses = true;
        assertStops("could not be written to the dead-letter topic");
    }

    @Test
    void aDeadLetterThatTheProducerRefusesAtOnceStopsTheTask() {
        writesThatEndAtOnce = Integer.MAX_VALUE;
        assertStops("clicks-3 at offset 1 (too_old: why) could not be written to the dead-letter topic");
    }

    @Test
    void aDeadLetterWhoseOutcomeIsHiddenIsWrittenAgain() {
        writesThatEndAtOnce = 1;
        task.start(settings);
        task.put(records("too_old"));
        assertThat(deadLetters).containsExactly("0 too_old: why", "0 too_old: why");
        assertThat(committable()).containsExactly(1L);
    }

    @Test
    void onlyThePartitionThatWaitsIsReadAgainWhateverATransformCallsIt() {
        settings.put("clickledger.timeout.ms", "1000");
        task.start(settings);
        task.put(records("good"));
        SinkRecord down = records("down").getFirst();
        TopicPartition other = new TopicPartition("clicks", 4);

        task.put(List.of(
                down.newRecord("routed", 0, null, null, null, down.value(), null),
                new SinkRecord("clicks", 4, null, null, null, Map.of("click_id", "good"), 7)));

        assertThat(rewinds).containsExactly(Map.of(PARTITION, 1L));
        assertThat(task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(2), other, new OffsetAndMetadata(8))))
                .isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(1), other, new OffsetAndMetadata(8)));
    }

    /** The cluster time passes a backlog that is silent for a minute, so the timeouts of such turns must not add up. */
    @Test
    void aPartitionThatWaitsForTheClusterTimeGivesUpItsTurnAfterOneTry() {
        task.start(settings);

        task.put(records("good", "early"));

        assertThat(received).hasSize(2);
        assertThat(rewinds).containsExactly(Map.of(PARTITION, 1L));
        assertThat(committable()).containsExactly(1L);
    }

    @Test
    void aRevokedPartitionsRecordsNeedNotComeAgainAndLeaveNoOffset() {
        failToConfirmARecord();
        task.close(List.of(PARTITION));
        task.put(List.of(record(null)));
        task.open(List.of(PARTITION));
        assertThat(committable()).isEmpty();
    }

    private void failToConfirmARecord() {
        settings.put("clickledger.timeout.ms", "100");
        task.start(settings);
        task.put(records("down"));
        assertThat(rewinds).hasSize(1);
    }

    @Test
    void aWrongTokenStopsTheTaskAndRejectsNothing() {
        settings.put("clickledger.token", "wrong");
        assertStops("HTTP 401");
        assertThat(deadLetters).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            clickledger.urls | 127.0.0.1 | not an http:// or https:// URL
            clickledger.urls | '' | at least one
            clickledger.token | a secret | printable ASCII
            clickledger.kind | voids | clicks, verdicts
            clickledger.fields | id=click_id | is not FIELD=NAME
            clickledger.fields | click_id | is not FIELD=NAME
            clickledger.fields | ad_id=a,ad_id=b | given twice
            consumer.override.isolation.level | | aborted transactions
            consumer.override.isolation.level | read_uncommitted | aborted transactions
            consumer.override.enable.auto.commit | TRUE | before they are confirmed
            consumer.override.enable.auto.commit | | before they are confirmed
            consumer.override.auto.offset.reset | latest | could skip records
            consumer.override.auto.offset.reset | | could skip records
            producer.override.acks | 1 | before its dead letter is safe
            producer.override.acks | | before its dead letter is safe
            key.converter | | a record that fails there is lost
            header.converter | | a record that fails there is lost
            value.converter | org.apache.kafka.connect.json.JsonConverter | a record that fails there is lost
            value.converter | com.example.StringConverter | a record that fails there is lost
            transforms | rename | a record that fails there is lost
            clickledger.ignore | score | it is for verdicts
            clickledger.currency | dollars | a code such as USD
            clickledger.url | x | no such setting
            errors.deadletterqueue.topic.name | ' ' | would drop bad records
            """)
    void aWrongSettingIsNamedAndTheTokenIsNot(String name, String value, String why) {
        settings.put(name, value);
        assertThatThrownBy(() -> task.start(settings))
                .isInstanceOf(ConfigException.class)
                .hasMessageContainingAll(name, why);
        assertThat(new ClickLedgerSink().validate(settings).configValues().toString())
                .contains(why)
                .doesNotContain("secret");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            '', '', '', false
            JsonConverter, '', '', false
            '', replace.null.with.default=false, '', false
            AvroConverter, replace.null.with.default=false, '', false
            JsonConverter, replace.null.with.default=false, 'keeps, replaces', false
            JsonConverter, replace.null.with.default=false, keeps, true
            JsonConverter, replace.null.with.default=false, 'keeps, routes', true
            JsonConverter, replace.null.with.default=false, 'keeps, flattens', false
            JsonConverter, replace.null.with.default=false, unknown, false
            org.apache.kafka.connect.json.JsonConverter, replace.null.with.default=false, '', true
            AvroConverter, ignore.default.for.nullables=true, '', true
            """)
    void aDefaultCostIsBilledOnlyIfItCannotHaveBeenANull(
            String converter, String option, String transforms, boolean isBilled) {
        settings.put("clickledger.allow.skipped.records", "true");
        settings.put("clickledger.fields", "cost_micros=/bids/0/cost");
        settings.put("value.converter", converter);
        settings.put("value.converter." + option.replaceFirst("=.*", ""), option.replaceFirst(".*=", ""));
        settings.put("transforms", transforms);
        Map.of(
                        "keeps", "ReplaceField$Value",
                        "replaces", "ReplaceField$Value",
                        "routes", "RegexRouter",
                        "flattens", "Flatten$Value",
                        "unknown", "Unknown")
                .forEach((name, type) ->
                        settings.put("transforms." + name + ".type", "org.apache.kafka.connect.transforms." + type));
        for (String name : List.of("keeps", "flattens", "unknown")) {
            settings.put("transforms." + name + ".replace.null.with.default", "false");
        }
        Schema bid = SchemaBuilder.struct()
                .field(
                        "cost",
                        SchemaBuilder.int64().optional().defaultValue(990_000L).build())
                .build();
        task.start(settings);

        task.put(Stream.of(990_000L, 250_000L)
                .map(cost -> record(Map.of("bids", List.of(new Struct(bid).put("cost", cost)))))
                .toList());

        assertThat(deadLetters)
                .hasSize(isBilled ? 0 : 1)
                .allMatch(letter -> letter.startsWith("0 invalid: cost_micros is its schema's default"));
    }

    @Test
    void anyConverterOrTransformIsTakenWhereItsFailureStopsTheTask() {
        settings.remove("errors.tolerance");
        settings.put("value.converter", "AvroConverter");
        settings.put("transforms", "rename");
        task.start(settings);
        task.put(records("good"));
        assertThat(committable()).containsExactly(1L);
    }

    /** A repeat is answered as {@code repeated} is, so a crash or a lost answer must not hide the void. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            pending, void, , 1500, true
            pending, void, , 11, true
            pending, void, , , true
            repeated, void, , 1500, true
            pending, void, , 0, false
            pending, void, 1, 1500, false
            pending, retract, , 1500, false
            found, void, , 1500, false
            """)
    void aLateVoidWithNoTimeThatFindsNoClickIsADeadLetter(
            String id, String action, Long eventTime, Long lagMinutes, boolean isDead) {
        settings.put("clickledger.kind", "verdicts");
        settings.put("clickledger.fields", "event_time=at");
        Map<String, Object> verdict = new HashMap<>(Map.of("verdict_id", "v", "click_id", id, "action", action));
        verdict.put("at", eventTime);
        Long writtenMs = lagMinutes == null ? null : System.currentTimeMillis() - lagMinutes * 60_000;
        task.start(settings);

        task.put(List.of(record(null).newRecord("clicks", 3, null, null, null, verdict, writtenMs)));

        assertThat(deadLetters).hasSize(isDead ? 1 : 0).allMatch(letter -> letter.startsWith("0 unmatched: "));
        assertThat(committable()).containsExactly(1L);
    }

    /** Connect would create it with the broker's 7 days, and a dead letter keeps its record's timestamp. */
    @Test
    void theManualsDeadLetterTopicNeverExpires() throws IOException {
        String topic = settings.get("errors.deadletterqueue.topic.name");
        assertThat(Manual.find("(?s)--create --topic " + topic + " (.*?)```"))
                .contains("retention.ms=-1", "retention.bytes=-1", "cleanup.policy=delete");
    }

    private void assertStops(String why) {
        task.start(settings);
        assertThatThrownBy(() -> task.put(records("good", "too_old")))
                .isExactlyInstanceOf(ConnectException.class)
                .hasMessageContaining(why);
        assertThat(committable()).isEmpty();
    }

    private List<Long> committable() {
        return task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(nextOffset))).values().stream()
                .map(OffsetAndMetadata::offset)
                .toList();
    }

    private List<SinkRecord> records(String... ids) {
        return Stream.of(ids).map(id -> record(Map.of("click_id", id))).toList();
    }

    private SinkRecord record(Object value) {
        return new SinkRecord(PARTITION.topic(), PARTITION.partition(), null, null, null, value, nextOffset++);
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] sent = exchange.getRequestBody().readAllBytes();
            boolean isPacked =
                    PackedBody.MEDIA_TYPE.equals(exchange.getRequestHeaders().getFirst("Content-Type"));
            List<String> lines = (isPacked
                            ? new PackedBody(sent, sent.length, Batch.MAX_ITEMS).toString()
                            : new String(sent, UTF_8))
                    .lines()
                    .toList();
            if (!exchange.getRequestHeaders().getFirst("Authorization").equals("Bearer secret")) {
                exchange.sendResponseHeaders(401, -1);
                return;
            }
            received.addAll(lines);
            List<Map<String, Object>> results = new ArrayList<>();
            for (int i = 0; i < lines.size(); i++) {
                if (lines.get(i).contains("too_old")) {
                    results.add(Map.of("index", i, "status", "rejected", "code", "too_old", "detail", "why"));
                } else if (lines.get(i).contains("down") && shardIsDown) {
                    results.add(Map.of("index", i, "status", "retry", "code", "unavailable"));
                } else if (lines.get(i).contains("early")) {
                    String why = "an event_time is over 5 min ahead of the cluster time";
                    results.add(Map.of("index", i, "status", "retry", "code", "unavailable", "detail", why));
                } else if (lines.get(i).contains("pending")) {
                    results.add(Map.of("index", i, "status", "pending"));
                } else if (lines.get(i).contains("repeated")) {
                    results.add(Map.of("index", i, "status", "duplicate", "code", "unmatched"));
                }
            }
            byte[] body = JSON.writeValueAsBytes(Map.of("accepted", lines.size() - results.size(), "results", results));
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
