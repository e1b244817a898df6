package clickledger.storage.ids;

import clickledger.core.clicks.ids.Decision;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The {@link Match matches} in one segment. One id can fill a segment, so they take three bits a row. */
final class Matches {
    private final BitSet rows = new BitSet();
    private final BitSet clicks = new BitSet();
    private final BitSet invalid = new BitSet();

    void add(int row, Decision decision) {
        rows.set(row);
        if (decision != Decision.DUPLICATE) {
            (decision == Decision.CLICK ? clicks : invalid).set(row);
        }
    }

    /** In the order of rows, and made one by one. */
    Stream<Match> stream() {
        return rows.stream().mapToObj(this::at);
    }

    Stream<Match> newestFirst() {
        return IntStream.iterate(rows.length() - 1, row -> row >= 0, row -> rows.previousSetBit(row - 1))
                .mapToObj(this::at);
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** The first so many at or after a row. */
    List<Match> from(int fromRow, int limit) {
        List<Match> some = new ArrayList<>();
        for (int row = rows.nextSetBit(fromRow); row >= 0 && some.size() < limit; row = rows.nextSetBit(row + 1)) {
            some.add(at(row));
        }
        return some;
    }

    private Match at(int row) {
        return new Match(
                row, clicks.get(row) ? Decision.CLICK : invalid.get(row) ? Decision.INVALID : Decision.DUPLICATE);
    }
}
