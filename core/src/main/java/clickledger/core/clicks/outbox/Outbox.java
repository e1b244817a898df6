package clickledger.core.clicks.outbox;

import clickledger.core.io.FileRef;
import clickledger.core.ledger.DeliverBatches;
import clickledger.core.ledger.DeltaBatch;
import clickledger.core.model.Birth;
import clickledger.core.model.ByShard;
import clickledger.core.replica.Done;
import clickledger.core.replica.ReplicaContext;
import clickledger.core.replica.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Keeps a click shard's closed batches until the log says that their ledger shard has them. Every replica keeps them
 * and the leader delivers them. Each ledger shard has its own lane, so one that is away delays no other.
 */
public final class Outbox {
    /** The outbox, for a checkpoint. */
    public record State(ByShard<Lane.State> lanes) {
        public static State empty(List<ShardId> ledgerShards) {
            return after(0, ledgerShards);
        }

        /** Every ledger shard has all batches up to that one. */
        public static State after(long batch, List<ShardId> ledgerShards) {
            return new State(ByShard.of(ledgerShards, _ -> new Lane.State(batch, List.of(), List.of())));
        }

        public ByShard<Long> delivered() {
            return lanes.map(Lane.State::delivered);
        }

        public List<FileRef> files() {
            return lanes.values().stream()
                    .flatMap(lane -> lane.files().stream())
                    .toList();
        }
    }

    private final ReplicaContext context;
    private final List<Lane> lanes = new ArrayList<>();
    private final List<BatchSender> senders = new ArrayList<>();

    private final ClosedBatches closed;

    private long throughMs;
    private long heldUntilMs = Long.MIN_VALUE;

    public Outbox(ReplicaContext context, State state) {
        this.context = context;
        closed = new ClosedBatches(context);
        throughMs = context.spec().createdAtMs();
        for (ShardId ledger : state.lanes().shards(ShardId.Kind.LEDGER)) {
            lanes.add(new Lane(context, ledger.index(), state.lanes().get(ledger)));
            senders.add(new BatchSender(context, ledger, lanes.getLast(), closed));
        }
    }

    /** Is told of every batch as the entry at this index closes it, before any {@link #add} of it. */
    public void note(long index, ClosedBatches.Closed batch) {
        closed.note(index, batch);
    }

    /** Takes a closed batch: one part for each ledger shard. Batches that are {@link #loggedAsDelivered} may be left out. */
    public void add(List<DeltaBatch> parts) {
        DeltaBatch any = parts.getFirst();
        boolean awaited = DeliverBatches.isAwaited(context.spec(), throughMs, any.throughMs());
        throughMs = any.throughMs();
        for (int i = 0; i < lanes.size(); i++) {
            lanes.get(i).add(parts.get(i));
            senders.get(i).noteClosed(any.number());
            if (awaited) {
                senders.get(i).hurry(any.number());
            }
            senders.get(i).wake();
        }
    }

    /** Has the ledger shards hear of a child with the batch that its birth closes. Call it before that closes. */
    public void tell(Birth child) {
        senders.forEach(sender -> sender.tell(child));
    }

    public void lead(boolean leading) {
        senders.forEach(sender -> sender.lead(leading));
    }

    /** How far each ledger shard is known to be, for the leader to log; nothing during a {@link #hold}. */
    public long[] acknowledged() {
        return context.loop().elapsedMs() < heldUntilMs
                ? new long[0]
                : senders.stream().mapToLong(BatchSender::acknowledged).toArray();
    }

    /** Whether to log {@link #acknowledged} before the next tick, since a checkpoint would write what the log doesn't say. */
    public boolean holdsMuchThatIsDelivered() {
        return senders.stream().anyMatch(BatchSender::hasDeliveredMuch);
    }

    public CompletableFuture<Done> hold(HoldBatches hold) {
        return context.readBarrier().thenApply(done -> {
            heldUntilMs = context.loop().elapsedMs() + hold.forMs();
            return done;
        });
    }

    /** Applies what a leader logged of {@link #acknowledged}. */
    public void markDelivered(long[] numbers) {
        for (int i = 0; i < numbers.length; i++) {
            lanes.get(i).markDelivered(numbers[i]);
        }
    }

    /** The last batch that the log says every ledger shard has. */
    public long loggedAsDelivered() {
        long number = Long.MAX_VALUE;
        for (Lane lane : lanes) {
            number = Math.min(number, lane.delivered());
        }
        return number;
    }

    public long bytes() {
        long bytes = 0;
        for (Lane lane : lanes) {
            bytes += lane.bytes();
        }
        return bytes;
    }

    /** The last batch that every ledger shard is known to have. */
    public long deliveredToAll() {
        return senders.stream().mapToLong(BatchSender::acknowledged).min().orElseThrow();
    }

    /** Writes what still waits of the batches up to {@code lastBatch}. One save at a time. */
    public CompletableFuture<State> save(long lastBatch) {
        List<CompletableFuture<Lane.State>> saves =
                lanes.stream().map(lane -> lane.save(lastBatch)).toList();
        return CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> new State(ByShard.inIdOrder(saves).map(CompletableFuture::join)));
    }

    /** Deletes the files that the latest save, now durable, doesn't name. */
    public void deleteObsolete(State saved) {
        Set<String> kept = saved.files().stream().map(FileRef::name).collect(Collectors.toSet());
        for (String name : context.files().listWorkingFiles(SpillFile.PREFIX)) {
            if (!kept.contains(name)) {
                context.files().delete(name);
            }
        }
    }
}
