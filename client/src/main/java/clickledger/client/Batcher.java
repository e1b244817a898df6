package clickledger.client;

import clickledger.client.Outcome.Status;
import clickledger.client.http.Callbacks;
import clickledger.client.http.Nodes;
import java.time.Duration;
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
 * a time, whichever node it is for, and later ones wait for its outcome.
 */
final class Batcher {
    private static final Outcome HELD_BACK = new Outcome(
            Status.RETRY, "unavailable", "not sent, since an earlier item with this click id is unconfirmed");

    private final Nodes nodes;
    private final SendBuffer buffer;
    private final boolean strictOrder;
    private final Function<Batch, CompletableFuture<BatchResult>> deliver;

    // Guarded by this.
    private final OpenBatches<Item> open;

    /** By click id, for as long as a batch has that id. */
    private final Map<String, Turn> turns = new HashMap<>();

    /** Only with a strict order. */
    private final Set<String> givenUp = new HashSet<>();

    private boolean timerIsSet;

    private record Item(Turn turn, SendBuffer.Room room, CompletableFuture<Outcome> outcome) {}

    private record Waiting(Item item, byte[] bytes) {}

    private static final class Turn {
        final String clickId;
        OpenBatches.@Nullable Open<Item> batch;

        @Nullable
        CompletableFuture<Outcome> latest;

        int itemsInBatch;
        boolean unconfirmed;

        /** Null if none wait, as for nearly every id. */
        @Nullable
        Deque<Waiting> behind;

        Turn(String clickId) {
            this.clickId = clickId;
        }
    }

    Batcher(
            Nodes nodes,
            SendBuffer buffer,
            Batch.Kind kind,
            ClientOptions options,
            Function<Batch, CompletableFuture<BatchResult>> deliver) {
        this.nodes = nodes;
        this.buffer = buffer;
        open = new OpenBatches<>(nodes::routes, kind, options.batchItems().applyAsInt(kind), options.linger.toNanos());
        strictOrder = options.strictOrder;
        this.deliver = deliver;
    }

    /** Blocks while the buffer is full. */
    CompletableFuture<Outcome> add(String clickId, byte[] bytes) {
        if (bytes.length >= Batch.MAX_BYTES) {
            throw new IllegalArgumentException("an item must be shorter than 16 MiB");
        }
        SendBuffer.Room room = buffer.reserve(HeldRows.jsonBytes(bytes, 0, bytes.length) + 1);
        Item item;
        List<OpenBatches.Closed<Item>> closed;
        synchronized (this) {
            if (givenUp.contains(clickId)) {
                buffer.release(room);
                return CompletableFuture.completedFuture(HELD_BACK);
            }
            Turn turn = turns.computeIfAbsent(clickId, Turn::new);
            item = new Item(turn, room, new CompletableFuture<>());
            turn.latest = item.outcome;
            if (turn.behind == null && !gather(item, bytes)) {
                turn.behind = new ArrayDeque<>(1);
            }
            if (turn.behind != null) {
                turn.behind.add(new Waiting(item, bytes));
            }
            // A flush may have passed here since the room was taken.
            closed = takeClosed(room.isAwaited());
        }
        send(closed);
        return item.outcome;
    }

    /** Adds the outcomes of the items here that have a click id of that batch. */
    synchronized void addNamedBy(Batch other, List<CompletableFuture<?>> outcomes) {
        for (int position = 0; position < other.size() && !turns.isEmpty(); position++) {
            Turn turn = turns.get(other.clickIdAt(position));
            if (turn != null && turn.latest != null) {
                outcomes.add(turn.latest);
            }
        }
    }

    void sendAll() {
        List<OpenBatches.Closed<Item>> closed;
        synchronized (this) {
            closed = takeClosed(true);
        }
        send(closed);
    }

    /** Puts an item into an open batch, unless another batch has its id's turn. */
    private boolean gather(Item item, byte[] bytes) {
        Turn turn = item.turn;
        if (turn.batch == null) {
            turn.batch = open.addItem(bytes, 0, bytes.length, item, System::nanoTime);
        } else if (!open.addTo(turn.batch, bytes, item)) {
            return false;
        }
        turn.itemsInBatch++;
        return true;
    }

    /** Also sees to it that those which stay open close in time. */
    private List<OpenBatches.Closed<Item>> takeClosed(boolean all) {
        if (all) {
            open.closeAll();
        }
        long waitNs = timerIsSet ? Long.MAX_VALUE : open.untilLingeredNs(System.nanoTime());
        if (waitNs != Long.MAX_VALUE) {
            try {
                nodes.schedule(this::sendLingered, Duration.ofNanos(waitNs));
                timerIsSet = true;
            } catch (RejectedExecutionException closed) {
                open.closeAll();
            }
        }
        return open.takeClosed();
    }

    private void sendLingered() {
        List<OpenBatches.Closed<Item>> closed;
        synchronized (this) {
            timerIsSet = false;
            open.closeLingered(System.nanoTime());
            closed = takeClosed(false);
        }
        send(closed);
    }

    private void send(List<OpenBatches.Closed<Item>> closed) {
        for (OpenBatches.Closed<Item> each : closed) {
            Callbacks.whenDone(deliver.apply(each.batch()), (result, failure) -> settle(each.tags(), result, failure));
        }
    }

    private void settle(List<Item> items, @Nullable BatchResult result, @Nullable Throwable failure) {
        List<Item> heldBack = new ArrayList<>();
        List<OpenBatches.Closed<Item>> closed = passTurns(items, result, heldBack);
        List<SendBuffer.Room> rooms = new ArrayList<>(items.size());
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            if (result == null) {
                item.outcome.completeExceptionally(failure);
            } else {
                item.outcome.complete(result.outcomes().get(i));
            }
            rooms.add(item.room);
        }
        for (Item item : heldBack) {
            item.outcome.complete(HELD_BACK);
            rooms.add(item.room);
        }
        // Only now, so that a flush never returns ahead of an outcome.
        buffer.release(rooms);
        send(closed);
    }

    /** Gathers what waited for a batch that has ended. Items that would overtake an unconfirmed one go to {@code heldBack}. */
    private synchronized List<OpenBatches.Closed<Item>> passTurns(
            List<Item> items, @Nullable BatchResult result, List<Item> heldBack) {
        boolean awaited = false;
        for (int i = 0; i < items.size(); i++) {
            Turn turn = items.get(i).turn;
            turn.unconfirmed |= result == null || result.outcomes().get(i).status() == Status.RETRY;
            if (--turn.itemsInBatch > 0) {
                continue;
            }
            Deque<Waiting> behind = turn.behind;
            if (behind != null && !turn.unconfirmed) {
                awaited |= behind.getFirst().item.room.isAwaited();
                turn.batch = null;
                while (!behind.isEmpty() && gather(behind.getFirst().item, behind.getFirst().bytes)) {
                    behind.removeFirst();
                }
                turn.behind = behind.isEmpty() ? null : behind;
                continue;
            }
            turns.remove(turn.clickId);
            if (behind != null) {
                behind.forEach(waiting -> heldBack.add(waiting.item));
            }
            if (turn.unconfirmed && strictOrder) {
                givenUp.add(turn.clickId);
            }
        }
        return takeClosed(awaited);
    }
}
