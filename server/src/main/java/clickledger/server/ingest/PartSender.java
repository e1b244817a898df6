package clickledger.server.ingest;

import clickledger.core.replica.Refusal;
import clickledger.server.ingest.ParsedBatch.Routed;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request's items in order on their way to the shards, so that an id's first copy wins. Messages overtake each
 * other, so a shard's further part leaves only once all of the one before has its final answer. Otherwise it is refused.
 *
 * @param timeoutMs for all parts together
 * @param sendFirst takes each shard's first part. Every part must be told in the end what became of it
 * @param sendFurther takes any other, with the time that is left
 */
record PartSender<P extends ItemGroup>(
        long timeoutMs, Consumer<List<Routed<P>>> sendFirst, ObjLongConsumer<Routed<P>> sendFurther) {

    /** For parts that share no message with those of other requests. */
    PartSender(long timeoutMs, ObjLongConsumer<Routed<P>> send) {
        this(timeoutMs, first -> first.forEach(routed -> send.accept(routed, timeoutMs)), send);
    }

    Results send(ParsedBatch<P> batch) {
        Results results = new Results(batch.parts(), batch.invalid());
        List<Routed<P>> first = new ArrayList<>(batch.parts().size());
        for (Routed<P> routed : batch.parts()) {
            routed.part().reportTo(results);
            if (routed.before() == null) {
                first.add(routed);
            } else {
                long startNs = System.nanoTime();
                routed.before().followWith(refusal -> follow(routed, refusal, startNs));
            }
        }
        sendFirst.accept(first);
        return results;
    }

    private void follow(Routed<P> routed, @Nullable Refusal ofEarlier, long startNs) {
        long leftMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
        if (ofEarlier == null && leftMs > 0) {
            sendFurther.accept(routed, leftMs);
        } else if (ofEarlier != null && ofEarlier.code() == Refusal.Code.OVERLOADED) {
            routed.part().refused(ofEarlier);
        } else {
            routed.part()
                    .refused(new Refusal(
                            Refusal.Code.UNAVAILABLE, "its shard did not confirm the request's earlier items in time"));
        }
    }
}
