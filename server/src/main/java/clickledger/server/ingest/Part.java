package clickledger.server.ingest;

import clickledger.core.clicks.Stored;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The items of one HTTP request that go to one click shard. They are stored together, in order, or not at all. */
abstract class Part {
    private final IntArrayList indexes;
    private @Nullable Results outcome;
    private Consumer<@Nullable Refusal> sequel = _ -> {};

    Part(int expectedItems) {
        indexes = new IntArrayList(expectedItems);
    }

    /** Its size, until it is sent. */
    abstract int bytes();

    /** Adds a result for each item that was not simply accepted. The part's statuses start at {@code first}. */
    abstract void explain(Stored stored, int first, List<ItemResult> results);

    /** Whether they may leave in one message, which the shard stores or refuses whole. */
    boolean mayJoin(Part other) {
        return true;
    }

    final int items() {
        return indexes.size();
    }

    /** Called before the part is sent. */
    final void reportTo(Results results) {
        outcome = results;
    }

    /** Called before the part is sent. The sequel is told why the part was refused, or null once it is stored. */
    final void followWith(Consumer<@Nullable Refusal> sequel) {
        this.sequel = sequel;
    }

    final void stored(Stored stored, int first) {
        List<ItemResult> results = new ArrayList<>();
        explain(stored, first, results);
        Objects.requireNonNull(outcome).report(results);
        sequel.accept(null);
    }

    final void refused(Refusal refusal) {
        Objects.requireNonNull(outcome)
                .report(indexes.intStream()
                        .mapToObj(index -> ItemResult.retry(index, refusal))
                        .toList());
        sequel.accept(refusal);
    }

    final void addIndex(int index) {
        indexes.add(index);
    }

    /** The position in the request of this part's item. */
    final int indexOf(int item) {
        return indexes.getInt(item);
    }
}
