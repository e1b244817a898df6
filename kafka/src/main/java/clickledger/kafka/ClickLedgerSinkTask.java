package clickledger.kafka;

import clickledger.client.Batch;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.kafka.Rejections.Rejection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;

/** Sends one batch at a time, which keeps a partition's order. A record is settled once it is confirmed or a dead letter. */
@SuppressWarnings("NullAway.Init") // Connect calls start first.
public final class ClickLedgerSinkTask extends SinkTask {
    private static final long RETRY_PAUSE_MS = 500;

    private final Map<TopicPartition, OffsetAndMetadata> settled = new HashMap<>();
    private final Set<Position> awaitingRetry = new HashSet<>();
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

    @Override
    public void put(Collection<SinkRecord> records) {
        requireRetried(records);
        try {
            settle(records);
        } catch (RetriableException e) {
            records.stream().map(Position::of).forEach(awaitingRetry::add);
            throw e;
        }
        records.stream()
                .map(Position::of)
                .forEach(at -> settled.put(at.partition, new OffsetAndMetadata(at.offset + 1)));
    }

    /**
     * Connect drops a revoked partition's waiting records by their topic after the transforms. So it may drop those of a
     * partition that stays, and the next commit would pass them.
     */
    private void requireRetried(Collection<SinkRecord> records) {
        if (awaitingRetry.isEmpty() || records.isEmpty()) {
            return;
        }
        records.stream().map(Position::of).forEach(awaitingRetry::remove);
        if (!awaitingRetry.isEmpty()) {
            throw new ConnectException("Connect dropped unconfirmed records in a rebalance; restart the task to read"
                    + " them again, and remove any transform that changes a record's topic or partition");
        }
    }

    private void settle(Collection<SinkRecord> records) {
        Batch.Builder batch = new Batch.Builder(kind);
        List<SinkRecord> inBatch = new ArrayList<>();
        List<Rejection> rejected = new ArrayList<>();
        for (SinkRecord record : records) {
            try {
                byte[] item = mapping.toItem(record.value());
                if (!batch.hasRoomFor(item.length)) {
                    rejected.addAll(send(batch.build(), inBatch));
                    inBatch.clear();
                }
                batch.addJson(item, 0, item.length);
                inBatch.add(record);
            } catch (RejectedException why) {
                rejected.add(new Rejection(record, why));
            }
        }
        rejected.addAll(send(batch.build(), inBatch));
        // Only now, or each try during an outage would write the same dead letters again.
        rejections.keep(rejected);
    }

    /** Returns the rejected records, once all others are confirmed. */
    private List<Rejection> send(Batch batch, List<SinkRecord> records) {
        List<Outcome> outcomes;
        try {
            outcomes = client.send(batch).join().outcomes();
        } catch (CompletionException e) {
            throw new ConnectException("the cluster refused the request; " + e.getMessage(), e);
        }
        List<Rejection> rejected = new ArrayList<>();
        for (int i = 0; i < records.size(); i++) {
            Outcome outcome = outcomes.get(i);
            if (outcome.status() == Outcome.Status.REJECTED) {
                var why = new RejectedException(String.valueOf(outcome.code()), String.valueOf(outcome.detail()));
                rejected.add(new Rejection(records.get(i), why));
            } else if (!outcome.confirmed()) {
                context.timeout(RETRY_PAUSE_MS);
                throw new RetriableException("records are not confirmed, and will be sent again; " + outcome.code()
                        + ": " + outcome.detail());
            }
        }
        return rejected;
    }

    /** Connect's own offsets won't do: after a rebalance during a retry, they are past records that were never confirmed. */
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
        awaitingRetry.removeIf(position -> partitions.contains(position.partition));
    }

    @Override
    public void stop() {
        // Connect also stops a task that failed to start.
        if (client != null) {
            client.close();
        }
    }
}
