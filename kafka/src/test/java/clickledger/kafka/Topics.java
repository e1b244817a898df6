package clickledger.kafka;

import static clickledger.kafka.Stack.eventually;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** What a test does with a broker. A connector has the name of its topic. */
final class Topics implements AutoCloseable {
    private static final int PARTITIONS = 4;

    private final String broker;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;

    Topics(String broker) {
        this.broker = broker;
        admin = Admin.create(Map.of("bootstrap.servers", broker, "default.api.timeout.ms", 180_000));
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", broker, "delivery.timeout.ms", 600_000),
                new StringSerializer(),
                new StringSerializer());
    }

    void create(String... topics) throws ExecutionException, InterruptedException {
        admin.createTopics(Stream.of(topics)
                        .map(name -> new NewTopic(name, PARTITIONS, (short) 1))
                        .toList())
                .all()
                .get();
    }

    void send(String topic, String key, String value) {
        producer.send(new ProducerRecord<>(topic, key, value));
    }

    void flush() {
        producer.flush();
    }

    long size(String topic) {
        try (var consumer = consumer("reader")) {
            return consumer.endOffsets(partitions(topic)).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    /** How many of the topic's records its connector will never read again. */
    long committed(String topic) throws ExecutionException, InterruptedException {
        return admin
                .listConsumerGroupOffsets("connect-" + topic)
                .partitionsToOffsetAndMetadata()
                .get()
                .values()
                .stream()
                .filter(Objects::nonNull)
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    List<ConsumerRecord<String, String>> read(String topic) {
        long size = size(topic);
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (var consumer = consumer("reader")) {
            consumer.assign(partitions(topic));
            eventually().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records.size() >= size;
            });
        }
        return records;
    }

    /** Takes partitions from the connector's tasks, as a new task would, until it is closed. It commits nothing. */
    KafkaConsumer<String, String> joinConnector(String topic) {
        var consumer = consumer("connect-" + topic);
        consumer.subscribe(List.of(topic));
        eventually().until(() -> {
            consumer.poll(Duration.ofMillis(100));
            return !consumer.assignment().isEmpty();
        });
        return consumer;
    }

    private KafkaConsumer<String, String> consumer(String group) {
        return new KafkaConsumer<>(
                Map.ofEntries(
                        Map.entry("bootstrap.servers", broker),
                        Map.entry("group.id", group),
                        Map.entry("enable.auto.commit", false),
                        Map.entry("auto.offset.reset", "earliest"),
                        Map.entry("max.poll.records", 100_000)),
                new StringDeserializer(),
                new StringDeserializer());
    }

    private static List<TopicPartition> partitions(String topic) {
        return IntStream.range(0, PARTITIONS)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
    }
}
