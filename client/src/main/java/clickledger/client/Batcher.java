package clickledger.client;

import clickledger.client.Outcome.Status;
import clickledger.client.http.Callbacks;
import clickledger.client.http.Nodes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gathers single items into batches, and hands each item its own outcome.
 *
 * <p>Batches overtake each other, and the first copy of a click wins. So the items of one click id are in one batch at
 * a time, and later ones wait for its outcome.
 */
final class Batcher {
    private static final Outcome HELD_BACK = new Outcome(
            Status.RETRY, "unavailable", "not sent, since an earlier item with this click id is unconfirmed");

    private final Nodes nodes;
    private final Batch.Builder builder;
    private final int batchItems;
    private final long lingerMs;
    private final boolean strictOrder;
    private final Function<Batch, CompletableFuture<BatchResult>> deliver;

    /** By click id, for as long as a batch has that id. */
    private final Map<String, Turn> turns = new HashMap<>();

    /** Only with a strict order. */
    private final Set<String> givenUp = new HashSet<>();

    private List<Item> gathered = new ArrayList<>();
    private long batchNumber;

    private record Item(String clickId, CompletableFuture<Outcome> outcome) {}

    private record Waiting(Item item, byte[] json) {}

    private record Turn(long batchNumber, Deque<Waiting> behind) {}

    Batcher(
            Nodes nodes,
            Batch.Kind kind,
            ClientOptions options,
            Function<Batch, CompletableFuture<BatchResult>> deliver) {
        this.nodes = nodes;
        this.builder = new Batch.Builder(kind);
        this.batchItems = options.batchItems;
        this.lingerMs = options.linger.toMillis();
        this.strictOrder = options.strictOrder;
        this.deliver = deliver;
    }

    synchronized CompletableFuture<Outcome> add(String clickId, byte[] json) {
        if (json.length >= Batch.MAX_BYTES) {
            throw new IllegalArgumentException("an item must be shorter than 16 MiB");
        }
        makeRoomFor(json);
        if (givenUp.contains(clickId)) {
            return CompletableFuture.completedFuture(HELD_BACK);
        }
        Item item = new Item(clickId, new CompletableFuture<>());
        Turn turn = turns.computeIfAbsent(clickId, id -> new Turn(batchNumber, new ArrayDeque<>(0)));
        turn.behind.add(new Waiting(item, json));
        gather(turn);
        return item.outcome;
    }

    private void makeRoomFor(byte[] json) {
        if (!builder.hasRoomFor(json.length)) {
            send();
        }
    }

    /** Moves an id's items into the open batch, if it has that id's turn. */
    private void gather(Turn turn) {
        while (turn.batchNumber == batchNumber && !turn.behind.isEmpty()) {
            if (!builder.hasRoomFor(turn.behind.getFirst().json.length)) {
                send();
                return;
            }
            Waiting next = turn.behind.removeFirst();
            builder.addJson(next.json, 0, next.json.length);
            gathered.add(next.item);
            if (gathered.size() == batchItems) {
                send();
            } else if (gathered.size() == 1) {
                sendAfterLinger();
            }
        }
    }

    private void sendAfterLinger() {
        long number = batchNumber;
        try {
            nodes.schedule(() -> sendIfStillOpen(number), lingerMs);
        } catch (RejectedExecutionException closed) {
            send();
        }
    }

    private synchronized void sendIfStillOpen(long number) {
        if (number == batchNumber) {
            send();
        }
    }

    synchronized void send() {
        if (gathered.isEmpty()) {
            return;
        }
        List<Item> items = gathered;
        gathered = new ArrayList<>();
        long number = batchNumber++;
        Callbacks.whenDone(deliver.apply(builder.build()), (result, failure) -> {
            List<Item> heldBack = passTurns(number, items, result);
            for (int i = 0; i < items.size(); i++) {
                if (result == null) {
                    items.get(i).outcome.completeExceptionally(failure);
                } else {
                    items.get(i).outcome.complete(result.outcomes().get(i));
                }
            }
            heldBack.forEach(item -> item.outcome.complete(HELD_BACK));
        });
    }

    /** Sends what waited for a batch that has ended. Returns those items that would overtake an unconfirmed one. */
    private synchronized List<Item> passTurns(long number, List<Item> items, @Nullable BatchResult result) {
        List<Item> heldBack = new ArrayList<>();
        boolean released = false;
        Set<String> unconfirmed = new HashSet<>();
        for (int i = 0; i < items.size(); i++) {
            if (result == null || result.outcomes().get(i).status() == Status.RETRY) {
                unconfirmed.add(items.get(i).clickId);
            }
        }
        for (Item item : items) {
            String clickId = item.clickId;
            Turn turn = turns.get(clickId);
            if (turn == null || turn.batchNumber != number) {
                continue;
            }
            turns.remove(clickId);
            if (unconfirmed.contains(clickId)) {
                turn.behind.forEach(waiting -> heldBack.add(waiting.item));
                if (strictOrder) {
                    givenUp.add(clickId);
                }
            } else if (!turn.behind.isEmpty()) {
                makeRoomFor(turn.behind.getFirst().json);
                Turn next = new Turn(batchNumber, turn.behind);
                turns.put(clickId, next);
                gather(next);
                released = true;
            }
        }
        if (released) {
            // A flush may be waiting for them.
            send();
        }
        return heldBack;
    }
}
