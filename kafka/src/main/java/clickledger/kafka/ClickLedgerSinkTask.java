package clickledger.kafka;

import clickledger.client.Batch;
import clickledger.client.ClickLedgerClient;
import clickledger.client.Outcome;
import clickledger.kafka.Rejections.Rejection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    private Batch.Kind kind;
    private FieldMapping mapping;
    private Rejections rejections;
    private ClickLedgerClient client;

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
        for (SinkRecord record : records) {
            settled.put(
                    new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
                    new OffsetAndMetadata(record.originalKafkaOffset() + 1));
        }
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

    @Override
    public void close(Collection<TopicPartition> partitions) {
        partitions.forEach(settled::remove);
    }

    @Override
    public void stop() {
        // Connect also stops a task that failed to start.
        if (client != null) {
            client.close();
        }
    }
}
