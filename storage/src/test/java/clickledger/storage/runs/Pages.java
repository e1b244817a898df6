package clickledger.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import clickledger.core.ledger.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Reads a paged list to its end. */
final class Pages {
    private Pages() {}

    static <A, T> List<T> all(
            int limit, Function<Page, A> read, Function<A, List<T>> items, Function<A, String> nextCursor) {
        List<T> all = new ArrayList<>();
        String cursor = null;
        do {
            A answer = read.apply(new Page(limit, cursor));
            List<T> page = items.apply(answer);
            assertThat(page.isEmpty() && cursor != null)
                    .as("a cursor that leads to nothing")
                    .isFalse();
            cursor = nextCursor.apply(answer);
            assertThat(page.size()).isBetween(cursor == null ? 0 : limit, limit);
            all.addAll(page);
        } while (cursor != null);
        return all;
    }
}
