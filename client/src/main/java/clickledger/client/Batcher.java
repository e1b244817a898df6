package clickledger.client;

import clickledger.client.http.Callbacks;
import clickledger.client.http.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;

/** Gathers single items into batches, and hands each item its own outcome. */
final class Batcher {
    private final Nodes nodes;
    private final Batch.Builder builder;
    private final int batchItems;
    private final long lingerMs;
    private final Function<Batch, CompletableFuture<BatchResult>> deliver;
    private List<CompletableFuture<Outcome>> waiting = new ArrayList<>();
    private long batchNumber;

    Batcher(
            Nodes nodes,
            Batch.Kind kind,
            ClientOptions options,
            Function<Batch, CompletableFuture<BatchResult>> deliver) {
        this.nodes = nodes;
        this.builder = new Batch.Builder(kind);
        this.batchItems = options.batchItems;
        this.lingerMs = options.linger.toMillis();
        this.deliver = deliver;
    }

    synchronized CompletableFuture<Outcome> add(byte[] json) {
        if (!builder.hasRoomFor(json.length)) {
            send();
        }
        builder.addJson(json, 0, json.length);
        CompletableFuture<Outcome> outcome = new CompletableFuture<>();
        waiting.add(outcome);
        if (waiting.size() == batchItems) {
            send();
        } else if (waiting.size() == 1) {
            long number = batchNumber;
            try {
                nodes.schedule(() -> sendIfStillOpen(number), lingerMs);
            } catch (RejectedExecutionException closed) {
                send();
            }
        }
        return outcome;
    }

    private synchronized void sendIfStillOpen(long number) {
        if (number == batchNumber) {
            send();
        }
    }

    synchronized void send() {
        if (waiting.isEmpty()) {
            return;
        }
        List<CompletableFuture<Outcome>> items = waiting;
        waiting = new ArrayList<>();
        batchNumber++;
        Callbacks.whenDone(deliver.apply(builder.build()), (result, failure) -> {
            for (int i = 0; i < items.size(); i++) {
                if (result == null) {
                    items.get(i).completeExceptionally(failure);
                } else {
                    items.get(i).complete(result.outcomes().get(i));
                }
            }
        });
    }
}
