package clickledger.storage.ids;

import java.util.List;

/** Finds a segment's attempts by the hashes of their ids, in memory or in a file. Safe for any thread. */
interface Locator {
    /** The attempts, or only the clicks, that have one of these sorted and distinct hashes, in the order of rows. */
    List<Match> matches(long[] hashes, boolean clicksOnly);
}
