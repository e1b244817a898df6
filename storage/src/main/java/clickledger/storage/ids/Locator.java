package clickledger.storage.ids;

import java.util.List;

/** Finds a segment's attempts by the hashes of their ids, in memory or in a file. Safe for any thread. */
interface Locator {
    /** The attempts, or only the clicks, that have one of these sorted and distinct hashes. */
    Matches matches(long[] hashes, boolean clicksOnly);

    /** In the order of rows. An id has few. */
    default List<Match> clicks(long[] hashes) {
        return hashes.length == 0 ? List.of() : matches(hashes, true).stream().toList();
    }
}
