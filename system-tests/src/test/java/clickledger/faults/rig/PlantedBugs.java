package clickledger.faults.rig;

import static java.util.concurrent.CompletableFuture.completedFuture;

import clickledger.core.clicks.requests.StoreAttempts;
import clickledger.core.clicks.requests.Stored;
import clickledger.core.ledger.CountReads.ReadCounts;
import clickledger.core.replica.Query;
import clickledger.core.replica.Refusal;
import clickledger.core.replica.Replica;
import clickledger.core.replica.Request;
import clickledger.simulation.PlantedBug;
import clickledger.testkit.ForwardingReplica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A replica that breaks every promise now and then, with no fault to provoke it. */
final class PlantedBugs extends ForwardingReplica {
    private final Map<ReadCounts, CompletableFuture<?>> firstAnswers = new HashMap<>();
    private long writes;
    private long reads;

    private PlantedBugs(Replica real) {
        super(real);
    }

    static Replica.Factory in(Replica.Factory sound) {
        Replica.Factory factory = sound;
        for (PlantedBug bug : List.of(
                PlantedBug.DELTAS_COUNT_TWICE, PlantedBug.ENTRIES_ARE_REDATED, PlantedBug.INVOICE_NUMBERS_SKIP)) {
            factory = bug.in(factory);
        }
        Replica.Factory inner = factory;
        return (context, checkpoint) -> new PlantedBugs(inner.open(context, checkpoint));
    }

    /** A user's read is unwrapped, so that the bugs below this one see its kind too. */
    @Override
    public CompletableFuture<?> handle(Request<?> request) {
        return switch (request) {
            case StoreAttempts store -> store(store);
            case Query<?> query -> handle(query.request());
            case ReadCounts read ->
                ++reads % 3 == 0 ? firstAnswers.computeIfAbsent(read, real::handle) : real.handle(read);
            default -> real.handle(request);
        };
    }

    /** Confirms some that it doesn't store, and refuses some that it does. */
    private CompletableFuture<?> store(StoreAttempts store) {
        return switch ((int) (++writes % 20)) {
            case 5 -> completedFuture(new Stored(0, new byte[store.count()]));
            case 15 ->
                real.handle(store).thenRun(() -> {
                    throw new Refusal(Refusal.Code.OVERLOADED, "planted");
                });
            default -> real.handle(store);
        };
    }
}
