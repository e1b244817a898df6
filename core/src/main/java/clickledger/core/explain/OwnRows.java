package clickledger.core.explain;

import clickledger.core.clicks.ids.ClickFilter;
import clickledger.core.clicks.ids.RowSearch;
import clickledger.core.clicks.ids.StoredAttempt;
import clickledger.core.clicks.ids.VerdictRow;
import clickledger.core.model.KeyRange;
import java.util.function.Function;

/** The rows of a shard's history whose ids it owns, whoever stored them. So each row is found in one shard. */
record OwnRows(RowSearch all, KeyRange keys) implements RowSearch {
    @Override
    public Found<StoredAttempt> attempts(
            ClickFilter filter, Sieve sieve, long fromPosition, long endPosition, int limit) {
        return own(
                all.attempts(filter, sieve, fromPosition, endPosition, limit),
                row -> row.attempt().clickId());
    }

    @Override
    public Found<String> duplicateIds(long fromPosition, long endPosition, int limit) {
        return own(all.duplicateIds(fromPosition, endPosition, limit), clickId -> clickId);
    }

    @Override
    public Found<VerdictRow> verdicts(long fromPosition, long endPosition, int limit) {
        return own(
                all.verdicts(fromPosition, endPosition, limit),
                row -> row.verdict().clickId());
    }

    @Override
    public long markBefore(long position) {
        return all.markBefore(position);
    }

    private <T> Found<T> own(Found<T> found, Function<T, String> clickId) {
        return new Found<>(
                found.rows().stream()
                        .filter(row -> keys.containsClickId(clickId.apply(row)))
                        .toList(),
                found.nextPosition());
    }
}
