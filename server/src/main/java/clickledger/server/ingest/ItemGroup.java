package clickledger.server.ingest;

import clickledger.core.replica.Futures;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Items of one HTTP request that travel in one message. */
abstract class ItemGroup {
    private final IntArrayList indexes;
    private @Nullable Results outcome;
    private @Nullable Consumer<@Nullable Refusal> sequel;

    ItemGroup(int expectedItems) {
        indexes = new IntArrayList(expectedItems);
    }

    /** Its size, until it is sent. */
    abstract int bytes();

    final int items() {
        return indexes.size();
    }

    final void addIndex(int index) {
        indexes.add(index);
    }

    /** The position in the request of this group's item. */
    final int indexOf(int item) {
        return indexes.getInt(item);
    }

    /** Called before it is sent. */
    final void reportTo(Results results) {
        outcome = results;
    }

    /** Called before it is sent. The sequel is told why an item must be sent again, or null once none must. */
    final void followWith(Consumer<@Nullable Refusal> sequel) {
        this.sequel = sequel;
    }

    /** It is answered or refused when these results come or fail. */
    final void await(CompletableFuture<List<ItemResult>> coming) {
        Futures.whenDone(coming, (results, failure) -> {
            if (failure == null) {
                answered(results);
            } else {
                refused(Refusal.of(failure));
            }
        });
    }

    /** Takes a result for each item that was not simply accepted. */
    final void answered(List<ItemResult> results) {
        Objects.requireNonNull(outcome).report(this, results);
        if (sequel != null) {
            boolean isOpen = results.stream().anyMatch(result -> result.status() == WriteAnswer.Status.RETRY);
            sequel.accept(isOpen ? new Refusal(Refusal.Code.UNKNOWN, "an item has no final answer") : null);
        }
    }

    final void refused(Refusal refusal) {
        Objects.requireNonNull(outcome).report(this, retries(refusal));
        if (sequel != null) {
            sequel.accept(refusal);
        }
    }

    final List<ItemResult> retries(Refusal refusal) {
        return IntStream.range(0, items())
                .map(this::indexOf)
                .mapToObj(index -> ItemResult.retry(index, refusal))
                .toList();
    }
}
