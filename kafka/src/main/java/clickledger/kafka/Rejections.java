package clickledger.kafka;

import static java.util.stream.Collectors.groupingBy;

import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps rejected records in the dead-letter topic, or stops the task if there is none. */
final class Rejections {
    private static final Logger LOG = LoggerFactory.getLogger(Rejections.class);
    private static final int MAX_WRITES = 10;

    private final @Nullable ErrantRecordReporter deadLetters;

    record Rejection(SinkRecord record, RejectedException why) {
        @Override
        public String toString() {
            return record.originalTopic() + "-" + record.originalKafkaPartition() + " at offset "
                    + record.originalKafkaOffset() + " (" + why.getMessage() + ")";
        }
    }

    Rejections(@Nullable ErrantRecordReporter deadLetters) {
        this.deadLetters = deadLetters;
    }

    /** Returns only once the broker has them all. */
    void keep(List<Rejection> rejections) {
        if (rejections.isEmpty()) {
            return;
        }
        ErrantRecordReporter topic = deadLetters;
        if (topic == null) {
            throw new ConnectException("the record in " + rejections.get(0) + " is rejected; to go on past it,"
                    + " set errors.tolerance=all and errors.deadletterqueue.topic.name");
        }
        rejections.stream().collect(groupingBy(rejection -> rejection.why.code)).forEach(Rejections::log);
        List<Future<Void>> writes =
                rejections.stream().map(rejection -> write(topic, rejection)).toList();
        // Connect waits for these too, but if one fails, it commits the offset as it stops the task.
        writes.forEach(Rejections::await);
    }

    /**
     * Connect reports a write that has already ended as a success, even if the producer refused it. So only one that is
     * still under way can be believed. A good write seldom ends that soon, and a refused one always does.
     */
    private static Future<Void> write(ErrantRecordReporter topic, Rejection rejection) {
        for (int i = 0; i < MAX_WRITES; i++) {
            Future<Void> write = topic.report(rejection.record, rejection.why);
            if (!write.isDone()) {
                return write;
            }
        }
        throw new ConnectException("the record in " + rejection + " could not be written to the dead-letter topic;"
                + " the worker's log has the cause. Check that the worker may write to that topic, and that"
                + " producer.override.max.request.size is large enough, and restart the task");
    }

    private static void log(String code, List<Rejection> alike) {
        if (code.equals("too_old")) {
            LOG.error(
                    "Records that came too late, and count only if an earlier try was stored: {}. They go to the dead-letter topic. The first is in {}",
                    alike.size(),
                    alike.get(0));
        } else {
            LOG.warn(
                    "Rejected records: {}. They go to the dead-letter topic. The first is in {}",
                    alike.size(),
                    alike.get(0));
        }
    }

    private static void await(Future<Void> write) {
        try {
            write.get();
        } catch (ExecutionException e) {
            throw new ConnectException("a rejected record could not be written to the dead-letter topic", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ConnectException("interrupted while writing to the dead-letter topic", e);
        }
    }
}
