package clickledger.core.ledger;

import org.jspecify.annotations.Nullable;

/**
 * Which part of a list to read.
 *
 * @param cursor the previous page's {@code nextCursor}; one that no ledger shard gave is refused as {@code INVALID}
 */
public record Page(int limit, @Nullable String cursor) {
    public static Page first(int limit) {
        return new Page(limit, null);
    }
}
