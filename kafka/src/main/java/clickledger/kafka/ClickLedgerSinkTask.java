package clickledger.kafka;

import clickledger.client.Batch;
import clickledger.client.Click;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.kafka.Rejections.Rejection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/** Sends one batch at a time, which keeps a partition's order. A record is settled once it is confirmed or a dead letter. */
@SuppressWarnings("NullAway.Init") // Connect calls start first.
public final class ClickLedgerSinkTask extends SinkTask {
    private static final Logger LOG = LoggerFactory.getLogger(ClickLedgerSinkTask.class);

    /** A fresher void that finds no click has most likely overtaken it, and waits for it. */
    private static final Duration USUAL_LAG = Duration.ofMinutes(10);

    /** Short, since all partitions that wait for the cluster time must have a turn within the minute for which it waits for the others. */
    private static final Duration PAUSE_AFTER_REWIND = Duration.ofMillis(50);

    private static final Duration BETWEEN_ERRORS = Duration.ofSeconds(1);

    private final Map<TopicPartition, OffsetAndMetadata> settled = new HashMap<>();

    /** The offsets of settled records that will be read again, since one before them is not confirmed. */
    private final Map<TopicPartition, NavigableSet<Long>> settledAhead = new HashMap<>();

    private long nextErrorNs = System.nanoTime();
    private Batch.Kind kind;
    private FieldMapping mapping;
    private Rejections rejections;
    private ClickLedgerClient client;

    /** Where a record was read, whatever a transform has made of it. */
    private record Position(TopicPartition partition, long offset) {
        static Position of(SinkRecord record) {
            return new Position(
                    new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
                    record.originalKafkaOffset());
        }
    }

    @Override
    public String version() {
        return ClickLedgerSink.VERSION;
    }

    @Override
    public void start(Map<String, String> given) {
        SinkSettings settings = SinkSettings.of(given);
        kind = settings.kind();
        mapping = settings.mapping();
        rejections = new Rejections(SinkSettings.toleratesErrors(given) ? context.errantRecordReporter() : null);
        client = settings.client().open();
    }

    /**
     * A partition with an unconfirmed record is read again from there, which gives the others their turn. If Connect put
     * the same records again instead, the others' backlogs would grow too old while one waits for a lagging cluster time.
     */
    @Override
    public void put(Collection<SinkRecord> records) {
        Set<Position> unconfirmed =
                settle(records.stream().filter(record -> !isSettled(record)).toList());
        Map<TopicPartition, Long> rewound = new HashMap<>();
        for (SinkRecord record : records) {
            Position at = Position.of(record);
            if (unconfirmed.contains(at)) {
                rewound.putIfAbsent(at.partition, at.offset);
            } else if (rewound.containsKey(at.partition)) {
                settledAhead
                        .computeIfAbsent(at.partition, partition -> new TreeSet<>())
                        .add(at.offset);
            } else {
                settled.put(at.partition, new OffsetAndMetadata(at.offset + 1));
            }
        }
        settledAhead.forEach((partition, offsets) -> {
            OffsetAndMetadata next = settled.get(partition);
            offsets.headSet(next == null ? 0 : next.offset()).clear();
        });
        settledAhead.values().removeIf(Set::isEmpty);
        if (!rewound.isEmpty()) {
            context.offset(rewound);
            LockSupport.parkNanos(PAUSE_AFTER_REWIND.toNanos());
        }
    }

    private boolean isSettled(SinkRecord record) {
        Set<Long> offsets = settledAhead.isEmpty() ? null : settledAhead.get(Position.of(record).partition);
        return offsets != null && offsets.contains(record.originalKafkaOffset());
    }

    /** Returns the records that are neither confirmed nor dead letters. */
    private Set<Position> settle(List<SinkRecord> records) {
        Batch.Builder batch = new Batch.Builder(kind);
        List<SinkRecord> inBatch = new ArrayList<>();
        List<Rejection> rejected = new ArrayList<>();
        Set<Position> unconfirmed = new HashSet<>();
        for (SinkRecord record : records) {
            try {
                ObjectNode fields = mapping.toFields(record.value());
                Click click = kind == Batch.Kind.CLICKS ? PlainClicks.of(fields) : null;
                byte[] json = click == null ? FieldMapping.toJson(fields) : new byte[0];
                if (!batch.hasRoomFor(click == null ? json.length : PlainClicks.MOST_JSON_BYTES)) {
                    send(batch.build(), inBatch, rejected, unconfirmed);
                    inBatch.clear();
                }
                if (click == null) {
                    batch.addJson(json, 0, json.length);
                } else {
                    batch.add(click);
                }
                inBatch.add(record);
            } catch (RejectedException why) {
                rejected.add(new Rejection(record, why));
            }
        }
        send(batch.build(), inBatch, rejected, unconfirmed);
        rejections.keep(rejected);
        return unconfirmed;
    }

    /** Adds each record that is not confirmed to one of the two. No batch overtakes an unconfirmed record. */
    private void send(Batch batch, List<SinkRecord> records, List<Rejection> rejected, Set<Position> unconfirmed) {
        if (!unconfirmed.isEmpty()) {
            records.stream().map(Position::of).forEach(unconfirmed::add);
            return;
        }
        List<Outcome> outcomes;
        try {
            outcomes = client.send(batch).join().outcomes();
        } catch (CompletionException e) {
            throw new ConnectException("the cluster refused the request; " + e.getMessage(), e);
        }
        List<SinkRecord> unmatched = new ArrayList<>();
        for (int i = 0; i < records.size(); i++) {
            Outcome outcome = outcomes.get(i);
            if (outcome.status() == Outcome.Status.REJECTED) {
                var why = new RejectedException(String.valueOf(outcome.code()), String.valueOf(outcome.detail()));
                rejected.add(new Rejection(records.get(i), why));
            } else if (!outcome.confirmed()) {
                if (unconfirmed.isEmpty() && System.nanoTime() - nextErrorNs >= 0) {
                    nextErrorNs = System.nanoTime() + BETWEEN_ERRORS.toNanos();
                    LOG.error(
                            "records are not confirmed, and will be sent again; {}: {}",
                            outcome.code(),
                            outcome.detail());
                }
                unconfirmed.add(Position.of(records.get(i)));
            } else if (outcome.status() == Outcome.Status.PENDING || "unmatched".equals(outcome.code())) {
                unmatched.add(records.get(i));
            }
        }
        tellOfUnmatched(unmatched, rejected);
    }

    /** A void with no time looks back 24 h from its arrival, so lag can put its click out of reach. */
    private void tellOfUnmatched(List<SinkRecord> verdicts, List<Rejection> rejected) {
        long freshFromMs = System.currentTimeMillis() - USUAL_LAG.toMillis();
        List<SinkRecord> waiting = new ArrayList<>();
        for (SinkRecord verdict : verdicts) {
            Long writtenMs = verdict.timestamp();
            if ((writtenMs == null || writtenMs < freshFromMs) && mapping.isVoidWithNoTime(verdict.value())) {
                rejected.add(new Rejection(
                        verdict,
                        new RejectedException(
                                "unmatched",
                                "the void came late, has no event_time, and found no click of the last 24 h. If its"
                                        + " click is older, send it with an event_time and a new verdict_id")));
            } else {
                waiting.add(verdict);
            }
        }
        if (!waiting.isEmpty()) {
            Position first = Position.of(waiting.get(0));
            LOG.warn(
                    "Verdicts that are stored, but have found no click or void yet: {}. The first is in {} at offset {}",
                    waiting.size(),
                    first.partition,
                    first.offset);
        }
    }

    /** Connect's own offsets won't do: until it has rewound, they are past records that were never confirmed. */
    @Override
    public Map<TopicPartition, OffsetAndMetadata> preCommit(Map<TopicPartition, OffsetAndMetadata> consumed) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>(settled);
        offsets.keySet().retainAll(consumed.keySet());
        return offsets;
    }

    /** Records with a changed topic may be settled after their partition has gone. That offset would move the group's back. */
    @Override
    public void open(Collection<TopicPartition> partitions) {
        close(partitions);
    }

    @Override
    public void close(Collection<TopicPartition> partitions) {
        partitions.forEach(settled::remove);
        partitions.forEach(settledAhead::remove);
    }

    @Override
    public void stop() {
        // Connect also stops a task that failed to start.
        if (client != null) {
            client.close();
        }
    }
}
