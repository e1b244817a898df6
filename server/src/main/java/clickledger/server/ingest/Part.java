package clickledger.server.ingest;

import clickledger.core.clicks.requests.Stored;
import clickledger.server.ingest.WriteAnswer.ItemResult;
import java.util.ArrayList;
import java.util.List;

/** The items of one HTTP request that go to one click shard. They are stored together, in order, or not at all. */
abstract class Part extends ItemGroup {
    Part(int expectedItems) {
        super(expectedItems);
    }

    /** Adds a result for each item that was not simply accepted. The part's statuses start at {@code first}. */
    abstract void explain(Stored stored, int first, List<ItemResult> results);

    /** Whether they may leave in one message, which the shard stores or refuses whole. */
    boolean mayJoin(Part other) {
        return true;
    }

    final void stored(Stored stored, int first) {
        List<ItemResult> results = new ArrayList<>();
        explain(stored, first, results);
        answered(results);
    }
}
