package clickledger.server.ingest;

import clickledger.core.clicks.Stored;
import clickledger.core.replica.Refusal;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The items of one HTTP request that go to one click shard. They are stored together, in order, or not at all. */
abstract class Part extends ItemGroup {
    private @Nullable Results outcome;
    private Consumer<@Nullable Refusal> sequel = _ -> {};

    Part(int expectedItems) {
        super(expectedItems);
    }

    /** Adds a result for each item that was not simply accepted. The part's statuses start at {@code first}. */
    abstract void explain(Stored stored, int first, List<ItemResult> results);

    /** Whether they may leave in one message, which the shard stores or refuses whole. */
    boolean mayJoin(Part other) {
        return true;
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
                .report(IntStream.range(0, items())
                        .map(this::indexOf)
                        .mapToObj(index -> ItemResult.retry(index, refusal))
                        .toList());
        sequel.accept(refusal);
    }
}
